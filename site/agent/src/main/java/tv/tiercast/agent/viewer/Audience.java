package tv.tiercast.agent.viewer;

import static tv.tiercast.agent.viewer.AssignmentAnnouncer.MOST_UNTOLD;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import tv.tiercast.core.figures.ServiceTally;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.protocol.figures.ServiceCounts;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** The viewers' side of one site, as the rest of the site sees it. */
public final class Audience {
    private final AssignmentAnnouncer announcer;
    private final Sessions sessions;
    private final FallbackTelling fallback;
    private final AgentRequestQueue queue;
    private final ViewerMessageHandler reception;
    private final Surveyor surveyor;
    private final PriorityKeeper priorities;
    private final StandbyAnnouncer standbyAnnouncer;
    private final ViewerBriefs briefs;
    private final PassedReports passedReports;
    private final SilenceWatch silence;
    private final LossWatch loss = new LossWatch();
    private final AddressGuard addresses;
    private final PortGuard ports;
    private final Ladders ladders;
    private final PortLines lines;

    /** Earlier owners have told the moves up to this version. */
    private long gainedAtVersion;

    public Audience(int id, Keyring keyring, ViewerLane lane, Standing site) {
        announcer = new AssignmentAnnouncer(site::wake, lane.repeats());
        sessions = new Sessions(announcer, keyring);
        fallback = new FallbackTelling(sessions, announcer, lane.bursts());
        ladders = lane.ladders().viewForSite();
        addresses = new AddressGuard(lane.ladders(), ladders);
        ports = new PortGuard(sessions);
        lines = new PortLines(ladders, lane.crew());
        queue = new AgentRequestQueue(
                announcer, site, addresses, ports, new PackageGuard(ladders, ports), lane.sleptUntilMs());
        standbyAnnouncer = new StandbyAnnouncer(sessions, announcer, keyring, site, lane);
        briefs = new ViewerBriefs(id, sessions, lane);
        silence = new SilenceWatch(sessions, site.whereabouts(), keyring);
        sessions.onExpiry(silence::onExpiry);
        reception = new ViewerMessageHandler(
                sessions,
                new RequestDesk(sessions, queue, announcer, keyring, lines, site),
                announcer,
                standbyAnnouncer,
                keyring,
                site);
        priorities = new PriorityKeeper(sessions, queue, keyring, ladders);
        passedReports = new PassedReports(sessions, lane.reports());
        surveyor = new Surveyor(lane, ladders, lines, loss.upstream, briefs::repeat, passedReports);
    }

    public ViewerMessageHandler reception() {
        return reception;
    }

    public ViewerBriefs briefs() {
        return briefs;
    }

    public PassedReports passedReports() {
        return passedReports;
    }

    /** For the owner: a standby has never heard from this viewer, so its notices may have been lost. */
    public void onUnmetByStandby(long viewer, long nowMs) {
        standbyAnnouncer.nameAgain(viewer, nowMs);
    }

    public LossWatch loss() {
        return loss;
    }

    public PortGuard ports() {
        return ports;
    }

    public AddressGuard addresses() {
        return addresses;
    }

    public SilenceWatch silence() {
        return silence;
    }

    /**
     * Answers the viewers whom these records concern, and begins to tell those that they move.
     *
     * @param fromDisk the ledger before came from a disk that may be old, so these need not be moves that anyone makes now
     */
    public void onInstalled(Ledger ledger, List<SiteRecord> records, boolean whole, boolean fromDisk, long nowMs) {
        ladders.follow(ledger.budget());
        SealedMoves told = fallback.onDelivered(ledger, nowMs);
        reception.onInstalled(ledger.version());
        sessions.follow(ledger, records, whole, fromDisk, nowMs);
        if (told != null) {
            told.countAsTold(nowMs);
        }
        queue.onInstalled(ledger, records, nowMs);
        announcer.tell(nowMs);
    }

