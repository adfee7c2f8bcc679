package tv.tiercast.agent.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.runtime.DatagramPort;

/** How a lane reaches one shard: its replicas, the way to its leader, and whether it is served at all. */
public final class ShardRoute {
    /** Replicas that speak but have no leader get this long to elect one. The promise is to notice within 2 s. */
    private static final long UNSERVED_CUT_OFF_MS = SiteProtocol.CUT_OFF_MS - 2 * SiteProtocol.UNHEARD_MS;
    /** Long enough for every link to lose a segment, and then its first repeat. */
    private static final long SILENT_CUT_OFF_MS = 750;

    /** Silence is measured against the others, so our own pause blames nobody. */
    private static final long UNHEARD_AFTER_MS = SiteProtocol.UNHEARD_MS;

    /** What is left of a measurement's 5 s when it is planned with, less a margin for the way here. */
    private static final long SPARE_MS = 450;
    /** Surveyed further ahead, a viewer that reports every second is at times left with a lone report. */
    private static final long HARMLESS_AHEAD_MS = 1_400;

    private static final long SILENCE_MS = SiteProtocol.LEASE_MS;

    /** Time to read what has piled up during a silence. */
    private static final long BACKLOG_MS = 250;

    /** A presence is overdue. Probes then go at every tick, so that one gets through before anyone blames this agent. */
    private static final long OVERDUE_MS = SiteProtocol.PRESENCE_MS * 11 / 10;

    private static final long EAGER_PROBES_UNTIL_MS = SiteProtocol.UNHEARD_MS;
    private static final long RENEW_AFTER_MS = SiteProtocol.LEASE_MS / 2;

    private static final long RENEW_EVERY_MS = 30;

    private static final long NEVER = Long.MAX_VALUE;
    /** Within the 2 s in which a cut-off must be noticed, and longer than any round trip that a site can work with. */
    private static final long LONGEST_UNPROVED_MS = SiteProtocol.CUT_OFF_MS - SiteProtocol.UNHEARD_MS;

    private static final long FIRST_HEDGE_MS = 50;
    private static final long LONGEST_FIRST_HEDGE_MS = 500;

    /** The way to the leader. Any change to it may have lost messages in either direction. */
    public record Route(ControllerLink link, boolean relay, long connection, long term, int leader) {}

    private final int number;
    private List<ControllerLink> replicas = List.of();
    private List<ControllerLink> relays = List.of();
    private @Nullable Route route;

    private long servedMs;
    private long heardMs = NEVER;
    private long datagramMs;
    private long lastWordMs;
    private long stallEndedMs;
    private long silenceEndedMs;
    private double usualWaitMs;

    // The last time for which no replica's presence was read, beyond the usual gap.
    private long lullMs;
    private long lullEndedMs;

