package tv.tiercast.api.server;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.util.BufferUtil;
import tv.tiercast.controller.operator.CallSender;

/**
 * Tells whether anybody still waits for a call whose body has been read. A caller that gives up closes its connection,
 * but a proxy or the network may keep that from us, so one that has waited through a pause counts as gone too.
 */
final class OpenCall implements CallSender, AutoCloseable {
    private final Context http;
    private final PauseWatch pauses;
    private final Connection connection;
    private final long readNanos;
    private final long sentFromNanos;
    private boolean over;
    private boolean readAhead;

    OpenCall(Context http, PauseWatch pauses) {
        this.http = http;
        this.pauses = pauses;
        ServletContextRequest request = ServletContextRequest.getServletContextRequest(http.req());
        connection = request.getConnectionMetaData().getConnection();
        readNanos = request.getBeginNanoTime();
        sentFromNanos = HttpsListener.idleSinceNanos(http);
    }

    @Override
    public long ageMs() {
        return Math.max(1, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentFromNanos));
    }

    @Override
    public synchronized boolean gaveUp() {
        over = over || pauses.heldUp(readNanos) || hasHungUp();
        return over;
    }

    /** Jetty does not read while a call is being served, so it would learn of the end of the stream only afterwards. */
    private boolean hasHungUp() {
        try {
            int read = readAhead ? 0 : connection.getEndPoint().fill(BufferUtil.allocate(1));
            readAhead |= read > 0;
            return read < 0;
        } catch (IOException reset) {
            return true;
        }
    }

    /** A client that has sent its next request already sends it again if the connection ends here. */
    @Override
    public synchronized void close() {
        over = true;
        if (readAhead) {
            http.header("Connection", "close");
        }
    }
}