    /** These viewers are not told of their places, since the switch has no room for them. */
    public void onLeftOut(List<Long> viewers) {
        announcer.onLeftOut(viewers);
    }

    /** The moves of this version will be told in one burst, once it is installed; or none, if it is 0. */
    public void expectCut(long version) {
        fallback.expect(version);
    }

    /** As a standby: tells those whom the owner may have had no time to tell. */
    public void tellLastMoves(long nowMs) {
        standbyAnnouncer.tellLastMoves(nowMs);
    }

    /** Call it after {@link #onInstalled}, if that ledger is this agent's opening. */
    public void onOpened(Ledger opened, long nowMs) {
        queue.onOpened(opened, nowMs);
    }

    /** Notes what earlier agents' requests came to, before any of ours can overwrite it. */
    public void onCaughtUp(Ledger ledger, long nowMs) {
        priorities.onCaughtUp(ledger);
        lines.clear();
        for (Session session : sessions.all()) {
            int slot = ledger.slotOf(session.viewer);
            session.requests.inheritedKey = slot == Ledger.NONE ? 0 : ledger.requestKey(slot);
            if (session.isMember()) {
                silence.resume(session);
                lines.add(session, LinkState.NONE); // a request may come before the first survey
            }
        }
        queue.keepWaitingIf(lines::makeRoomFor, Reason.LINE_FULL, nowMs); // they came before the lines were known
    }

    /** Drops all that belongs to the old clock. */
    public void onNewClock() {
        boolean asked = queue.lastSeq() > 0 || queue.hasUnsent();
        queue.clear();
        announcer.clear();
        if (!reception.takeHadRequests() && !asked) {
            return; // as on a standby
        }
        for (Session session : sessions.all()) {
            session.requests.clear();
            session.setRequestUnderWay(false);
        }
    }

    /** Calls the viewers over from the owner before us, which was at this address. Call it after {@link #onNewClock}. */
    public void onGained(String lastAgent, long nowMs) {
        gainedAtVersion = reception.installedVersion();
        reception.onGained(nowMs);
        priorities.onGained();
        silence.onGained(lastAgent);
        standbyAnnouncer.onGained(nowMs);
    }

    /** Some of the members that may not know their place. */
    public LongList untold() {
        LongList untold = new LongArrayList(0);
        announcer.listUntold(untold);
        for (int slot = 0; slot < sessions.table.size() && untold.size() < MOST_UNTOLD; slot++) {
            SessionRow row = sessions.table.row(slot);
            if (row.isMember() && reception.hasNewsFor(row)) {
                // A new agent has no address for a viewer that has not spoken to it, and so never tries to tell it.
                Session session = sessions.all().get(slot);
                if (session.movedNumber > gainedAtVersion && session.endpoint() == null) {
                    untold.add(row.viewer());
                }
            }
        }
        return untold;
    }

    /** Since it was last taken. */
    public ServiceTally tally() {
        return queue.tally;
    }

    public ServiceCounts takeTally() {
        ServiceCounts counts = queue.tally.toMessage();
        queue.tally = new ServiceTally();
        return counts;
    }

    /** The states of the last survey, by this ledger's slots. */
    public int[] linksOf(Ledger ledger) {
        int[] links = new int[ledger.size()];
        for (int slot = 0; slot < links.length; slot++) {
            int row = sessions.table.slotOf(ledger.viewer(slot));
            links[slot] = row == SessionTable.NONE
                    ? LinkState.NONE
                    : Math.max(LinkState.NONE, sessions.table.row(row).surveyedLink());
        }
        return links;
    }

    public LocalRefusals localRefusals() {
        return queue.localRefusals;
    }

    /** Asks for a new priority for the members that are due one. Call it only while requests can go out. */
    public void keepPriorities(Ledger ledger, long nowMs) {
        priorities.advance(ledger, nowMs);
    }

