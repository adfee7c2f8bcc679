package tv.tiercast.api.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Keeps the JDK from sending a call again. It does so by itself when a connection ends before the answer, and the caller
 * would then take the second copy's refusal for the whole truth. It needs a new socket for that, which this denies it.
 */
final class SendOnceSockets extends SSLSocketFactory {
    private static final ThreadLocal<Boolean> SENDING = ThreadLocal.withInitial(() -> false);

    private final SSLSocketFactory sockets;

    SendOnceSockets(SSLSocketFactory sockets) {
        this.sockets = sockets;
    }

    /** While it is set, this thread gets no new socket. */
    static void setSending(boolean sending) {
        SENDING.set(sending);
    }

    @Override
    public Socket createSocket() throws IOException {
        unlessSending();
        return new AnyAddressSocket();
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
        return unlessSending().createSocket(plain, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return unlessSending().createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
        return unlessSending().createSocket(host, port, local, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return unlessSending().createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
        return unlessSending().createSocket(host, port, local, localPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return sockets.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return sockets.getSupportedCipherSuites();
    }

    private SSLSocketFactory unlessSending() throws IOException {
        if (SENDING.get()) {
            throw new IOException("the connection ended before the answer, so the call may have taken effect");
        }
        return sockets;
    }
}
