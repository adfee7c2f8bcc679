package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.SwitchDriver.NamedUplink;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.runtime.Loop;

/**
 * Has an {@link UpstreamHost} draw the groups that a driven switch has taken. It speaks and listens on the uplink that the
 * driver names. A driver that names none joins and leaves by itself, and the host can then only have it repeat its leaves.
 */
final class DrivenUplink {
    /** What an earlier forwarder has left joined shows in this time. */
    private static final long LISTENING_US = 200_000;

    private final @Nullable Duration statedLeaveTime;
    private final Loop loop;
    private final LongSupplier clockUs;
    private final Runnable onChange;
    private final Set<Flow> repeats = new LinkedHashSet<>();
    private final Map<Flow, Feed> wanted = new HashMap<>();
    /** Those that wait for an overfull uplink to drain. */
    private final Set<Flow> ofCut = new HashSet<>();

    private Supplier<Collection<Feed>> allTiers = List::of;
    private Collection<Feed> recalled = List.of();
    private Uplink uplink = new Orders();
    private @Nullable NamedUplink named;
    private UpstreamHost host;
    private long namedUs;
    private boolean started;
    private boolean hasCaughtUp;
    private boolean settling;
    /** Null until the switch has taken a table. */
    private @Nullable Map<Flow, Feed> taken;

    private Supplier<Map<Flow, Integer>> ranks = Map::of;
    private long roomKbps;
    private Loop.@Nullable Timer timer;
    private List<String> faults = List.of();

    /** @param onChange is run when there are repeats, or a cut has come to flow */
    DrivenUplink(@Nullable Duration statedLeaveTime, Loop loop, LongSupplier clockUs, Runnable onChange) {
        this.statedLeaveTime = statedLeaveTime;
        this.loop = loop;
        this.clockUs = clockUs;
        this.onChange = onChange;
        host = new UpstreamHost(uplink, Duration.ZERO, clockUs.getAsLong());
        loop.every(UplinkMeter.EVERY_US, MICROSECONDS, this::look);
        loop.every(1, SECONDS, this::tend);
    }

    void readAllTiers(Supplier<Collection<Feed>> tiers) {
        allTiers = tiers;
    }

    /** The groups of the table that was on the disk at the start. */
    void recall(Collection<Feed> feeds) {
        recalled = feeds.stream().filter(feed -> feed.kbps() > 0).distinct().toList();
    }

    /** Another uplink leads to another switch, or another VLAN, so nothing that was learnt of the last one holds. */
    void speakOn(NamedUplink next) {
        if (next.equals(named)) {
            return;
        }
        if (named != null) {
            named.leave(wanted.keySet(), Set.of());
            named.close();
        }
        named = next;
        uplink = next;
        namedUs = clockUs.getAsLong();
        host = new UpstreamHost(next, statedLeaveTime, namedUs);
        started = false;
        wanted.clear();
        repeats.clear();
        next.tap(host.loss);
        next.listen(group -> loop.execute(() -> host.answer(group, clockUs.getAsLong())));
    }

    void setRoom(long kbps) {
        roomKbps = kbps;
    }

    /** The switch has carried out an order, and now has these groups. */
    void onTaken(Map<Flow, Feed> feeds, Supplier<Map<Flow, Integer>> highestRanks) {
        taken = feeds;
        ranks = highestRanks;
        follow();
    }

    /** Whether a cut that the switch has taken has yet to bring its groups. Other joins hold up no answer. */
    boolean lagsBehind() {
        return taken != null && (!started || !ofCut.isEmpty());
    }

    /** Whether it has ever drawn all of a table. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    boolean hasRepeats() {
        return !repeats.isEmpty();
    }

    /** Groups that the driver should leave once more. */
    List<Flow> takeRepeats(int most) {
        List<Flow> some = repeats.stream().limit(most).toList();
        some.forEach(repeats::remove);
        return some;
    }

    boolean isHeard() {
        return named != null;
    }

