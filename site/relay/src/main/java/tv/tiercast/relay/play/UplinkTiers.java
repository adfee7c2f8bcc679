package tv.tiercast.relay.play;

import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.client.receive.TsProgram;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.relay.start.HeadStart;
import tv.tiercast.relay.start.KeyFrameFetcher;
import tv.tiercast.runtime.RecentLines;

/** A cache for each group that the uplink brings, whoever watches it. One thread feeds it, and any may look tiers up. */
public final class UplinkTiers implements Uplink.Tap {
    /** A group that has brought nothing for this long has been left, or has died. */
    static final long GONE_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(UplinkTiers.class);
    private static final int MOST_GROUPS = 4_096;
    private static final int MOST_SENDERS = 4;

    /** No tier of television is faster. */
    private static final int UNWATCHED_KBPS = 40_000;

    /** A group may bring this many times its tier's rate, and this much more, in each period. The rest is dropped. */
    private static final int MOST_TIMES_RATE = 3;

    private static final int SPARE_KBPS = 2_000;
    private static final long PERIOD_MS = 1_000;

    /** One sender's datagrams to one group. */
    private static final class Inflow {
        final int source;
        volatile TierCache cache;
        volatile boolean claimed;
        volatile int kbps = UNWATCHED_KBPS;
        long bytesInPeriod;

        Inflow(int source, long nowMs) {
            this.source = source;
            this.cache = new TierCache(nowMs);
        }
    }

    private final LongSupplier clockMs;
    private final long mostBytes;
    private final RecentLines failures = new RecentLines();
    private final DropLog malformed = new DropLog("Malformed transport packets were dropped, from each group");

    /** By address and port. The lists are replaced, and never changed. */
    private final Map<Long, List<Inflow>> groups = new ConcurrentHashMap<>();

    private final Map<Long, TsProgram> programs = CacheBuilder.newBuilder()
            .maximumSize(MOST_GROUPS)
            .<Long, TsProgram>build()
            .asMap();

    private final Map<Long, HeadStart> starts = new ConcurrentHashMap<>();
    private final @Nullable KeyFrameFetcher fetcher;

    private long keepMs = TierCache.KEEP_MS;
    private long periodMs;
    private volatile long skips;

    /** @param mostBytes for all caches. Past it they keep less, and fewer channel changes are quick. */
    public UplinkTiers(LongSupplier clockMs, long mostBytes, @Nullable KeyFrameFetcher fetcher) {
        this.fetcher = fetcher;
        this.clockMs = clockMs;
        this.mostBytes = mostBytes;
        this.periodMs = clockMs.getAsLong();
    }

    @Override
    public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
        long nowMs = clockMs.getAsLong();
        if (nowMs - periodMs >= PERIOD_MS) {
            beginPeriod(nowMs);
        }
        Inflow inflow = inflowOf(address, source, nowMs);
        if (inflow == null
                || inflow.bytesInPeriod * 8 > ((long) MOST_TIMES_RATE * inflow.kbps + SPARE_KBPS) * PERIOD_MS) {
            return;
        }
        inflow.bytesInPeriod += length;
        try {
            HeadStart start = starts.isEmpty() ? null : startOf(address, source);
            if (start != null) {
                if (start.hold(data, whole ? length : 0, nowMs)) {
                    return;
                }
                inflow.cache = start.cache;
                starts.remove(address, start);
            }
            inflow.cache.onDatagram(data, whole ? length : 0, nowMs, keepMs);
        } catch (RuntimeException e) {
            groups.remove(address);
            starts.remove(address);
            if (failures.admit(GroupAddress.format(address), nowMs)) {
                LOG.error("Cannot read {}, and starts it afresh", GroupAddress.format(address, source), e);
            }
        }
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // one thread writes it
    public void onSkipped() {
        skips++;
    }

    /** How often the reader has fallen behind the uplink. */
    public long skips() {
        return skips;
    }