    /** See {@link PriorityKeeper#misranked}. */
    public List<Long> misranked(Ledger ledger) {
        return priorities.misranked(ledger);
    }

    public boolean hasUnsentRequests() {
        return queue.hasUnsent();
    }

    /** Moves requests along. */
    public void advance(long nowMs) {
        queue.advance(nowMs);
    }

    /** Tells viewers of their assignments, and repeats what is unconfirmed. */
    public void tell(long nowMs) {
        fallback.advance(nowMs);
        announcer.tell(nowMs);
        standbyAnnouncer.advance(nowMs);
    }

    /** When there is next something to tell or ask, if no event comes first. */
    public long nextChoreMs() {
        return queue.isIdle() && briefs.isIdle() && passedReports.isIdle()
                ? Longs.min(announcer.nextDueMs(), standbyAnnouncer.nextDueMs(), fallback.nextDueMs())
                : 0;
    }

    /** Counts time for which the site ran, and asks for the expiry of viewers that were silent throughout. */
    public void run(long elapsedMs, long nowMs) {
        surveyor.countPeriod(elapsedMs);
        briefs.countPeriod(elapsedMs);
        silence.look(elapsedMs);
        sessions.run(elapsedMs, silent -> queue.add(PendingRequest.ending(silent, Reason.EXPIRED, nowMs)));
    }

    /** Counts time as a standby, which forgets viewers that have left and expires nobody. */
    public void standBy(long elapsedMs) {
        sessions.run(elapsedMs, sessions::restartSilence);
    }

    /** How many of the requests after this one can be planned now. A sleep may have taken their reports while they were under way. */
    public int plannableAfter(long seq, long nowMs) {
        boolean justWoke = nowMs - surveyor.forgottenBeforeMs() < PendingRequest.REPORT_PATIENCE_MS;
        return (int) Math.max(0, (justWoke ? queue.lastSeqWithReports(seq, nowMs) : queue.lastSeq()) - seq);
    }

    /** The request that is under way with this sequence number, from the reports that will still be fresh in {@code aheadMs}. */
    public SiteRequest request(long seq, long nowMs, long aheadMs) {
        return surveyor.describe(queue.underWay(seq), nowMs, aheadMs);
    }

    /** Whether the site's reports as a whole are late, or wait to be read. */
    public boolean lacksReports(long sinceMs, long nowMs) {
        return reception.lacksReports(sinceMs, nowMs);
    }

    /** Unless the site is {@code slow}, no report is worth a wait, and a newcomer lacks reports for no fault of ours. */
    public SecondLook lookAgain(long viewer, boolean slow, long nowMs, long aheadMs) {
        Session session = sessions.find(viewer);
        if (session == null || (!slow && session.filter().isOnGuess(nowMs))) {
            return SecondLook.NOTHING;
        }
        SecondLook look = surveyor.lookAgain(session, nowMs, aheadMs);
        return !slow || reception.hasMissedReports(session) ? look.withoutProspect() : look;
    }

    /** Returns whether the machine has slept since the last call. If so, what was measured before is forgotten. */
    public boolean noticeSleep() {
        return surveyor.noticeSleep(sessions.all());
    }

    /** Whether a round of surveys has viewers left. */
    public boolean isInRound() {
        return surveyor.isInRound();
    }

    /** See {@link Surveyor#listChanges}. */
    public Survey.Builder listChanges(boolean toEnd, long version, long nowMs, long aheadMs) {
        Survey.Builder listing = Survey.newBuilder();
        surveyor.listChanges(sessions.table, toEnd, version, nowMs, aheadMs, listing);
        return listing;
    }

    /** Makes the survey a full one. */
    public void listAll(Survey.Builder listing) {
        Surveyor.listAll(sessions.all(), listing);
    }

    public void showLinks(LinkStates.Builder states, long nowMs) {
        states.addAllDamaged(reception.lineLosses.byViewer(nowMs));
        surveyor.show(sessions.all(), states);
    }
}
