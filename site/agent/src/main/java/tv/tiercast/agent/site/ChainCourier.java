package tv.tiercast.agent.site;

import com.google.common.primitives.Longs;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.chain.SiteWorld.Carriage;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;

/** Carries a site's claims and appends to its shard's leader. No copy goes while a thin path is still carrying the last. */
public final class ChainCourier {
    private static final long LEAST_PATIENCE_MS = 20;
    private static final long LONGEST_PATIENCE_MS = 800;

    /** No opening is repeated faster than a shrunken link of 5 Mbit/s carries it. */
    private static final int BYTES_PER_MS = 625;

    private static final long LONGEST_CLAIM_GAP_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    private record Sending(ControllerLink link, long atMs) {
        boolean isUnderWay() {
            return link.isStillCarrying(atMs);
        }
    }

    private record Claim(long clockId, Attach attach, Sending sending) {}

    private final Supplier<ShardRoute> shard;
    private ShardRoute.@Nullable Route route;
    private int claims;

    /** When the last claim was first sent on this route, unless it has been answered. */
    private long claimedSinceMs = NEVER;

    private int repeats;
    private long appendedMs;
    private @Nullable Claim lastClaim;

    /** The last append on a link that had all the unanswered steps. */
    private @Nullable Sending lastWhole;

    public ChainCourier(Supplier<ShardRoute> shard) {
        this.shard = shard;
    }

    /** Whether the way to the leader has changed since the last call, which may have lost messages. */
    @SuppressWarnings("ReferenceEquality")
    public boolean noticeNewRoute() {
        ShardRoute.Route way = shard.get().route();
        boolean rerouted = way != route;
        route = way;
        claimedSinceMs = rerouted ? NEVER : claimedSinceMs;
        repeats = rerouted ? -1 : repeats; // the first copy on a new route is no repeat there
        return rerouted;
    }

    public long patienceMs(int bytes) {
        return Longs.constrainToRange(shard.get().storingMs() * 3 / 2, LEAST_PATIENCE_MS, LONGEST_PATIENCE_MS)
                + bytes / BYTES_PER_MS;
    }

    /** A controller has granted or refused a claim. */
    public void onClaimAnswered() {
        claimedSinceMs = NEVER;
    }

    /** Every other one goes through a relay. Those that get no answer back off. */
    public void sendClaim(FromSite.Builder message) {
        ShardRoute.Route way = shard.get().route();
        if (way == null || isOnItsWay(message)) {
            return;
        }
        claimedSinceMs = isRepeat(message) ? Math.min(claimedSinceMs, message.getNowMs()) : message.getNowMs();
        ControllerLink relay = claims % 2 == 1 ? shard.get().relay(claims / 2) : null;
        claims++;
        ControllerLink first = relay != null ? relay : way.link();
        first.send(message.setRelay(relay != null || way.relay()).build());
        lastClaim = new Claim(message.getClockId(), message.getAttach(), new Sending(first, message.getNowMs()));
        if (message.getAttach().getStandby() && message.getAttach().getFailedEpoch() == 0) {
            // Each replica times the owner's silence against these claims, so that a new leader need not start again.
            FromSite copy = message.setRelay(false).build();
            shard.get().replicas().stream()
                    .filter(other -> !other.equals(first))
                    .forEach(other -> other.send(copy));
        }
    }

    /** A repeat asks to be relayed, in case the leader is one no more. */
    public void sendAppend(FromSite.Builder unbuilt, Carriage carriage, boolean repeat) {
        ShardRoute.Route way = shard.get().route();
        if (way == null) {
            return;
        }
        FromSite message = unbuilt.setRelay(way.relay() || repeat).build();
        boolean small = ControllerLink.fitsADatagram(message);
        ControllerLink detour = detourFor(repeat, message.getNowMs());
        if (small && carriage == Carriage.POSTED && detour != null) {
            detour.post(message);
        } else if (small && (carriage == Carriage.POSTED || !way.link().hasRoom())) {
            way.link().post(message);
        } else if (!(repeat && lastWhole != null && (lastWhole.isUnderWay() || isUnreadBy(way)))) {
            ControllerLink link = linkedFor(way);
            lastWhole = carriage == Carriage.FOLLOWING ? lastWhole : new Sending(link, message.getNowMs());
            link.send(link.equals(way.link()) ? message : unbuilt.setRelay(true).build());
        }
    }

    /** Every other repeat goes round a leader that has been silent since the last, and so adds no traffic. */
    private @Nullable ControllerLink detourFor(boolean repeat, long nowMs) {
        repeats = repeat ? repeats + 1 : 0;
        long lastMs = appendedMs;
        appendedMs = nowMs;
        return repeats % 2 == 1 ? shard.get().detour(lastMs, repeats / 2, nowMs) : null;
    }

    /** A link loses nothing, so a copy behind an unread one could only add to the work of a controller that is behind. */
    private boolean isUnreadBy(ShardRoute.Route way) {
        return lastWhole != null && lastWhole.link.equals(way.link()) && lastWhole.link.stillHolds(lastWhole.atMs);
    }

    /** The leader may be in reach of datagrams alone. */
    private ControllerLink linkedFor(ShardRoute.Route way) {
        return way.link().isLinked()
                ? way.link()
                : shard.get().replicas().stream()
                        .filter(ControllerLink::isLinked)
                        .findFirst()
                        .orElse(way.link());
    }

    private boolean isRepeat(FromSite.Builder claim) {
        return lastClaim != null
                && lastClaim.clockId == claim.getClockId()
                && lastClaim.attach.equals(claim.getAttach());
    }

    private boolean isOnItsWay(FromSite.Builder claim) {
        if (lastClaim == null || !isRepeat(claim)) {
            return false;
        }
        long lastMs = lastClaim.sending.atMs;
        long gapMs = Math.min(LONGEST_CLAIM_GAP_MS, (lastMs - claimedSinceMs) / 2);
        return claim.getNowMs() - lastMs < gapMs || lastClaim.sending.isUnderWay();
    }
}
