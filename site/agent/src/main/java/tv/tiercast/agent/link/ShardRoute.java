package tv.tiercast.agent.link;

import static tv.tiercast.agent.link.ControllerEchoes.LONGEST_GAP_MS;
import static tv.tiercast.core.link.LinkFilter.HARMLESS_AHEAD_MS;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.ShardPresence;

/** How a lane reaches one shard: its replicas, the way to its leader, and how long that takes. */
public final class ShardRoute {
    /** What is left of a measurement's 5 s when it is planned with, less a margin for the way here. */
    private static final long SPARE_MS = 450;

    /** A follower's way is worth its extra hop if the leader's takes this much more than twice as long. */
    private static final long DETOUR_MS = 100;

    private static final long SHARED_QUESTION_MS = 20;

    /** The way to the leader. Any change to it may have lost messages in either direction. */
    public record Route(ControllerLink link, boolean relay, long connection, long term, int leader) {}

    final int number;
    private List<ControllerLink> replicas = List.of();
    private @Nullable Route route;

    private final ShardContact contact;

    ShardRoute(int number, ShardContact contact) {
        this.number = number;
        this.contact = contact;
    }

    public ShardContact contact() {
        return contact;
    }

    public List<ControllerLink> replicas() {
        return replicas;
    }

    /** The same object for as long as the way stays the same; null if no replica is in reach. */
    public @Nullable Route route() {
        return route;
    }

    /** A replica other than the leader, a different one for each attempt; null if none is in reach. */
    public @Nullable ControllerLink relay(int attempt) {
        List<ControllerLink> heard = heardReplicas();
        List<ControllerLink> relays = bestFirst(heard, route == null ? 0 : route.term());
        relays.removeIf(link -> route != null && !route.relay() && route.link().equals(link));
        return relays.isEmpty() ? null : relays.get(Math.floorMod(attempt, relays.size()));
    }

    /** A way round a leader that has said nothing since this time; null if it has, or there is none. The leader is asked too. */
    public @Nullable ControllerLink detour(long sinceMs, int attempt, long nowMs) {
        if (route == null || route.link().echoes.heardMs() > sinceMs) {
            return null;
        }
        // Behind slow commits silence is usual, and relays would only add to the work.
        boolean suspect = nowMs - sinceMs <= DETOUR_MS || contact.isSilentAlone(route.link());
        route.link().askUnlessWithin(SiteProtocol.ASK_MS, nowMs);
        return suspect ? relay(attempt) : null;
    }

    /** False for a leader that others know to have been deposed. */
    public boolean isLedThrough(ControllerLink link) {
        return route != null && (route.relay() || route.link().equals(link));
    }

    /** When a link to one of the replicas last opened. */
    public long lastOpenedMs() {
        return replicas.stream().mapToLong(replica -> replica.openedMs).max().orElse(0);
    }

    public boolean cutOff(long nowMs) {
        return (contact.lastWordMs() != 0 && route == null) || contact.isLost(nowMs);
    }

    /**
     * Whether to send new requests. One that has been sent can no longer be refused, so they wait from the first doubt,
     * which costs nothing if the doubt passes.
     */
    public boolean takesRequests(long nowMs) {
        // After our own pause, frames that waited in the sockets look new. Only an echo shows their age.
        return route != null && !contact.isInDoubt(nowMs) && !contact.isUnheard(0, nowMs);
    }

    /**
     * How far ahead to date link states. Behind a slow path or commit they then leave out the reports that would be too
     * old by the time a record that rests on them arrives.
     *
     * @param tooLate whether a record has lately expired all the same, as one does behind delays that come and go
     */
    public long surveyAheadMs(boolean tooLate) {
        long commitMs = commitMs();
        long neededMs = storingMs() - SPARE_MS;
        // A record that the gate holds for a link's refit must outlast that commit too.
        long wantedMs = tooLate ? HARMLESS_AHEAD_MS : Math.min(HARMLESS_AHEAD_MS, neededMs + commitMs);
        return Math.max(0, Math.max(wantedMs, neededMs));
    }

    /** How long a record may take to be stored, there and back. */
    public long storingMs() {
        return route == null ? 0 : commitMs() + route.link().echoes.roundTrips().newestMs();
    }

    /** See {@link SiteWorld#diskMs}. */
    public long diskMs() {
        return route == null || route.link().presence(number).getBusy() ? 0 : commitMs();
    }

    private long commitMs() {
        return route == null ? 0 : route.link().presence(number).getCommitMs();
    }

    /** Puts the questions that are due, and returns when the next is. */
    long ask(long nowMs) {
        return contact.ask(firstToAsk(nowMs), nowMs);
    }

