package tv.tiercast.agent.site;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;

/**
 * Carries a site's claims and appends to its shard's leader. A repeat takes another replica, in case the direct way is at
 * fault. It never queues behind an unread copy, where it could only add to the work of a controller that is behind, and none
 * goes while a thin path is still carrying the last.
 */
final class ChainCourier {
    private static final long LONGEST_PATIENCE_MS = 1_000;
    private static final int MOST_DOUBLINGS = 5;

    /** No opening is repeated faster than a shrunken link of 10 Mbit/s carries it, and a repeat may go two ways. */
    private static final int BYTES_PER_MS = 625;

    private record Claim(long clockId, Attach attach, ControllerLink link, long sentMs) {}

    private final Supplier<ShardRoute> shard;

    /** When each link last carried a repeat, an opening, or the oldest append that is unanswered. */
    private final Map<ControllerLink, Long> copiedMs = new LinkedHashMap<>(4);

    private ShardRoute.@Nullable Route route;
    private boolean rerouted;
    private int repeats;
    private int claims;
    private @Nullable Claim lastClaim;

    // One append at a time is timed.
    private boolean timing;
    private long timedMs;

    ChainCourier(Supplier<ShardRoute> shard) {
        this.shard = shard;
    }

    /** Whether the way to the leader has changed since the last call, which may have lost messages. */
    @SuppressWarnings("ReferenceEquality")
    boolean noticeNewRoute() {
        ShardRoute.Route way = shard.get().route();
        rerouted = way != route;
        route = way;
        repeats = rerouted ? 0 : repeats;
        return rerouted;
    }

    /** It doubles for as long as no receipt comes. */
    long patienceMs(int bytes) {
        long firstMs = Math.max(shard.get().hedgeAfterMs(), shard.get().storingMs() * 3 / 2);
        long waitMs = firstMs << Math.min(repeats, MOST_DOUBLINGS);
        return Math.min(LONGEST_PATIENCE_MS, waitMs) + bytes / BYTES_PER_MS;
    }

    void onReceipt(long nowMs) {
        if (timing) {
            shard.get().answeredAfter(nowMs - timedMs);
        }
        timing = false;
        repeats = 0;
    }

    /** Every other one goes through a relay. */
    void sendClaim(FromSite.Builder message) {
        ShardRoute.Route way = shard.get().route();
        if (way == null || isOnItsWay(message)) {
            return;
        }
        ControllerLink relay = claims % 2 == 1 ? shard.get().relay(claims / 2) : null;
        claims++;
        ControllerLink first = relay != null ? relay : way.link();
        first.send(message.setRelay(relay != null || way.relay()).build());
        lastClaim = new Claim(message.getClockId(), message.getAttach(), first, message.getNowMs());
        if (message.getAttach().getStandby() && message.getAttach().getFailedEpoch() == 0) {
            // Each replica times the owner's silence against these claims, so that a new leader need not start again.
            FromSite copy = message.setRelay(false).build();
            shard.get().replicas().stream()
                    .filter(other -> !other.equals(first))
                    .forEach(other -> other.send(copy));
        }
    }

    void sendAppend(FromSite.Builder message, boolean repeat, long nowMs) {
        ShardRoute.Route way = shard.get().route();
        if (repeat
                && copiedMs.entrySet().stream().anyMatch(copy -> copy.getKey().isStillCarrying(copy.getValue()))) {
            return;
        }
        boolean late = repeat && !rerouted;
        repeats += late ? 1 : 0;
        if (way == null) {
            return;
        }
        if (!repeat
                && (!timing
                        || message.getAppend().getStepsList().stream()
                                .anyMatch(step -> new StoredStep(step).isOpening()))) {
            copiedMs.put(way.link(), nowMs);
        }
        timedMs = timing ? timedMs : nowMs;
        timing = true;
        // Through a relay, an inquiry would overtake the steps that a busy leader has yet to take in.
        boolean hedges =
                late && (message.getAppend().getInquiry() == 0 || way.link().stillHolds(nowMs));
        ControllerLink relay = hedges ? shard.get().relay(repeats - 1) : null;
        if (relay != null && !relay.equals(way.link()) && takesCopy(relay, nowMs)) {
            relay.send(message.setRelay(true).build());
            if (repeats == 1) {
                return;
            }
        }
        if (!repeat || takesCopy(way.link(), nowMs)) {
            way.link().send(message.setRelay(way.relay()).build());
        }
    }

    private boolean isOnItsWay(FromSite.Builder claim) {
        return lastClaim != null
                && lastClaim.clockId == claim.getClockId()
                && lastClaim.attach.equals(claim.getAttach())
                && lastClaim.link.isStillCarrying(lastClaim.sentMs);
    }

    private boolean takesCopy(ControllerLink link, long nowMs) {
        if (link.stillHolds(copiedMs.getOrDefault(link, Long.MIN_VALUE))) {
            return false;
        }
        copiedMs.keySet().retainAll(shard.get().replicas());
        copiedMs.put(link, nowMs);
        return true;
    }
}
