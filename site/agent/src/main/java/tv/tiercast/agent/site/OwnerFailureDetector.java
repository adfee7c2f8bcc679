package tv.tiercast.agent.site;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.Hearing;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.AgentAddresses;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.runtime.Release;

/**
 * Judges, from the forwarder's roster, whether a site's owner has failed, and keeps this agent's own entry there. A wrong
 * judgement costs a needless takeover and never safety, which rests on the epochs.
 */
final class OwnerFailureDetector implements AgentAddresses {
    /** For so long we must have heard the forwarder, and it us, before we blame another for a silence. */
    private static final long STEADY_MS = 1_000;
    /** An owner that we have never seen may still be dialling a forwarder that has just started. */
    private static final long NEW_FORWARDER_US = 2_500_000;
    /** Or news of its grant may have reached us before it could tell the forwarder. */
    private static final long NEW_OWNER_MS = 1_500;
    /** Longer than an owner takes to dial the controllers again once a cut-off of the whole site has ended. */
    private static final long SERVED_MS = 3_000;
    /** Time for an owner on a busy machine to take its complaint back. It ends before that would refuse requests as cut off. */
    private static final long CROSSING_MS = 350;

    /** The same if our own links have been losing segments too. */
    private static final long SHARED_LOSS_MS = 3_000;

    /** The controllers let go of an owner that died with the forwarder well within this time. */
    private static final long JUST_LOST_MS = 2_000;

    private static final long NEVER = Long.MAX_VALUE / 2;

    private final int site;
    private final SiteOwnership ownership;
    private final LaneServices lane;
    private final SiteFailure failure;
    private final Hearing hearing = new Hearing();
    /** When agents that were alive on the roster have lately left it, by their viewer addresses. */
    private final Map<String, Long> leftMs = new HashMap<>(0);
    // Null while the forwarder is out of reach.
    private @Nullable AgentRoster roster;
    private @Nullable Colleagues colleagues;
    private @Nullable Attendance attendance;
    private @Nullable Redirect toUs;
    private @Nullable Redirect toOwner;
    private @Nullable Standby standby;
    private long listeners;
    private long epoch;
    private long epochSinceMs;
    private boolean ownerSeen;
    /** We have never met the owner, but the controllers say that it is well. It must have another forwarder. */
    private boolean ownerElsewhere;
    // What the last roster showed. They outlast it, so that the forwarder's failure changes nobody's part.
    private boolean ownerGone;
    private boolean passedOver;
    private long passedOverMs;
    private long aliveSinceMs = NEVER;
    private long complaintMs = NEVER;
    private long answeredMs;
    /** When the link to the forwarder last closed while that showed a living owner. */
    private long linkLostMs = -NEVER;

    OwnerFailureDetector(int site, SiteOwnership ownership, LaneServices lane, SiteFailure failure) {
        this.site = site;
        this.ownership = ownership;
        this.lane = lane;
        this.failure = failure;
    }

    /** Null when the link to the forwarder opens or closes. */
    void onRoster(@Nullable AgentRoster newest, long nowMs) {
        linkLostMs = newest == null && ownerIsAlive() ? nowMs : linkLostMs;
        if (roster == null || newest == null) {
            attendance = null;
            ownerSeen = false;
            epochSinceMs = nowMs;
        }
        roster = newest;
        review(nowMs);
    }

