package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.figures.ServiceTally;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.ToViewer;

/**
 * A site's unsettled requests. One that is still <em>waiting</em> can be refused here. Once it is <em>under way</em>,
 * with a sequence number, only an installed record settles it, and until then the viewer hears "pending".
 */
final class AgentRequestQueue {
    static final long PENDING_AFTER_MS = 500;

    /** A request that took so long to reach the queue, as behind a crowd's datagrams, cannot wait to be told that it is pending. */
    private static final long LONG_UNREAD_MS = 750;

    static final int MAX_UNSETTLED = 20_000;
    static final int MAX_UNDER_WAY = 4_096;
    /** Few viewers still wait after this, so a request that has not been planned is refused. */
    static final long MAX_WAIT_MS = 10_000;

    final LocalRefusals localRefusals = new LocalRefusals();
    ServiceTally tally = new ServiceTally();

    private final AssignmentAnnouncer announcer;
    private final Standing site;
    private final AddressGuard addresses;
    private final PortGuard ports;
    private final PackageGuard packages;
    private final LongSupplier sleptUntilMs;
    private final WaitingRequests waiting = new WaitingRequests();
    private final Long2ObjectLinkedOpenHashMap<PendingRequest> underWay = new Long2ObjectLinkedOpenHashMap<>(0);
    private final List<PendingRequest> inherited = new ArrayList<>();
    private final LateAnswers lateAnswers = new LateAnswers(this::reply);
    /** Those that have begun to wait since the last {@link #advance}. */
    private final List<PendingRequest> arrivals = new ArrayList<>(0);

    private @Nullable Reason lastObstacle;
    private long lastSeq;
    private long pendingCheckMs;

    AgentRequestQueue(
            AssignmentAnnouncer announcer,
            Standing site,
            AddressGuard addresses,
            PortGuard ports,
            PackageGuard packages,
            LongSupplier sleptUntilMs) {
        this.sleptUntilMs = sleptUntilMs;
        this.packages = packages;
        this.announcer = announcer;
        this.site = site;
        this.addresses = addresses;
        this.ports = ports;
    }

    /** Whether there is room for the request. A full queue refuses a lower priority's to make some. */
    boolean makeRoomFor(PendingRequest ask) {
        if (waiting.size() + underWay.size() < MAX_UNSETTLED) {
            return true;
        }
        PendingRequest lower = waiting.pollBelow(ask);
        if (lower != null && !lower.settled) {
            settle(lower, lower.refused(Reason.OVERLOAD), ask.arrivedMs);
        }
        return lower != null;
    }

    boolean isIdle() {
        return !hasUnsent() && underWay.isEmpty() && lateAnswers.isIdle();
    }

    boolean hasUnsent() {
        return !waiting.isEmpty() || !inherited.isEmpty();
    }

    PendingRequest underWay(long seq) {
        return underWay.get(seq);
    }

    long lastSeq() {
        return lastSeq;
    }

    /** The last of the requests after this one that can be planned without passing one that awaits a report. */
    long lastSeqWithReports(long afterSeq, long nowMs) {
        long seq = afterSeq;
        while (seq < lastSeq && !underWay.get(seq + 1).awaitsReport(nowMs)) {
            seq++;
        }
        return seq;
    }

    void add(PendingRequest ask) {
        PendingRequest overtaken = ask.session.requests.waiting;
        if (overtaken != null) {
            settle(overtaken, overtaken.refused(Reason.SUPERSEDED), ask.arrivedMs);
        }
        ask.session.requests.waiting = ask;
        // Behind a request that is late already, this one will be too, and its viewer can spare us its retries.
        PendingRequest oldest = underWay.isEmpty() ? waiting.peek() : underWay.get(underWay.firstLongKey());
        boolean behindLate = oldest != null && !oldest.settled && isLate(oldest, ask.arrivedMs);
        if ((behindLate || ask.ageAtArrivalMs() >= LONG_UNREAD_MS) && site.obstacle(ask.arrivedMs) == null) {
            tellPending(ask, ask.arrivedMs);
        }
        waiting.add(ask);
        arrivals.add(ask);
        site.wake();
    }

    /** The answer to a request made under another clock. If we are still catching up, the final one follows unasked. */
    Answer inherit(PendingRequest ask) {
        if (site.caughtUp() || !ViewerClock.ofAnOwner(ask.madeUnder)) {
            return verdictOnInherited(ask, ask.arrivedMs).build();
        }
        if (ask.session.requests.inherited == null) {
            inherited.add(ask);
        }
        ask.session.requests.inherited = ask;
        site.wake();
        return ask.pending().build();
    }

