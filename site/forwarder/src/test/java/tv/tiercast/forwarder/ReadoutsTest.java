package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Holdings;
import tv.tiercast.protocol.forwarder.Counters;

/** The test plays a kernel that counts a byte each microsecond, on a machine that stalls before it is read. */
class ReadoutsTest implements DataPlane {
    private final Queue<Long> stallsUs = new ArrayDeque<>();
    private final Fanout fanout = new Fanout(new Ledger(0), this, 0);
    private long clockUs = 1_000_000;

    @Test
    void aCountBearsTheTimeAtWhichItWasReadThoughTheReadStalled() {
        stallsUs.addAll(List.of(92_000L, 40_000L));
        Counters.Builder counters = Readouts.counters(fanout, () -> clockUs, false);
        assertThat(counters.getSentBytes()).isEqualTo(counters.getAtUs());
    }

    @Test
    void aKernelThatIsAlwaysSlowDoesNotHoldTheLaneForEver() {
        stallsUs.addAll(List.of(20_000L, 20_000L, 20_000L, 20_000L));
        assertThat(Readouts.counters(fanout, () -> clockUs, false).getSentBytes())
                .isEqualTo(1_060_000);
    }

    @Override
    public long sentBytes(long nowUs) {
        clockUs += Objects.requireNonNullElse(stallsUs.poll(), 0L);
        return clockUs;
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return openUs;
    }

    @Override
    public void deliver(Holdings holdings, LongList viewers, long nowUs) {}

    @Override
    public long handoffUs() {
        return 0;
    }
}