    /** Call it when the claim has had news. */
    void review(long nowMs) {
        if (epoch != ownership.highestEpoch()) {
            epoch = ownership.highestEpoch();
            epochSinceMs = nowMs;
            ownerSeen = false;
            ownerGone = false;
            ownerElsewhere = false;
        }
        Colleagues before = colleagues;
        colleagues = roster == null ? null : Colleagues.of(roster, lane.id(), epoch);
        noteWhoLeft(before, nowMs);
        Owner known = ownership.other();
        Attendance owner = colleagues == null ? null : colleagues.owner();
        // One that failed as it was granted the site has never shown its epoch there.
        ownerSeen |= owner != null || (known.getEpoch() == epoch && leftMs.containsKey(known.getViewerAddress()));
        ownerElsewhere &= !ownerSeen;
        passedOverMs = passedOver ? nowMs : passedOverMs;
        if (colleagues != null) {
            ownerGone = owner == null;
            passedOver = !ownership.owned() && colleagues.nextInLine() != null && !colleagues.isNextInLine(lane.id());
        }
        complaintMs =
                owner == null || (owner.getInTouch() && !owner.getUnheard()) ? NEVER : Math.min(complaintMs, nowMs);
        boolean alive = colleagues != null && colleagues.isAlive(lane.id());
        aliveSinceMs = alive ? Math.min(aliveSinceMs, nowMs) : NEVER;
        toUs = ownership.owned() ? redirect(lane.viewerAddress(), ownership.epoch()) : null;
        toOwner = owner != null
                ? redirect(owner.getViewerAddress(), owner.getEpoch())
                : (ownerElsewhere || (colleagues == null && !ownerGone)) && known.getEpoch() != 0
                        ? redirect(known.getViewerAddress(), known.getEpoch())
                        : null;
        if (ownership.owned() || (toOwner != null && toOwner.getAddress().equals(lane.viewerAddress()))) {
            toOwner = null;
        }
        listeners = colleagues == null || !ownership.owned() ? 0 : colleagues.fingerprintWithout(lane.id());
        standby = colleagues == null ? null : colleagues.notice(lane.id());
    }

    private void noteWhoLeft(@Nullable Colleagues before, long nowMs) {
        Colleagues present = colleagues;
        if (before == null || present == null) {
            leftMs.clear();
            return;
        }
        leftMs.entrySet().removeIf(left -> nowMs - left.getValue() >= NEW_OWNER_MS || present.anyAt(left.getKey()));
        for (Attendance agent : before.alive()) {
            if (!present.anyAt(agent.getViewerAddress())) {
                leftMs.put(agent.getViewerAddress(), nowMs);
            }
        }
    }

    /** @param handedBack the forwarder has all that this agent has seen delivered */
    void advance(ShardRoute shard, boolean handedBack, long nowMs) {
        hearing.look(shard, lane.forwarder(), nowMs);
        if (roster != null
                && (attendance == null
                        || attendance.getEpoch() != ownership.epoch()
                        || attendance.getInTouch() != hearing.inTouch()
                        || attendance.getUnheard() != hearing.isUnheard()
                        || attendance.getHandedBack() != handedBack
                        || !attendance.getFailure().equals(failure.shown(nowMs))
                        || hasNewsOfFiles())) {
            attendance = introduction(nowMs)
                    .setEpoch(ownership.epoch())
                    .setFirstEpoch(ownership.earlierEpoch())
                    .setInTouch(hearing.inTouch())
                    .setUnheard(hearing.isUnheard())
                    .setHandedBack(handedBack)
                    .setFreshStarts(failure.count())
                    .build();
            attend(attendance);
        }
    }

    private boolean hasNewsOfFiles() {
        return attendance != null
                && !attendance.getRefusedFilesList().equals(lane.platform().refusedFiles());
    }

    void stepBack(long nowMs) {
        attend(introduction(nowMs).build());
    }

    private Attendance.Builder introduction(long nowMs) {
        return Attendance.newBuilder()
                .setLaneId(lane.id())
                .setViewerAddress(lane.viewerAddress())
                .setVersion(Release.VERSION)
                .addAllRefusedFiles(lane.platform().refusedFiles())
                .setFailure(failure.shown(nowMs));
    }

    private void attend(Attendance entry) {
        lane.forwarder()
                .send(ForwarderCall.newBuilder().setSite(site).setAttend(entry).build());
    }

    /** Which of the site's agents have lately had to start it afresh, and why. */
    List<String> failures() {
        return roster == null
                ? List.of()
                : roster.getEntriesList().stream()
                        .filter(entry -> !entry.getAttendance().getFailure().isEmpty())
                        .map(entry ->
                                entry.getName() + " (" + entry.getAttendance().getFailure() + ")")
                        .toList();
    }