    /** Starts the requests that can go, refuses those that must be, and keeps the others' viewers informed. */
    void advance(long nowMs) {
        if (!waiting.isEmpty()) {
            disposeOfWaiting(nowMs);
        }
        arrivals.clear();
        if (!inherited.isEmpty() && site.caughtUp()) {
            inherited.forEach(first -> answerInherited(first.session, nowMs));
            inherited.clear();
        }
        lateAnswers.advance(nowMs);
        if (nowMs >= pendingCheckMs) {
            pendingCheckMs = nowMs + PENDING_AFTER_MS / 2;
            waiting.forEach(ask -> tellPendingIfLate(ask, nowMs));
            underWay.values().forEach(ask -> tellPendingIfLate(ask, nowMs));
        }
    }

    /** Thousands may wait, so all are looked at only a few times a second, and when the site's obstacle changes. */
    private void disposeOfWaiting(long nowMs) {
        Reason obstacle = site.obstacle(nowMs);
        boolean open = obstacle == null && site.caughtUp() && site.flowing();
        Predicate<PendingRequest> done = ask -> ask.settled || dispose(ask, open, obstacle, nowMs);
        if (nowMs >= pendingCheckMs || obstacle != lastObstacle) {
            waiting.removeIf(done, () -> true);
        } else if (open) {
            long fullAtSeq = Math.min(site.lastSeqAllowed(), lastSeq + MAX_UNDER_WAY - underWay.size());
            waiting.removeIf(done, () -> lastSeq < fullAtSeq);
        } else {
            arrivals.stream().filter(done).forEach(waiting::removeRecent);
        }
        lastObstacle = obstacle;
    }

    /** Answers the requests that the installed ledger has settled. */
    void onInstalled(Ledger ledger, List<SiteRecord> records, long nowMs) {
        if (underWay.isEmpty()) {
            return;
        }
        Long2ObjectMap<Refusal> refusals = new Long2ObjectOpenHashMap<>(0);
        records.forEach(record -> record.getRefusalsList().forEach(no -> refusals.put(no.getViewer(), no)));
        while (!underWay.isEmpty() && underWay.firstLongKey() <= ledger.throughSeq()) {
            PendingRequest ask = underWay.removeFirst();
            conclude(ask, outcome(ask, ledger, refusals.get(ask.session.viewer)), nowMs);
        }
    }

    /** An opening counts requests from 0 again. Those that it does not show are not in effect, and are planned anew. */
    void onOpened(Ledger opened, long nowMs) {
        List<PendingRequest> earlier = new ArrayList<>(underWay.values());
        underWay.clear();
        lastSeq = 0;
        for (PendingRequest ask : earlier) {
            // A viewer that had no channel is absent either way, and a later agent knows of its leave only by the
            // departure.
            boolean shown = (ask.isLeave() && !ask.isOurs())
                    ? opened.departures().keyOf(ask.session.viewer) == ask.key()
                    : isCarriedOut(ask, opened);
            Refusal refusal = opened.refusals().of(ask.session.viewer, ask.key());
            if (shown || refusal != null) {
                conclude(ask, outcome(ask, opened, refusal), nowMs);
            } else {
                startAgain(ask, nowMs);
            }
        }
    }

    private void startAgain(PendingRequest ask, long nowMs) {
        Reason lapse = ask.lapse();
        if (lapse == null) {
            start(ask);
        } else {
            ask.seq = 0;
            conclude(ask, ask.refused(lapse), nowMs);
        }
    }

    private void conclude(PendingRequest ask, Answer.Builder outcome, long nowMs) {
        ask.session.requests.underWay = null;
        ask.session.onRequest(false);
        settle(ask, outcome, nowMs);
    }

    /** Refuses those of the waiting requests for a channel that fail a test, which it makes in their order. */
    void keepWaitingIf(Predicate<Session> test, Reason otherwise, long nowMs) {
        waiting.forEach(ask -> {
            if (!ask.settled && !ask.isLeave() && !test.test(ask.session)) {
                settle(ask, ask.refused(otherwise), nowMs);
            }
        });
    }

