package tv.tiercast.relay.start;

import static tv.tiercast.protocol.ts.TsPackets.NO_TIME;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Fills a new tier's cache as if the site had carried it all along: first with what is fetched, and then with the multicast, which
 * waits meanwhile. The two meet at a reading of the stream's clock, since bare datagrams have no numbers and filler repeats. Any
 * thread may use it.
 */
public final class HeadStart {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);
    /** A stream that has had no reading of its clock for this long gives no place to meet. */
    private static final long CLOCKLESS_MS = 500;

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Held(byte[] data, long arrivedMs) {}

    public final GroupAddress group;
    public final TierCache cache;
    final int kbps;

    private final List<Held> live = new ArrayList<>();
    /** Fetched since the last reading. */
    private final List<Held> fetched = new ArrayList<>();

    private int clockPid = -1;
    private long fedTicks = NO_TIME;
    private long fedMs = Long.MIN_VALUE;
    /** How many of the live datagrams are known to have been fetched too. */
    private int repeats;

    private int examined;
    private volatile boolean over;

    public HeadStart(GroupAddress group, int kbps, long nowMs) {
        this.group = group;
        this.kbps = kbps;
        this.cache = new TierCache(nowMs);
    }

    /** Whether the cache has all that has come, and takes the multicast from here on. */
    public boolean isOver() {
        return over;
    }

    /** Takes a datagram of the multicast, unless it {@link #isOver}. */
    public synchronized boolean hold(byte[] data, int length, long nowMs) {
        if (over) {
            return false;
        }
        live.add(new Held(Arrays.copyOf(data, length), nowMs));
        meet(nowMs);
        return true;
    }

    /** Whether the multicast has all that follows. */
    synchronized boolean hasEnough() {
        return over || repeats > 0;
    }

    synchronized void onFetched(byte[] data, long arrivedMs, long nowMs) {
        if (!hasEnough()) {
            fetched.add(new Held(data, arrivedMs));
            long ticks = clockIn(data);
            if (ticks != NO_TIME) {
                feed(fetched, nowMs);
                fedTicks = ticks;
                examined = 0;
                meet(nowMs);
            } else if (arrivedMs - fetched.get(0).arrivedMs > CLOCKLESS_MS) {
                end(nowMs);
            }
        }
    }

    /** Goes on with the multicast, whatever is missing between. */
    synchronized void end(long nowMs) {
        if (!over) {
            feed(live.subList(repeats, live.size()), nowMs);
            over = true;
        }
    }

    private void meet(long nowMs) {
        for (; fedTicks != NO_TIME && examined < live.size() && !over; examined++) {
            long ticks = clockIn(live.get(examined).data);
            if (ticks != NO_TIME) {
                long ahead = TsPackets.ticksSince(fedTicks, ticks);
                if (ahead > 0 && repeats == 0) {
                    return; // the fetch has yet to get there
                }
                repeats = ahead <= 0 ? examined + 1 : repeats;
                if (ahead >= 0) {
                    end(nowMs);
                }
            }
        }
    }

    private void feed(List<Held> datagrams, long nowMs) {
        for (Held each : datagrams) {
            fedMs = Math.max(fedMs, Math.min(nowMs, each.arrivedMs));
            try {
                cache.onEarlierDatagram(each.data, fedMs, nowMs);
            } catch (RuntimeException e) {
                LOG.error("Cannot read {}, and drops the rest of these datagrams", group, e);
                break;
            }
        }
        datagrams.clear();
    }

    /** Of several programs' clocks, the first that was seen. */
    private long clockIn(byte[] data) {
        for (int at = TsDatagrams.firstPacketAt(data, data.length);
                TsDatagrams.hasPacketAt(data, data.length, at);
                at += TsPackets.BYTES) {
            if (TsPackets.clock(data, at) != NO_TIME && (clockPid < 0 || clockPid == TsPackets.pid(data, at))) {
                clockPid = TsPackets.pid(data, at);
                return TsPackets.clock(data, at);
            }
        }
        return NO_TIME;
    }
}