    /** Which of the site's agents cannot use some of their files, and why. */
    List<String> refusedFiles() {
        return roster == null
                ? List.of()
                : roster.getEntriesList().stream()
                        .flatMap(entry -> entry.getAttendance().getRefusedFilesList().stream()
                                .map(why -> entry.getName() + " says that " + why))
                        .toList();
    }

    /** In place of {@link #advance}, for a site at rest. Returns whether it may rest on. */
    boolean listen(ShardRoute shard, long nowMs) {
        hearing.look(shard, lane.forwarder(), nowMs);
        return hearing.isSteady() && !hasNewsOfFiles();
    }

    /** Whether the site has an owner that gives no cause for doubt, and we hear all that we should. */
    boolean isAtRest() {
        return hearing.isSteady() && (ownership.owned() || (ownerIsPrompt() && complaintMs == NEVER));
    }

    /** Why this agent should replace the site's owner now; null if it should not. */
    @Nullable
    String cause(long nowMs) {
        if (ownerIsAlive() && complaintMs == NEVER) {
            return null;
        }
        Owner known = ownership.other();
        if (!ownerIsAlive()
                && known.getEpoch() == epoch
                && known.getViewerAddress().equals(lane.viewerAddress())) {
            return "its agent at this address has restarted";
        }
        if (colleagues == null
                || epoch == 0
                || !colleagues.isNextInLine(lane.id())
                || nowMs - Math.max(aliveSinceMs, hearing.forwarderSinceMs()) < STEADY_MS) {
            return null;
        }
        if (!ownerIsAlive()) {
            boolean overdue =
                    nowMs - epochSinceMs >= NEW_OWNER_MS && lane.forwarder().timeUs(nowMs) >= NEW_FORWARDER_US;
            // On a thin path, news of a grant can outrun the grant. The controllers know if its agent has gone silent.
            boolean awaitsGrant = known.getEpoch() == epoch && colleagues.anyAt(known.getViewerAddress());
            return ownerSeen || (overdue && !awaitsGrant) ? "the forwarder no longer hears its agent" : null;
        }
        long patienceMs = haveOwnLinksStalled() ? SHARED_LOSS_MS : CROSSING_MS;
        return ownerComplains() && answeredMs > complaintMs && nowMs >= complaintMs + patienceMs
                ? "its agent cannot hear the controllers"
                : null;
    }

    /** Whether the owner is at another address, and has not been on the roster since we could read it. */
    boolean hasNeverMetOwner() {
        return !ownerSeen && !ownership.other().getViewerAddress().equals(lane.viewerAddress());
    }

    /** A controller has answered this agent. */
    void onAnswer(long nowMs) {
        answeredMs = nowMs;
    }

    /** A controller has refused our claim to the site of this epoch's owner. */
    void onRefused(long ownersEpoch, long nowMs) {
        if (!ownerElsewhere && ownersEpoch == epoch && hasNeverMetOwner() && cause(nowMs) != null) {
            ownerElsewhere = true;
            lane.log()
                    .warn(
                            site,
                            "its owner is well, but not at this agent's forwarder. Give a site's agents the same one");
            review(nowMs);
        }
    }

    /** Whether the owner cannot hear the controllers, though we have all along. An answer to us then settles it. */
    private boolean ownerComplains() {
        return complaintMs != NEVER && Math.min(hearing.servedForMs(), hearing.heardForMs()) >= SERVED_MS;
    }

    boolean lacksAnswerSinceComplaint() {
        return ownerComplains() && answeredMs <= complaintMs;
    }

    /** Whether the controllers' not hearing the owner could be the owner's fault alone. */
    boolean mayDoubtOwner() {
        Attendance owner = colleagues == null ? null : colleagues.owner();
        if (owner != null && owner.getInTouch() && !owner.getUnheard() && !hearing.missesForwarder()) {
            return false; // it hears only answers, so it is heard
        }
        // Stalls of our own links do not explain an owner that is cut off while we never are.
        return owner == null
                || Math.min(hearing.connectedForMs(), hearing.unstalledForMs()) >= SERVED_MS
                || (owner.getUnheard() && hearing.heardForMs() >= SERVED_MS);
    }

