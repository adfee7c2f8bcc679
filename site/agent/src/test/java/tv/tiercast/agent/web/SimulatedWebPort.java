package tv.tiercast.agent.web;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.agent.viewer.Entrance;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.real.Lobby;

/** The web port of a simulated agent. A {@link Connection} leaves out the text of its calls. */
public final class SimulatedWebPort {
    /** No real time passes on a simulated connection. */
    private final long frozenNanos = System.nanoTime();

    private final WebProtocolAdapter adapter;

    public SimulatedWebPort(Entrance lane) {
        adapter = new WebProtocolAdapter(lane, new WebConnections(new Lobby(), 1), () -> frozenNanos);
    }

    public SimulatedBrowser browser() {
        return new SimulatedBrowser(adapter, System.nanoTime());
    }

    public SimulatedBrowser browserThatConnected(Duration ago) {
        return new SimulatedBrowser(adapter, frozenNanos - ago.toNanos());
    }

    public Connection connect(Ticket ticket) {
        return new Connection(Proof.of(ticket));
    }

    public Connection connectWithPassOf(Ticket ticket) {
        return new Connection(Proof.ofPass(Proof.toReportPass(ticket), "/v1/cmcd", true));
    }

    /** An HTTP call until it is closed, or else a socket. */
    public final class Connection implements WebProtocolAdapter.Visitor {
        private final EmbeddedChannel channel = new EmbeddedChannel();
        private final List<ToViewer> heard = new ArrayList<>();
        private final WebProtocolAdapter.Visit visit;

        private Connection(Proof proof) {
            visit = new WebProtocolAdapter.Visit(proof, this, channel, false);
        }

        public void greet() {
            adapter.call(visit, Call.PING, 0);
        }

        /** The number 0 leaves. */
        public void tune(int number) {
            adapter.call(visit, new Call(new Call.Wish(number, "tv", null), null), 0);
        }

        public void close() {
            adapter.end(visit);
        }

        /** What it has been told since the last call. */
        public List<ToViewer> takeHeard() {
            channel.runPendingTasks();
            List<ToViewer> taken = List.copyOf(heard);
            heard.clear();
            return taken;
        }

        @Override
        public void onMessage(ToViewer message) {
            heard.add(message);
        }

        @Override
        public void onRequest(RequestId id) {}

        @Override
        public void onUnmeasured(String why) {}

        @Override
        public void onRejected(Rejection rejection) {}
    }
}
