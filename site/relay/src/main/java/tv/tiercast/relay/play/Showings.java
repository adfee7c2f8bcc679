package tv.tiercast.relay.play;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.RecentLines;

/** All of a relay's streams. Each sends what is due every 16 or 28 ms, and one that fails leaves the others alone. */
public final class Showings {
    /** Most of a turn's cost is the same however much it sends. Two ticks stay within DVB's 40 ms between clock readings. */
    private static final long TICK_MS = 16;
    /** With more streams than this, turns are nearly twice as long, and each has a reading. That makes larger bursts. */
    private static final int MANY_STREAMS = 1_000;

    private static final long LONG_TICK_MS = 28;

    /** After standing still the relay may have been replaced, and waits a moment to be told so. */
    private static final long AFTER_STALL_MS = 50;

    /** What the kernel takes in one call. */
    public static final int MOST_PACKETS = 322;

    public static final int SCRATCH_BYTES = MOST_PACKETS * TsPackets.BYTES;

    private final Platform platform;
    private final Loop loop;
    private final Senders senders;
    private final UplinkTiers tiers;
    private final ChannelSlates slates;
    private final Set<Showing> all = new LinkedHashSet<>();
    private final byte[] scratch = new byte[SCRATCH_BYTES];
    private final RecentLines failures = new RecentLines();
    private final List<Showing> shared = new ArrayList<>();
    private final List<Showing> onLoop = new ArrayList<>();
    private final Queue<RuntimeException> failed = new ConcurrentLinkedQueue<>();
    private long tickedMs;
    private long ticks;

    public Showings(Platform platform, Loop loop, Senders senders, UplinkTiers tiers, ChannelSlates slates) {
        this.platform = platform;
        this.loop = loop;
        this.senders = senders;
        this.tiers = tiers;
        this.slates = slates;
        tickedMs = loop.nowMs();
        loop.execute(this::tick);
    }

    /** It shows the slate after a while, unless it is given a viewer. */
    public Showing open(int channel, StreamSink sink) {
        Showing showing = new Showing(channel, sink, tiers, slates, loop);
        all.add(showing);
        (showing.isThreadSafe() ? shared : onLoop).add(showing);
        return showing;
    }

    /** Closes its sink, and gives its viewer up. A sink must not call this from {@link StreamSink#send}. */
    public void close(Showing showing) {
        if (all.remove(showing)) {
            (showing.isThreadSafe() ? shared : onLoop).remove(showing);
            showing.close();
        }
    }

    /** The tiers that arrive and cannot be shown, each with its reason. */
    public List<String> obstacles() {
        long nowMs = loop.nowMs();
        return all.stream()
                .flatMap(each -> each.obstacle(nowMs).stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The viewers to which this machine cannot send, by the cause. */
    public ListMultimap<String, Long> dark() {
        ListMultimap<String, Long> dark = LinkedListMultimap.create();
        for (Showing each : all) {
            each.fault().ifPresent(cause -> each.viewers().forEach(viewer -> dark.put(cause, viewer.number())));
        }
        return dark;
    }

    /** The viewers that get the slate for such a tier. */
    public List<Long> obstructed() {
        long nowMs = loop.nowMs();
        return all.stream()
                .filter(each -> each.obstacle(nowMs).isPresent())
                .flatMap(Showing::viewers)
                .map(ProxyViewer::number)
                .toList();
    }

    /** Whether it has had fewer than half of its ticks since the last call, which was this long ago. */
    public boolean hasLagged(long sinceMs) {
        boolean lagged = 2 * ticks * tickMs() < sinceMs;
        ticks = 0;
        return lagged;
    }

    private long tickMs() {
        return all.size() > MANY_STREAMS ? LONG_TICK_MS : TICK_MS;
    }

    private void tick() {
        ticks++;
        long startMs = loop.nowMs();
        boolean stalled = startMs - tickedMs > StallGuard.STALL_MS;
        tickedMs = startMs;
        if (stalled) {
            loop.schedule(AFTER_STALL_MS, MILLISECONDS, this::tick);
            return;
        }
        senders.share(shared, this::send);
        onLoop.forEach(showing -> send(showing, scratch));
        for (RuntimeException e = failed.poll(); e != null; e = failed.poll()) {
            if (failures.admit(e.toString(), startMs)) {
                platform.survive("a stream could not be played", e);
            }
        }
        loop.schedule(Math.max(1, startMs + tickMs() - loop.nowMs()), MILLISECONDS, this::tick);
    }

    private void send(Showing showing, byte[] buffer) {
        try {
            showing.sendDue(buffer, loop.nowMs());
        } catch (RuntimeException e) {
            showing.restart();
            failed.add(e);
        }
    }
}