    void settle(PendingRequest ask, Answer.Builder outcome, long nowMs) {
        ask.settled = true;
        RequestHistory history = ask.session.requests;
        if (ask.equals(history.waiting)) {
            history.waiting = null;
        }
        if (!ask.isOurs()) {
            Answer answer = outcome.build();
            history.remember(ask, answer);
            if (!ask.isLeave()) {
                tally.requests().add((nowMs - ask.arrivedMs) * 1_000);
            }
            // A tentative leave is made again and again, and its refusal denies nobody a picture.
            boolean denies =
                    answer.getOutcome() == Answer.Outcome.REFUSED && (!ask.isLeave() || ask.outwaitsObstacles());
            if (denies) {
                tally.addRefusals(answer.getReason(), ask.priority, 1);
            }
            if (ask.seq == 0 && denies) {
                localRefusals.add(ask, answer.getReason(), nowMs);
            }
            reply(ask.session, answer, nowMs);
            if (nowMs - ask.arrivedMs >= LateAnswers.LATE_MS) {
                lateAnswers.add(ask.session, answer, nowMs);
            }
        }
    }

    /**
     * The clock has changed, so these are now an earlier agent's requests. A viewer that has heard "pending" retries
     * seldom, so each is prompted to ask again.
     */
    void clear() {
        waiting.forEach(ask -> {
            if (!ask.settled && !ViewerClock.ofAnOwner(ask.madeUnder)) {
                settle(ask, ask.refused(Reason.AGENT_CHANGED), ask.arrivedMs);
            }
        });
        Redirect toUs = site.whereabouts().toUs();
        for (PendingRequest ask : inherited) {
            ViewerEndpoint to = ask.session.endpoint();
            if (toUs != null && to != null) {
                to.send(ToViewer.newBuilder().setRedirect(toUs).build());
            }
        }
        waiting.clear();
        arrivals.clear();
        underWay.clear();
        inherited.clear();
        lastSeq = 0;
    }

    /** Only our own clock is worth the wait. After a takeover, a request has waited long enough. */
    private boolean hasLostItsReportToASleep(PendingRequest ask, long nowMs) {
        return ask.awaitsReport(nowMs) && ask.arrivedMs - sleptUntilMs.getAsLong() < LinkFilter.WINDOW_MS;
    }

    /** Returns whether the request has stopped waiting. */
    private boolean dispose(PendingRequest ask, boolean open, @Nullable Reason obstacle, long nowMs) {
        RequestHistory history = ask.session.requests;
        boolean ready = open && history.underWay == null && underWay.size() < MAX_UNDER_WAY;
        Reason lapse = ask.lapse();
        if (lapse != null) {
            settle(ask, ask.refused(lapse), nowMs);
        } else if (ask.mayBeRegretted(nowMs)) {
            settle(ask, ask.refused(Reason.TOO_OLD), nowMs);
        } else if (open && !ask.isOurs() && addresses.refuses(ask.channel)) {
            settle(ask, ask.refused(Reason.NO_ADDRESS), nowMs);
        } else if (open && !ask.isOurs() && !ask.isLeave() && ports.refuses(ask.session)) {
            settle(ask, ask.refused(Reason.NO_PORT), nowMs);
        } else if (open && !ask.isOurs() && packages.refuses(ask)) {
            settle(ask, ask.refused(Reason.NOT_ENTITLED), nowMs);
        } else if (ready && ask.wouldEndAnothersSession()) {
            settle(ask, ask.refused(Reason.SUPERSEDED), nowMs);
        } else if (ready && lastSeq < site.lastSeqAllowed() && !hasLostItsReportToASleep(ask, nowMs)) {
            history.waiting = null;
            start(ask);
        } else if (ask.isOurs() && !ready) {
            settle(ask, ask.pending(), nowMs); // it is made again later, if it is still called for
        } else if (!ask.outwaitsObstacles() && (obstacle != null || nowMs - ask.arrivedMs > MAX_WAIT_MS)) {
            settle(ask, ask.refused(obstacle != null ? obstacle : Reason.OVERLOAD), nowMs);
        } else {
            return false;
        }
        return true;
    }

    private void start(PendingRequest ask) {
        if (!ask.isLeave()) {
            ask.rank();
        }
        ask.session.requests.underWay = ask;
        ask.session.onRequest(!ask.keepsLadder());
        ask.seq = ++lastSeq;
        underWay.put(ask.seq, ask);
    }

    /** A refusal that reached us only inside a snapshot may have lost its reason. */
    private static Answer.Builder outcome(PendingRequest ask, Ledger ledger, @Nullable Refusal refusal) {
        if (isCarriedOut(ask, ledger)) {
            return ask.admitted();
        }
        return refused(
                ask, refusal != null ? refusal : ledger.refusals().of(ask.session.viewer, ask.key()), Reason.OVERLOAD);
    }

