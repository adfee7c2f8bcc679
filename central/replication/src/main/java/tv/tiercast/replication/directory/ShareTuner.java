package tv.tiercast.replication.directory;

import static java.util.Objects.requireNonNull;
import static tv.tiercast.replication.Directory.FULL_SHARE;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.wire.Load;

/**
 * Sets each controller's share of the shards by its speed against the others': how much of the time it has a core, and how
 * much work it does in a busy second. The second counts only if it is also busier than they are, and goes by the size of its
 * shards, so a large shard is not chased from one machine to the next. Once a controller
 * has looked better for a long while, it is tried with a full share again.
 *
 * <p>Nothing is judged in a storm. Its work does not go by the size of shards, and a new leader would only add to it.
 */
public final class ShareTuner {
    private static final Logger LOG = LoggerFactory.getLogger(ShareTuner.class);
    private static final double LEAST_EXCESS = 0.1;
    private static final double BUSIER = 1.3;
    private static final double FALL_TO = 0.72;
    private static final int AS_GOOD_AS_FULL = 85;
    private static final int LEAST_SHARE = 20;
    private static final long FALL_AFTER_MS = 4_000;
    private static final long RISE_AFTER_MS = 30_000;
    private static final int MAX_DOUBLINGS = 7;
    private static final long LONGEST_GAP_MS = 1_000;
    /** It is a storm when even the quickest controller spends this many times its usual time on each viewer. */
    private static final double STORM = 1.5;
    /** A load that lasts for about this long has become the usual one. */
    private static final double USUAL_MS = 60_000;

    private final Map<Integer, Trend> trends = new HashMap<>();
    private final Map<Integer, Integer> rises = new HashMap<>();
    private long calledMs;
    private double usualCost;

    private record Trend(boolean falls, long sinceMs) {}

    /** Call it several times a second while no shard moves. */
    public Optional<Edit> next(Directory directory, IntFunction<Optional<Load>> loadOf, long nowMs) {
        Map<Integer, Load> loads = new TreeMap<>();
        directory.members().stream()
                .map(Member::id)
                .filter(directory::isActive)
                .forEach(id -> loadOf.apply(id).ifPresent(load -> loads.put(id, load)));
        boolean storm = isStorm(loads.values(), Math.min(LONGEST_GAP_MS, Math.abs(nowMs - calledMs)));
        if (storm || Math.abs(nowMs - calledMs) > LONGEST_GAP_MS || loads.size() < Balancer.REPLICAS) {
            trends.clear();
        }
        calledMs = nowMs;
        trends.keySet().retainAll(loads.keySet());
        for (int id : loads.keySet()) {
            int now = directory.sharePercent(id);
            int due = dueShare(id, now, loads);
            Trend trend = trends.compute(
                    id,
                    (unused, old) -> due == now
                            ? null
                            : old != null && old.falls() == due < now ? old : new Trend(due < now, nowMs));
            if (trend != null && nowMs - trend.sinceMs() >= waitMs(id, trend)) {
                trends.clear();
                rises.merge(id, trend.falls() ? 0 : 1, Integer::sum);
                LOG.warn("By its measured speed, controller {} now gets {}% of an even share of the shards", id, due);
                return Optional.of(Edit.share(id, due));
            }
        }
        return Optional.empty();
    }

    private boolean isStorm(Collection<Load> loads, long elapsedMs) {
        double least = loads.stream()
                .mapToDouble(ShareTuner::cost)
                .filter(cost -> cost > 0)
                .min()
                .orElse(usualCost);
        usualCost = usualCost == 0 ? least : usualCost + (least - usualCost) * elapsedMs / USUAL_MS;
        return least > STORM * usualCost;
    }

    /** Each rise doubles the wait for the next, in case the controller is quick only while it has little to do. */
    private long waitMs(int id, Trend trend) {
        return trend.falls() ? FALL_AFTER_MS : RISE_AFTER_MS << Math.min(MAX_DOUBLINGS, rises.getOrDefault(id, 0));
    }

    private static int dueShare(int id, int now, Map<Integer, Load> loads) {
        Map<Integer, Load> others = new TreeMap<>(loads);
        Load own = requireNonNull(others.remove(id));
        others.values().removeIf(load -> load.getWork() == 0);
        if (others.size() < 2) {
            return now;
        }
        double usualBusy = median(others.values(), Load::getBusy);
        double running =
                Math.min(1, (1 - own.getStalled()) / Math.max(0.01, 1 - median(others.values(), Load::getStalled)));
        double speed = cost(own) == 0 ? 1 : Math.min(1, median(others.values(), ShareTuner::cost) / cost(own));
        double tooBusy = Math.max(usualBusy + LEAST_EXCESS, BUSIER * usualBusy);
        int bearable = percent(running * (own.getBusy() >= tooBusy ? speed : 1));
        if (bearable <= FALL_TO * now) {
            return bearable;
        }
        // With few shards fixed costs weigh more, so a controller looks slower than it is. Its idle time tells better.
        int deserved = percent(running * (own.getBusy() * FULL_SHARE / now >= tooBusy ? speed : 1));
        return deserved >= Math.min(FULL_SHARE, BUSIER * now) ? FULL_SHARE : now;
    }

    private static int percent(double share) {
        double percent = Math.max(LEAST_SHARE, FULL_SHARE * share);
        return percent >= AS_GOOD_AS_FULL ? FULL_SHARE : (int) Math.round(percent);
    }

    private static double cost(Load load) {
        return load.getWork() == 0 ? 0 : (double) load.getBusy() / load.getWork();
    }

    private static double median(Collection<Load> loads, ToDoubleFunction<Load> value) {
        double[] sorted = loads.stream().mapToDouble(value).sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