    /** The assigned group, if it is arriving. Of several senders to a group without a source, the first counts. */
    @Nullable
    TierCache find(Assignment assignment, long nowMs) {
        HeadStart start = startOf(assignment.getAddress(), assignment.getSource());
        if (start != null && !isSpent(start, nowMs)) {
            return start.cache.hasHadKeyFrame() ? start.cache : null;
        }
        Inflow inflow = arriving(assignment, nowMs);
        if (inflow == null) {
            return null;
        }
        inflow.kbps = assignment.getKbps();
        inflow.claimed = true;
        return inflow.cache;
    }

    /** For a viewer that has no picture. Has the group's last key frame fetched, unless the site has one or somebody waits for the next. */
    void hasten(Assignment assignment, long nowMs) {
        Inflow inflow = arriving(assignment, nowMs);
        if (fetcher != null
                && fetcher.mayFetch(assignment.getKbps())
                && (inflow == null || !(inflow.claimed || inflow.cache.hasHadKeyFrame()))) {
            HeadStart start = new HeadStart(
                    new GroupAddress(assignment.getAddress(), assignment.getSource()), assignment.getKbps(), nowMs);
            if (start.equals(starts.merge(
                    assignment.getAddress(), start, (earlier, next) -> isSpent(earlier, nowMs) ? next : earlier))) {
                fetcher.fetch(start);
            }
        }
    }

    /** Its multicast has never come. */
    private static boolean isSpent(HeadStart start, long nowMs) {
        return start.isOver() && nowMs - start.cache.heardMs() >= GONE_MS;
    }

    private @Nullable HeadStart startOf(long address, int source) {
        HeadStart start = starts.get(address);
        return start != null && (start.group.source() == 0 || start.group.source() == source) ? start : null;
    }

    private @Nullable Inflow arriving(Assignment assignment, long nowMs) {
        for (Inflow inflow : groups.getOrDefault(assignment.getAddress(), List.of())) {
            if ((assignment.getSource() == 0 || assignment.getSource() == inflow.source)
                    && nowMs - inflow.cache.heardMs() < GONE_MS) {
                return inflow;
            }
        }
        return null;
    }

    /** The program that each group had when it was last seen, by address and port. */
    Map<Long, TsProgram> programs() {
        return programs;
    }

    private @Nullable Inflow inflowOf(long address, int source, long nowMs) {
        List<Inflow> senders = groups.getOrDefault(address, List.of());
        for (int i = 0; i < senders.size(); i++) {
            if (senders.get(i).source == source) {
                return senders.get(i);
            }
        }
        if (senders.size() >= MOST_SENDERS || groups.size() >= MOST_GROUPS) {
            return null;
        }
        Inflow added = new Inflow(source, nowMs);
        groups.put(address, Stream.concat(senders.stream(), Stream.of(added)).toList());
        return added;
    }

    private void beginPeriod(long nowMs) {
        starts.values().removeIf(start -> isSpent(start, nowMs));
        long bytes = 0;
        for (Map.Entry<Long, List<Inflow>> group : groups.entrySet()) {
            List<Inflow> live = new ArrayList<>(group.getValue());
            Optional.ofNullable(live.get(0).cache.program())
                    .ifPresent(program -> programs.put(group.getKey(), program));
            if (live.removeIf(inflow -> nowMs - inflow.cache.heardMs() >= GONE_MS)) {
                groups.compute(group.getKey(), (address, all) -> live.isEmpty() ? null : List.copyOf(live));
            }
            for (Inflow inflow : live) {
                bytes += inflow.bytesInPeriod;
                inflow.bytesInPeriod = 0;
                malformed.count(GroupAddress.format(group.getKey(), inflow.source), inflow.cache.takeMalformed());
            }
        }
        malformed.tend(nowMs);
        keepMs = Math.min(TierCache.KEEP_MS, mostBytes * PERIOD_MS / Math.max(1, bytes));
        periodMs = nowMs;
    }
}