    /** Whether we are next in line, and the forwarder may just have died before it could say that the owner had. */
    boolean hasJustLostForwarder(long nowMs) {
        return nowMs - linkLostMs < JUST_LOST_MS && !ownership.owned() && !passedOver && !ownerIsAlive();
    }

    /** Whether this agent's links to the controllers have lately shown a fault that the owner may share. */
    boolean haveOwnLinksStalled() {
        return hearing.unstalledForMs() < SERVED_MS;
    }

    /** For how long the site has not been cut off. */
    long connectedForMs() {
        return hearing.connectedForMs();
    }

    /** Whether this agent would be the one to take the site over. */
    boolean isNextInLine() {
        return epoch != 0 && colleagues != null && colleagues.isNextInLine(lane.id());
    }

    /** Whether the forwarder hears another agent that owns the site. */
    boolean ownerIsAlive() {
        return colleagues != null && colleagues.owner() != null;
    }

    /** Whether that agent's pulses also come on time. */
    boolean ownerIsPrompt() {
        return colleagues != null && colleagues.owner() != null && !colleagues.ownerIsLate();
    }

    /** The standby, if it could be granted the site now. */
    @Nullable
    Attendance readyStandby() {
        Attendance next = colleagues == null ? null : colleagues.nextInLine();
        return next != null && next.getLaneId() != lane.id() && next.getInTouch() ? next : null;
    }

    /** Whether the forwarder hears any other agent. */
    boolean hasColleagues() {
        return colleagues != null && colleagues.alive().size() > (aliveSinceMs == NEVER ? 0 : 1);
    }

    /** A fingerprint of the agents that we must brief; 0 if there is none. */
    long listeners() {
        return listeners;
    }

    /** What another, living owner has for {@link #listeners} once we are on the roster; 0 if there is no such owner. */
    long ownersListeners() {
        Attendance owner = colleagues == null ? null : colleagues.owner();
        if (colleagues == null || owner == null) {
            return 0;
        }
        return colleagues.fingerprintWithout(owner.getLaneId()) + (colleagues.isAlive(lane.id()) ? 0 : lane.id());
    }

    @Override
    public @Nullable Redirect toUs() {
        return toUs;
    }

    @Override
    public @Nullable Redirect toOwner() {
        return toOwner;
    }

    @Override
    public long ownersClockEpoch() {
        Attendance owner = colleagues == null ? null : colleagues.owner();
        return owner != null && owner.getFirstEpoch() != 0
                ? owner.getFirstEpoch()
                : toOwner == null ? 0 : toOwner.getEpoch();
    }

    @Override
    public @Nullable Standby standby() {
        return standby;
    }

    @Override
    public Standby.Builder self() {
        return Standby.newBuilder().setAddress(lane.viewerAddress()).setId(lane.id());
    }

    @Override
    public boolean standsIn(long nowMs) {
        return !ownership.owned()
                && hearing.isCutOff()
                && toOwner == null
                && !passedOver
                && ((colleagues == null && ownerGone) || cause(nowMs) != null);
    }

    @Override
    public boolean isBlind() {
        return !ownership.owned() && !passedOver && (lacksForwarder() || (!ownerSeen && isCutOff()));
    }

    @Override
    public boolean lacksForwarder() {
        return colleagues == null || hearing.missesForwarder();
    }

    @Override
    public boolean isCutOff() {
        return hearing.isCutOff();
    }

    @Override
    public boolean isAlone() {
        return hearing.isCutOff() && colleagues == null;
    }

    @Override
    public long passedOverMs() {
        return passedOverMs;
    }

    @Override
    public boolean answersAt(String viewerAddress) {
        return viewerAddress.equals(lane.viewerAddress()) || (colleagues != null && colleagues.anyAt(viewerAddress));
    }

    private static Redirect redirect(String address, long epoch) {
        return Redirect.newBuilder().setAddress(address).setEpoch(epoch).build();
    }
}
