package tv.tiercast.agent.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a lane reaches one shard: its replicas, the one that plans, and whether it is served at all. */
public final class Shard {
    /** The promise is to notice within 2 s. */
    private static final long CUT_OFF_AFTER_MS = 1_500;

    /** A controller speaks every 100 ms. Silence is measured against the others, so our own pause blames nobody. */
    private static final long UNHEARD_AFTER_MS = 250;

    private static final long FIRST_HEDGE_MS = 20;
    private static final long LONGEST_FIRST_HEDGE_MS = 500;

    /** A replica that has been away plans again only this long after its return, and one shard after another. */
    private static final long HAND_BACK_MS = 3_000;

    private static final long HAND_BACK_STEP_MS = 100;

    /** The way to the planner. Any change to it may have lost messages in either direction. */
    public record Route(ControllerLink link, long connection) {}

    private final Map<ControllerLink, Long> awayAtMs = new HashMap<>();
    private final int number;
    private List<ControllerLink> replicas = List.of();
    private List<ControllerLink> relays = List.of();
    private @Nullable Route route;
    private long servedMs;
    private double usualWaitMs;

    Shard(int number, long servedMs) {
        this.number = number;
        this.servedMs = servedMs;
    }

    public List<ControllerLink> replicas() {
        return replicas;
    }

    /** The same object for as long as the way stays the same; null if no replica is in reach. */
    public @Nullable Route route() {
        return route;
    }

    /** A replica other than the planner, a different one for each attempt; null if none is in reach. */
    public @Nullable ControllerLink relay(int attempt) {
        return relays.isEmpty() ? null : relays.get(Math.floorMod(attempt, relays.size()));
    }

    /** Whether the replica is connected and has opened this shard. */
    public boolean isOpenAt(ControllerLink replica) {
        return replica.holds(number);
    }

    public boolean cutOff(long nowMs) {
        return nowMs - servedMs > CUT_OFF_AFTER_MS;
    }

    /** How long to wait for the planner before asking another replica. It grows on a slow path or a busy cluster. */
    public long hedgeAfterMs() {
        return Math.min(LONGEST_FIRST_HEDGE_MS, Math.max(FIRST_HEDGE_MS, (long) (2 * usualWaitMs)));
    }

    public void answeredAfter(long waitMs) {
        usualWaitMs += (Math.min(waitMs, LONGEST_FIRST_HEDGE_MS) - usualWaitMs) / 32;
    }

    long servedMs() {
        return servedMs;
    }

    void setReplicas(List<ControllerLink> links) {
        replicas = List.copyOf(links);
    }

    void heard(ControllerLink from, long nowMs) {
        if (from.presence(number).getServed()) {
            servedMs = nowMs;
        }
    }

    /** Chooses the route again, and returns whether it changed. */
    boolean review(long nowMs) {
        List<ControllerLink> heard = heardReplicas();
        for (ControllerLink link : replicas) {
            boolean starting = link.connection() <= 1 && !isOpenAt(link);
            if (!heard.contains(link) && !starting) {
                awayAtMs.put(link, nowMs);
            }
        }
        awayAtMs.values().removeIf(atMs -> nowMs - atMs > HAND_BACK_MS + number % 24 * HAND_BACK_STEP_MS);
        heard.sort(Comparator.comparing(awayAtMs::containsKey));
        ControllerLink link = heard.isEmpty() ? null : heard.remove(0);
        relays = heard;
        Route next = link == null ? null : new Route(link, link.connection());
        if (Objects.equals(next, route)) {
            return false;
        }
        route = next;
        return true;
    }

    private List<ControllerLink> heardReplicas() {
        List<ControllerLink> heard = new ArrayList<>(replicas.size());
        long latestMs = 0;
        for (ControllerLink link : replicas) {
            if (link.link() != null && isOpenAt(link)) {
                heard.add(link);
                latestMs = Math.max(latestMs, link.heardMs());
            }
        }
        long sinceMs = latestMs - UNHEARD_AFTER_MS;
        heard.removeIf(link -> link.heardMs() < sinceMs);
        return heard;
    }
}