    /** A question that another of the lane's shards has just put to one of our replicas serves for this one too. */
    private @Nullable ControllerLink firstToAsk(long nowMs) {
        for (ControllerLink replica : replicas) {
            long sinceMs = nowMs - replica.echoes.unansweredSinceMs();
            if (sinceMs >= 0
                    && sinceMs <= SHARED_QUESTION_MS
                    && replica.presence(number).getServed()) {
                return replica;
            }
        }
        return route == null ? null : standInFor(route.link(), nowMs);
    }

    /**
     * Any replica's answer renews the lease. So while answers wait in a queue on the way to the leader, one that has none is asked
     * in its place, and that way only once a second. See journal/one-leader-left.md.
     */
    private ControllerLink standInFor(ControllerLink way, long nowMs) {
        if (way.echoes.queueing.hasQueue() && !way.echoes.isQuietFor(LONGEST_GAP_MS, nowMs)) {
            for (ControllerLink replica : replicas) {
                if (replica.isInReach()
                        && replica.presence(number).getServed()
                        && !replica.echoes.queueing.hasQueue()
                        && !replica.echoes.isSlowerThan(way.echoes, nowMs)) {
                    return replica;
                }
            }
        }
        return way;
    }

    /** Whether the route has fallen silent, and should be reviewed though nothing has come. */
    boolean isBroken() {
        return route != null && contact.isSilentAlone(route.link());
    }

    void setReplicas(List<ControllerLink> links) {
        replicas = List.copyOf(links);
        contact.setReplicas(replicas);
    }

    void heard(ControllerLink from, long nowMs) {
        contact.onWord(from, from.presence(number).getServed(), nowMs);
    }

    /** Whether the route is direct, and nothing speaks against it. That spares nearly all reviews. */
    private boolean isSettled() {
        if (route == null || route.relay()) {
            return false;
        }
        ControllerLink leader = route.link();
        for (ControllerLink replica : replicas) {
            if (replica.presence(number).getTerm() > route.term()) {
                return false;
            }
        }
        return replicas.contains(leader)
                && leader.connection() == route.connection()
                && leader.presence(number).hasLeader()
                && leader.echoes.roundTrips().usualMs() <= DETOUR_MS
                && !isBroken();
    }

    /** Chooses the route again, and returns whether it changed. */
    boolean review() {
        if (isSettled()) {
            return false;
        }
        List<ControllerLink> heard = heardReplicas();
        ShardPresence newest = ShardPresence.getDefaultInstance();
        for (ControllerLink link : heard) {
            ShardPresence said = link.presence(number);
            if (said.getTerm() > newest.getTerm() || (said.getTerm() == newest.getTerm() && !newest.hasLeader())) {
                newest = said;
            }
        }
        int leader = newest.hasLeader() ? newest.getLeader() : ControllerLink.UNKNOWN;
        ControllerLink direct = heard.stream()
                .filter(each -> each.id == leader && !isFarSlower(each, heard))
                .findFirst()
                .orElse(null);
        ControllerLink link = direct != null ? direct : Iterables.getFirst(bestFirst(heard, newest.getTerm()), null);
        Route next = link == null ? null : new Route(link, direct == null, link.connection(), newest.getTerm(), leader);
        if (Objects.equals(next, route)) {
            return false;
        }
        route = next;

        return true;
    }

    /** One that has not heard of the newest term may be the leader that has just failed. */
    private List<ControllerLink> bestFirst(List<ControllerLink> heard, long term) {
        List<ControllerLink> sorted = new ArrayList<>(heard);
        sorted.sort(Comparator.comparing(
                        (ControllerLink link) -> link.presence(number).getTerm() < term)
                .thenComparing(link -> !link.presence(number).getServed())
                .thenComparing(link -> isFarSlower(link, heard)));
        return sorted;
    }

    /** One slow or one quick answer does not show that. */
    private boolean isFarSlower(ControllerLink link, List<ControllerLink> others) {
        RoundTrips own = link.echoes.roundTrips();
        for (ControllerLink other : others) {
            RoundTrips theirs = other.echoes.roundTrips();
            if (other.presence(number).getServed()
                    && Math.min(own.usualMs(), own.newestMs())
                            > DETOUR_MS + 2 * Math.max(theirs.usualMs(), theirs.newestMs())) {
                return true;
            }
        }
        return false;
    }

    private List<ControllerLink> heardReplicas() {
        List<ControllerLink> heard = new ArrayList<>(replicas.size());
        for (ControllerLink link : replicas) {
            if (link.isInReach() && !contact.isSilentAlone(link)) {
                heard.add(link);
            }
        }
        return heard;
    }
}
