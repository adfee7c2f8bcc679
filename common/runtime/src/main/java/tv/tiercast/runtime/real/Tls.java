package tv.tiercast.runtime.real;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Revocation;

/** TLS 1.3 for links, from the node's newest key files. Both ends must show a certificate. */
final class Tls {
    private record Contexts(Credentials.Material source, SslContext server, SslContext client) {}

    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

    private final Credentials credentials;
    private volatile boolean built;
    private @Nullable Contexts contexts;

    /** The first contexts take half a second to build, in which the node can read its disk. */
    Tls(Credentials credentials) {
        this.credentials = credentials;
        Thread builder = new Thread(this::prepare, "tls-start");
        builder.setDaemon(true);
        builder.start();
    }

    /** Waits for the contexts, and throws if the keys cannot be used. */
    void require() {
        if (!built) {
            current();
        }
    }

    private void prepare() {
        try {
            require();
        } catch (OperationFailedException e) {
            LOG.debug("The first link will report this", e);
        }
    }

    Identity identity() {
        return credentials.identity();
    }

    boolean isGenuine(Revocation revocation) {
        return revocation.isSignedByOneOf(credentials.material().authorities());
    }

    SslHandler server(ByteBufAllocator allocator, Executor cryptography) {
        return current().server().newHandler(allocator, cryptography);
    }

    /** It reads the key files, and takes a tenth of a second if they are new, so no loop may call it. */
    SslContext client() {
        return current().client();
    }

    private synchronized Contexts current() {
        Credentials.Material material = credentials.material();
        if (contexts == null || !material.equals(contexts.source())) {
            contexts = build(material);
            built = true;
        }
        return contexts;
    }

    private static Contexts build(Credentials.Material keys) {
        try {
            SslContextBuilder server =
                    SslContextBuilder.forServer(keys.key(), keys.chain()).clientAuth(ClientAuth.REQUIRE);
            // A node is known by the role in its certificate, which each handler checks, not by its host.
            SslContextBuilder client = SslContextBuilder.forClient()
                    .keyManager(keys.key(), keys.chain())
                    .endpointIdentificationAlgorithm(null);
            return new Contexts(keys, finish(server, keys), finish(client, keys));
        } catch (SSLException e) {
            throw new OperationFailedException("cannot use the node's keys: " + e.getMessage(), e);
        }
    }

    private static SslContext finish(SslContextBuilder builder, Credentials.Material keys) throws SSLException {
        return builder.trustManager(keys.authorities()).protocols("TLSv1.3").build();
    }
}