    ShardRoute(int number, long servedMs) {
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

    /** A replica other than the leader, a different one for each attempt; null if none is in reach. */
    public @Nullable ControllerLink relay(int attempt) {
        return relays.isEmpty() ? null : relays.get(Math.floorMod(attempt, relays.size()));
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
        boolean lost = heardMs != NEVER && (route == null || nowMs - Math.max(heardMs, datagramMs) > SILENT_CUT_OFF_MS);
        return lost || nowMs - servedMs > UNSERVED_CUT_OFF_MS;
    }

    /**
     * Whether to send new requests. One that has been sent can no longer be refused, so they wait from the first doubt,
     * which costs nothing if the doubt passes.
     */
    public boolean takesRequests(long nowMs) {
        // After our own pause, frames that waited in the sockets look new. Only an echo shows their age.
        return route != null && nowMs - servedMs <= UNHEARD_AFTER_MS && !isUnheard(0, nowMs);
    }

    /** Whether no replica has shown for too long that it reads our link, counting from no earlier than {@code sinceMs}. */
    public boolean isUnheard(long sinceMs, long nowMs) {
        long provedMs = 0;
        for (ControllerLink replica : replicas) {
            provedMs = Math.max(provedMs, replica.echoes.linkProvedMs());
        }
        return provedMs != 0 && nowMs - Math.max(provedMs, sinceMs) > LONGEST_UNPROVED_MS;
    }

    /** When a replica is last proved to have spoken; long ago if none has. */
    public long leaseRenewedMs() {
        long provedMs = 0;
        for (ControllerLink replica : replicas) {
            provedMs = Math.max(provedMs, replica.echoes.provedMs());
        }
        return provedMs;
    }

    /** Whether what the replicas say now may have waited through a silence, theirs or our own. */
    public boolean mayBeReadingBacklog(long nowMs) {
        return nowMs - heardMs > SILENCE_MS || nowMs - silenceEndedMs < BACKLOG_MS;
    }

    /** How long to wait for the leader before asking through a relay. It grows on a slow path or a busy cluster. */
    public long hedgeAfterMs() {
        return Math.min(LONGEST_FIRST_HEDGE_MS, Math.max(FIRST_HEDGE_MS, (long) (2 * usualWaitMs)));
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

    /** See {@link SiteWorld#outlastsReports}. */
    public boolean outlastsReports() {
        return surveyAheadMs(false) > HARMLESS_AHEAD_MS;
    }

    /** How long a record may take to be stored, there and back. */
    public long storingMs() {
        return route == null ? 0 : commitMs() + route.link().echoes.roundTripMs();
    }

    /** See {@link SiteWorld#diskMs}. */
    public long diskMs() {
        return route == null || route.link().presence(number).getBusy() ? 0 : commitMs();
    }

    public boolean isAReplicaBusy() {
        return replicas.stream()
                .anyMatch(replica ->
                        replica.link() != null && replica.presence(number).getBusy());
    }

    private long commitMs() {
        return route == null ? 0 : route.link().presence(number).getCommitMs();
    }

    public void answeredAfter(long waitMs) {
        usualWaitMs += (Math.min(waitMs, LONGEST_FIRST_HEDGE_MS) - usualWaitMs) / 32;
    }

    /** When anything last came from a replica, by link or by datagram. */
    public long lastWordMs() {
        return lastWordMs;
    }

    /** When a replica's link last went on after a stall, as one does that loses segments. */
    long stallEndedMs() {
        return stallEndedMs;
    }

    /** Probes the replicas while their links say too little. Call it every few milliseconds. */
    void probe(DatagramPort port, long nowMs) {

        long quietMs = nowMs - lastWordMs;
        boolean eager = quietMs >= OVERDUE_MS && quietMs < EAGER_PROBES_UNTIL_MS;
        if (eager || nowMs - leaseRenewedMs() >= RENEW_AFTER_MS) {
            for (ControllerLink replica : replicas) {
                replica.echoes.probe(port, eager ? 1 : RENEW_EVERY_MS, nowMs);
            }
        }
    }

    /** Call it when anything has come from a controller. */
    void listen() {
        for (ControllerLink replica : replicas) {
            datagramMs = Math.max(datagramMs, replica.echoes.datagramMs());
            lastWordMs = Math.max(lastWordMs, Math.max(datagramMs, replica.heardMs()));
            stallEndedMs = Math.max(stallEndedMs, replica.stallEndedMs);
        }
    }

    long servedMs() {
        return servedMs;
    }

    void setReplicas(List<ControllerLink> links) {
        replicas = List.copyOf(links);
    }

    void heard(ControllerLink from, long nowMs) {
        if (replicas.contains(from)) {
            if (nowMs - heardMs > OVERDUE_MS) {
                lullMs = nowMs - heardMs - SiteProtocol.PRESENCE_MS;
                lullEndedMs = nowMs;
            }
            silenceEndedMs = nowMs - heardMs > SILENCE_MS ? nowMs : silenceEndedMs;
            heardMs = nowMs;
        }
        if (from.presence(number).getServed()) {
            servedMs = nowMs;
        }
    }

    /** Chooses the route again, and returns whether it changed. */
    boolean review() {
        List<ControllerLink> heard = heardReplicas();
        ShardPresence newest = ShardPresence.getDefaultInstance();
        for (ControllerLink link : heard) {
            ShardPresence said = link.presence(number);
            if (said.getTerm() > newest.getTerm() || (said.getTerm() == newest.getTerm() && !newest.hasLeader())) {
                newest = said;
            }
        }
        int leader = newest.hasLeader() ? newest.getLeader() : ControllerLink.UNKNOWN;
        ControllerLink direct =
                heard.stream().filter(link -> link.id == leader).findFirst().orElse(null);
        heard.remove(direct);
        // One that has not heard of the newest term may be the leader that has just failed.
        long term = newest.getTerm();
        heard.sort(Comparator.comparing(
                        (ControllerLink link) -> link.presence(number).getTerm() < term)
                .thenComparing(link -> !link.presence(number).getServed()));
        relays = heard;
        ControllerLink link = direct != null ? direct : relay(0);
        Route next = link == null ? null : new Route(link, direct == null, link.connection(), newest.getTerm(), leader);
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
            if (link.link() != null && link.id != ControllerLink.UNKNOWN) {
                heard.add(link);
                latestMs = Math.max(latestMs, heardButForLullMs(link));
            }
        }
        long sinceMs = latestMs - UNHEARD_AFTER_MS;
        heard.removeIf(link -> heardButForLullMs(link) < sinceMs);
        return heard;
    }

    /** One replica must be the first to speak after a lull. Taking the others for silent would make every site repeat, twice. */
    private long heardButForLullMs(ControllerLink link) {
        return link.heardMs() < lullEndedMs ? link.heardMs() + lullMs : link.heardMs();
    }
}
