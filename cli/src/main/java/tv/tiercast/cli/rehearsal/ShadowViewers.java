package tv.tiercast.cli.rehearsal;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.SessionHost;
import tv.tiercast.client.ViewerSession;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** The audience of a {@link ShadowSite}: real clients, which share one port. */
final class ShadowViewers {
    static final int COUNT = 240;
    private static final int JOINING_AT_ONCE = 20;
    private static final int MOST_WATCHED = 7;
    private static final int BANDWIDTH_KBPS = 50_000;

    private final List<Extra> extras = new ArrayList<>();
    private final byte[] buffer = new byte[Datagrams.MAX_BYTES];
    private final Loop loop;
    private final SiteKey key;
    private final InetSocketAddress agent;
    private final Supplier<Ledger> committed;
    private final DatagramPort port;
    private long nonces;
    private int asked;
    private int cutsHeard;

    ShadowViewers(Platform platform, Loop loop, SiteKey key, Address agent, Supplier<Ledger> committed) {
        this.loop = loop;
        this.key = key;
        this.agent = agent.resolve();
        this.committed = committed;
        port = platform.network().bind(Address.loopback(0), loop, (from, data, length) -> onDatagram(data, length));
    }

    void joinMore() {
        while (extras.size() < Math.min(COUNT, committed.get().size() + JOINING_AT_ONCE)) {
            extras.add(new Extra(extras.size() + 1));
        }
    }

    boolean allKnowTheirPlaces() {
        return committed.get().size() == COUNT && extras.stream().allMatch(Extra::knowsItsPlace);
    }

    /** Has the next viewers in turn report, and change to one of the most watched channels, which a few have already. */
    void changeChannels(int count) {
        for (int i = 0; i < count; i++, asked++) {
            extras.get(asked % COUNT).ask(1 + asked % MOST_WATCHED);
        }
    }

    /** How often a viewer has been lowered. */
    int cutsHeard() {
        return cutsHeard;
    }

    private void onDatagram(byte[] data, int length) {
        long viewer = Datagrams.is(Datagrams.TO_VIEWER, data, length) ? Datagrams.viewer(data) : 0;
        if (viewer > 0 && viewer <= extras.size()) {
            extras.get((int) viewer - 1).session.onDatagram(data, length, nowUs());
        }
    }

    private long nowUs() {
        return Math.floorDiv(loop.nowNanos(), 1_000);
    }

    private final class Extra implements SessionHost {
        private final int id;
        private final ViewerSession session;
        private int channel;
        private int kbps = -1;

        Extra(int id) {
            this.id = id;
            Priority priority = Priority.forNumber(1 + id / 4 % Priorities.COUNT);
            String device = ShadowController.CATALOG
                    .getDevices(id % ShadowController.CATALOG.getDevicesCount())
                    .getName();
            session = new ViewerSession(key.issue(id, priority, 0), device, this);
            // Most watch the first channels, as real viewers do.
            ask((int) Math.pow(ShadowController.CATALOG.getChannelsCount(), (double) id / COUNT));
        }

        void ask(int wanted) {
            channel = wanted;
            session.measured(nowUs(), BANDWIDTH_KBPS, Measurement.UNKNOWN, 0, 0);
            session.request(channel, nowUs());
        }

        boolean knowsItsPlace() {
            return !session.busy()
                    && kbps == committed.get().kbps(committed.get().slotOf(id));
        }

        @Override
        public byte[] buffer() {
            return buffer;
        }

        @Override
        public void send(int length) {
            port.send(agent, buffer, length);
        }

        @Override
        public long nonce() {
            return ++nonces;
        }

        @Override
        public void wakeAt(long atUs) {
            loop.schedule(atUs - nowUs() + 1, MICROSECONDS, () -> session.onTimer(nowUs()));
        }

        @Override
        public void onAssignment(Assignment assignment) {
            cutsHeard += assignment.getKbps() < kbps ? 1 : 0;
            kbps = assignment.getKbps();
        }

        @Override
        public void onSettled(Answer answer) {
            if (answer.getOutcome() != Answer.Outcome.ADMITTED && kbps < 0) {
                session.request(channel, nowUs());
            }
        }

        @Override
        public void onRedirect(Address other) {}
    }
}
