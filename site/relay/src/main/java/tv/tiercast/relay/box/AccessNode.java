package tv.tiercast.relay.box;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showing;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StreamSink;

/**
 * A port of the bridge that leads to a switch which snoops IGMP, such as an OLT, with many homes behind it. The relay sends one
 * stream for each address that any of them has joined, and the switch copies it. Every query reaches them all, so it sends few.
 */
final class AccessNode implements LineOutlet {
    /** For a line whose rate the table does not give. Nothing that it loses could be seen here, so there is no use in a trial. */
    private static final int AMPLE_KBPS = 1_000_000;

    /** Each viewer reports every second, and a stream's measurement serves all that do within this time. */
    private static final long MEASURE_EVERY_MS = 500;

    // The first general queries on a port follow each other closely, since one may be lost.
    private static final int FIRST_QUERIES = 2;
    private static final long FIRST_GAP_MS = 900;
    private static final long LATER_GAP_MS = 10_000;

    /** Thousands of boxes may answer. */
    private static final int LEAST_ANSWER_MS = 500;

    private static final long GROUP_GAP_MS = 250;

    private final String port;
    private final LinePorts ports;
    private final Showings showings;
    private final LongSupplier clockMs;
    private final RtpNumbers numbers = new RtpNumbers();
    private final Map<Integer, SharedStream> byGroup = new HashMap<>();
    private int index;
    private int generalQueries;
    private long queryFromMs = Long.MIN_VALUE;

    // Of the general query that homes have asked for. The version is 0 if none has.
    private int dueVersion;
    private int dueWithinMs;

    AccessNode(String port, LinePorts ports, Showings showings, LongSupplier clockMs) {
        this.port = port;
        this.ports = ports;
        this.showings = showings;
        this.clockMs = clockMs;
    }

    @Override
    public String port() {
        return port;
    }

    @Override
    public RtpNumbers numbers() {
        return numbers;
    }

    @Override
    public Stream open(BoxAddress address, IntSupplier lineKbps) {
        SharedStream stream = byGroup.get(address.address().group());
        // The other homes may yet have to give up a stream that is out of date.
        if (stream == null || stream.portIndex != ports.indexOf(port) || !stream.address.isServedLike(address)) {
            stream = new SharedStream(address);
            byGroup.put(address.address().group(), stream);
        }
        return new Share(stream, lineKbps);
    }

    @Override
    public void queryAll(int answerWithinMs, int igmpVersion) {
        dueWithinMs = dueVersion == 0 ? answerWithinMs : Math.min(dueWithinMs, answerWithinMs);
        dueVersion = dueVersion == 0 ? igmpVersion : Math.min(dueVersion, igmpVersion);
    }

    /** Leaves that follow each other closely share a query. The switch needs one to stop copying the stream, unless it has fast leave. */
    @Override
    public void query(int group, int answerWithinMs, int igmpVersion) {
        SharedStream stream = byGroup.get(group);
        if (stream != null) {
            stream.dueQuery = () -> ports.query(port, group, answerWithinMs, igmpVersion);
            stream.queryIfDue();
        }
    }

    @Override
    public void tend(long nowMs) {
        numbers.tend(byGroup.keySet(), Integer.MAX_VALUE);
        byGroup.values().forEach(SharedStream::queryIfDue);
        if (ports.indexOf(port) != index) {
            index = ports.indexOf(port);
            generalQueries = 0;
            queryFromMs = nowMs;
        }
        if (dueVersion != 0 && nowMs >= queryFromMs) {
            ports.query(port, 0, Math.max(LEAST_ANSWER_MS, dueWithinMs), dueVersion);
            dueVersion = 0;
            queryFromMs = nowMs + (++generalQueries < FIRST_QUERIES ? FIRST_GAP_MS : LATER_GAP_MS);
        }
    }

    private final class SharedStream {
        final BoxAddress address;
        final int portIndex = ports.indexOf(port);
        final Set<Share> shares = new LinkedHashSet<>();
        final List<ProxyViewer> viewers = new ArrayList<>();
        final Showing showing;

        @Nullable
        Runnable dueQuery;

        private final StreamSink sink;
        private Measurement measured = Measurement.NOTHING;
        private long measureFromMs = Long.MIN_VALUE;
        private long nextQueryMs = Long.MIN_VALUE;

        SharedStream(BoxAddress address) {
            this.address = address;
            sink = ports.open(
                    port, address, () -> 0, numbers.of(address.address().group()));
            showing = showings.open(address.channel(), sink);
            showing.shareAmong(viewers);
        }

        void queryIfDue() {
            if (dueQuery != null && clockMs.getAsLong() >= nextQueryMs) {
                nextQueryMs = clockMs.getAsLong() + GROUP_GAP_MS;
                dueQuery.run();
                dueQuery = null;
            }
        }

        /** What the bridge's port drops is every home's loss. */
        Measurement measureFor(int lineKbps) {
            if (clockMs.getAsLong() >= measureFromMs) {
                measureFromMs = clockMs.getAsLong() + MEASURE_EVERY_MS;
                measured = sink.measure();
            }
            return new Measurement(
                    lineKbps == 0 ? AMPLE_KBPS : lineKbps,
                    measured.receivedKbps(),
                    measured.lossPpm(),
                    measured.burstPackets());
        }
    }

    private final class Share implements Stream {
        private final SharedStream stream;
        private final IntSupplier lineKbps;
        private @Nullable ProxyViewer viewer;

        Share(SharedStream stream, IntSupplier lineKbps) {
            this.stream = stream;
            this.lineKbps = lineKbps;
            stream.shares.add(this);
        }

        @Override
        public @Nullable ProxyViewer viewer() {
            return viewer;
        }

        @Override
        public void setViewer(@Nullable ProxyViewer next) {
            if (viewer != null) {
                stream.viewers.remove(viewer);
                viewer.wantNothing();
            }
            viewer = next;
            if (next != null) {
                stream.viewers.add(next);
                next.want(stream.address.channel(), () -> stream.measureFor(lineKbps.getAsInt()));
            }
        }

        /** For want of a row, it would. */
        @Override
        public boolean showsSlate() {
            return viewer == null || stream.showing.showsSlate();
        }

        @Override
        public @Nullable PlayPosition position() {
            return viewer != null && viewer.equals(stream.viewers.get(0)) ? stream.showing.position() : null;
        }

        @Override
        public void resume(PlayPosition position) {
            stream.showing.resume(position);
        }

        @Override
        public void close() {
            setViewer(null);
            if (stream.shares.remove(this) && stream.shares.isEmpty()) {
                byGroup.remove(stream.address.address().group(), stream);
                showings.close(stream.showing);
            }
        }
    }
}