    private static boolean isCarriedOut(PendingRequest ask, Ledger ledger) {
        int slot = ledger.slotOf(ask.session.viewer);
        return ask.isLeave() ? slot == Ledger.NONE : slot != Ledger.NONE && ledger.requestKey(slot) == ask.key();
    }

    private static Answer.Builder refused(PendingRequest ask, @Nullable Refusal refusal, Reason ifUnknown) {
        if (refusal == null) {
            return ask.refused(ifUnknown);
        }
        if (refusal.getReason() == Reason.AGENT_CHANGED) {
            // That is how 0.7.0 stored a request that a lost disk may have delivered.
            return ask.pending().setReason(Reason.AGENT_CHANGED);
        }
        return ask.refused(refusal.getReason())
                .setNeededKbps(refusal.getNeededKbps())
                .setFreeKbps(refusal.getFreeKbps());
    }

    private void answerInherited(Session session, long nowMs) {
        PendingRequest ask = session.requests.inherited;
        session.requests.inherited = null;
        if (ask != null) {
            Answer answer = verdictOnInherited(ask, nowMs).build();
            reply(session, answer, nowMs);
            lateAnswers.add(session, answer, nowMs);
        }
    }

    private Answer.Builder verdictOnInherited(PendingRequest ask, long nowMs) {
        if (!ViewerClock.ofAnOwner(ask.madeUnder)) {
            return ask.refused(Reason.AGENT_CHANGED);
        }
        RequestHistory history = ask.session.requests;
        long lastKey = history.inheritedKey != 0 || ask.session.isMember()
                ? history.inheritedKey
                : site.departures().keyOf(ask.session.viewer);
        if (ask.key() == lastKey) {
            boolean placedElsewhere =
                    history.newestId == 0 && ask.session.isMember() && ask.session.channel() != ask.channel;
            boolean wasLeave = history.inheritedKey == 0;
            return placedElsewhere || wasLeave != ask.isLeave() ? ask.refused(Reason.ID_IN_USE) : ask.admitted();
        }
        if (ViewerClock.isEarlier(site.clockId(), ask.madeUnder)) {
            // Either we have been replaced, which we would not long fail to hear, or it is from before a restore.
            return site.obstacle(nowMs) == null ? ask.pending().setReason(Reason.AGENT_CHANGED) : ask.pending();
        }
        // A later request may have wiped out the trace of this one. Its viewer is then not waiting for it any more.
        boolean movedOn = history.newestId != 0 || ViewerClock.isLaterRequest(lastKey, ask.madeUnder, ask.id);
        if (movedOn && history.judgedInheritedKey != ask.key()) {
            // Or its ids went back when it set its clock. It then still waits, for a request that had no effect.
            return ask.pending().setReason(history.newestId == 0 ? Reason.AGENT_CHANGED : Reason.TOO_OLD);
        }
        if (history.inheritedKey == 0
                && ((ask.isLeave() && site.departures().isFull()) || hasLeftNoTrace(ask.session))) {
            return ask.pending().setReason(Reason.AGENT_CHANGED); // it may have been done, and forgotten
        }
        history.judgedInheritedKey = ask.key();
        return refused(ask, site.refusals().of(ask.session.viewer, ask.key()), Reason.AGENT_CHANGED);
    }

    /** Whether the viewer has had a session, and the ledger no longer shows how that ended. */
    private boolean hasLeftNoTrace(Session session) {
        return session.requests.hasWatched
                && !session.isMember()
                && site.departures().keyOf(session.viewer) == 0;
    }

    private static boolean isLate(PendingRequest ask, long nowMs) {
        return nowMs - ask.arrivedMs >= PENDING_AFTER_MS;
    }

    private void tellPendingIfLate(PendingRequest ask, long nowMs) {
        if (isLate(ask, nowMs)) {
            tellPending(ask, nowMs);
        }
    }

    private void tellPending(PendingRequest ask, long nowMs) {
        if (!ask.toldPending && !ask.settled && !ask.isOurs()) {
            ask.toldPending = true;
            ask.toldPendingMs = nowMs;
            reply(ask.session, ask.pending().build(), nowMs);
        }
    }

    private void reply(Session session, Answer answer, long nowMs) {
        ViewerEndpoint to = session.endpoint();
        if (to != null) {
            announcer.send(session, to, ToViewer.newBuilder().setAnswer(answer), nowMs);
        }
    }
}
