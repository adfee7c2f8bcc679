package tv.tiercast.api.server;

import io.javalin.http.Context;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Credentials;

/** The API's port: TLS 1.3 with the controller's certificate. On loopback alone, it takes plain HTTP too. */
final class HttpsListener {
    /** In each pool of the {@link ApiConnections}. */
    static final int MAX_CONNECTIONS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(HttpsListener.class);
    private static final int IDLE_TIMEOUT_MS = 30_000;

    private static final class TimedSocket extends SocketChannelEndPoint {
        /** Its opening, or its last answer. */
        volatile long idleSinceNanos = System.nanoTime();

        TimedSocket(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
            super(channel, selector, key, scheduler);
        }
    }

    private final Credentials credentials;
    private final Address address;
    private final Runnable beforeOpening;
    private final SslContextFactory.Server tls = new SslContextFactory.Server();
    private final ApiConnections<EndPoint> connections = new ApiConnections<>(MAX_CONNECTIONS, EndPoint::close);
    private Credentials.Material material;

    /** The port opens only once {@code beforeOpening} has returned, and the rest of the server starts before that. */
    HttpsListener(Credentials credentials, Address address, Runnable beforeOpening) {
        this.beforeOpening = beforeOpening;
        this.credentials = credentials;
        this.address = address;
        this.material = credentials.material();
        tls.setSslContext(credentials.sslContext());
        tls.setIncludeProtocols("TLSv1.3");
    }

    Connector connector(Server server, HttpConfiguration configuration) {
        configuration.setSendServerVersion(false);
        configuration.addCustomizer(new SecureRequestCustomizer(false));
        HttpConnectionFactory http = new HttpConnectionFactory(configuration);
        SslConnectionFactory secure = new SslConnectionFactory(tls, http.getProtocol());
        InetAddress host = address.resolveToListen().getAddress();
        boolean loopback = host != null && host.isLoopbackAddress();
        ServerConnector connector =
                new ServerConnector(server, 1, 1, loopback ? new DetectorConnectionFactory(secure) : secure, http) {
                    @Override
                    public void open() throws IOException {
                        // Jetty calls it before all else, and again when it starts this connector, which is last.
                        if (isStarting()) {
                            beforeOpening.run();
                            super.open();
                        }
                    }

                    @Override
                    protected SocketChannelEndPoint newEndPoint(
                            SocketChannel channel, ManagedSelector selector, SelectionKey key) {
                        TimedSocket socket = new TimedSocket(channel, selector, key, getScheduler());
                        socket.setIdleTimeout(getIdleTimeout());
                        return socket;
                    }

                    @Override
                    protected void onEndPointOpened(EndPoint socket) {
                        super.onEndPointOpened(socket);
                        connections.onOpened(socket, hostOf(socket));
                    }

                    @Override
                    protected void onEndPointClosed(EndPoint socket) {
                        connections.onClosed(socket);
                        super.onEndPointClosed(socket);
                    }
                };
        connector.setHost(host == null ? address.host() : host.getHostAddress());
        connector.setPort(address.port());
        connector.setIdleTimeout(IDLE_TIMEOUT_MS);
        connector.setAcceptQueueSize(MAX_CONNECTIONS);
        return connector;
    }

    /** Puts this request's connection beyond the reach of callers without a token. */
    void onToken(Context http, String token) {
        EndPoint socket = socketOf(http);
        connections.onToken(socket, hostOf(socket), token);
        if (!socket.isOpen()) {
            connections.onClosed(socket);
        }
    }

    /** Call it before each answer is written. */
    static void onAnswer(Context http) {
        socketOf(http).idleSinceNanos = System.nanoTime();
    }

    /** The request was not sent before this, however long the network has held it. */
    static long idleSinceNanos(Context http) {
        return socketOf(http).idleSinceNanos;
    }

    private static TimedSocket socketOf(Context http) {
        EndPoint socket = ServletContextRequest.getServletContextRequest(http.req())
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
        while (socket instanceof EndPoint.Wrapper secured) {
            socket = secured.unwrap();
        }
        return (TimedSocket) socket;
    }

    private static Object hostOf(EndPoint socket) {
        return socket.getRemoteSocketAddress() instanceof InetSocketAddress from ? from.getAddress() : socket;
    }

    /** Takes up a renewed certificate for new connections. */
    void refresh() {
        Credentials.Material newest = credentials.material();
        if (!newest.equals(material)) {
            try {
                tls.reload(factory -> factory.setSslContext(credentials.sslContext()));
                material = newest;
            } catch (Exception e) {
                LOG.warn("The API cannot take up its new certificate", e);
            }
        }
    }
}