    MeasuredLoss takeLoss() {
        return host.takeLoss();
    }

    Arrivals arrivals() {
        return host.arrivals();
    }

    List<String> faults() {
        return faults;
    }

    private void follow() {
        long nowUs = clockUs.getAsLong();
        Map<Flow, Feed> feeds = taken;
        if (feeds == null || (named != null && nowUs < namedUs + LISTENING_US)) {
            return;
        }
        if (!feeds.equals(wanted)) {
            Map<Flow, Integer> rank = ranks.get();
            Map<Flow, Feed> kept = Map.copyOf(Maps.difference(wanted, feeds).entriesInCommon());
            Maps.filterKeys(wanted, flow -> !kept.containsKey(flow)).values().forEach(host.memberships::release);
            Maps.filterKeys(feeds, flow -> !kept.containsKey(flow))
                    .forEach((flow, feed) -> host.memberships.want(feed, rank.getOrDefault(flow, Integer.MAX_VALUE)));
            wanted.clear();
            wanted.putAll(feeds);
        }
        if (!started) {
            started = true;
            inherit(nowUs);
        }
        settle();
    }

    private void inherit(long nowUs) {
        host.meter.read(nowUs);
        recalled.forEach(feed -> host.memberships.inherit(feed.flow(), feed, false));
        for (Feed tier : Iterables.concat(allTiers.get(), recalled)) {
            if (host.meter.hasMovedSince(tier.flow(), nowUs - LISTENING_US)) {
                host.memberships.inherit(tier.flow(), tier, true);
            }
        }
        recalled = List.of();
        host.answer(0, nowUs);
    }

    private void settle() {
        long nowUs = clockUs.getAsLong();
        settling = true;
        uplink.join(host.settle(named == null ? Long.MAX_VALUE / 2 : roomKbps, nowUs));
        settling = false;
        Set<Flow> waiting = host.memberships.waiting().collect(toSet());
        ofCut.retainAll(waiting);
        if (!waiting.isEmpty() && host.memberships.drawnKbps(nowUs) > roomKbps) {
            ofCut.addAll(waiting);
        }
        hasCaughtUp |= ofCut.isEmpty();
        if (timer != null) {
            timer.cancel();
        }
        long nextUs = host.nextUs(nowUs);
        timer = nextUs == Long.MAX_VALUE ? null : loop.schedule(nextUs - nowUs, MICROSECONDS, this::poll);
    }

    private void poll() {
        settle();
        onChange.run();
    }

    private void look() {
        host.look(clockUs.getAsLong());
        boolean wasStarted = started;
        if (!started) {
            follow();
        }
        if (hasRepeats() || started != wasStarted) {
            onChange.run();
        }
    }

    private void tend() {
        long nowUs = clockUs.getAsLong();
        if (started) {
            faults = named == null && statedLeaveTime != null
                    ? List.of("--leave-ms has no effect, since the driver names no uplink")
                    : host.audit(nowUs);
        } else if (nowUs - namedUs > SurvivingGroups.DRAINED_US) {
            // Pictures go on while the site waits for an agent, or for its driver.
            uplink.join(recalled.stream()
                    .map(Feed::flow)
                    .filter(flow -> host.meter.hasMovedSince(flow, nowUs - UplinkMeter.EVERY_US * 20))
                    .toList());
        }
    }

    /** The uplink of a driver that speaks for itself. Its order has made each change once, and it keeps its joins alive. */
    private final class Orders implements Uplink {
        @Override
        public void listen(Listener listener) {}

        @Override
        public void tap(Tap tap) {}

        @Override
        public void join(Collection<Flow> flows) {
            flows.forEach(repeats::remove);
        }

        @Override
        public void leave(Collection<Flow> flows, Set<Flow> kept) {
            if (!settling) {
                repeats.addAll(flows);
            }
        }

        @Override
        public Map<Flow, Long> receivedBytes() {
            return Map.of();
        }
    }
}
