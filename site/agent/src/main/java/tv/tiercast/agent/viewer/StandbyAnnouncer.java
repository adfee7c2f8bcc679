package tv.tiercast.agent.viewer;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Allowance;

/**
 * Keeps viewers in touch with the right agents: it names the standby, takes check-ins, and after a takeover calls every
 * viewer over. It goes round at the lane's pace, so that their replies do not hold up those who wait for something.
 */
final class StandbyAnnouncer {
    /** A notice is sent twice unasked. The second waits until the viewer is heard, as it may be offline. */
    private static final int STANDBY_NOTICES = 2;

    /** A viewer that changes agent says Hello, confirms and checks in, so sending it on counts as this many notices. */
    private static final int NOTICES_IN_A_CALL = 4;

    /** After these, the rounds go on only for viewers that may be asleep, and have no other way to find us or the standby. */
    private static final int ROUNDS = 6;

    private static final long FIRST_PAUSE_MS = 1_000;
    /** A storm's moves go first. */
    private static final long AFTER_TAKEOVER_MS = 300;
    /** A call before the opening takes time from that, and lacks the viewer's new number. It waits for so much longer at most. */
    private static final long FOR_OPENING_MS = 1_000;

    /** The last owner may not have told the viewers that it moved this shortly before its end. */
    private static final long UNTOLD_MS = 1_000;

    /** A viewer that waits for an answer is called this often, for so long after it has said so. */
    private static final long WAITING_CALL_MS = 100;

    private static final long WAITING_MS = 2_000;
    /** An owner that runs says "pending" before a viewer has gone on saying for this long that it waits. */
    private static final long UNANSWERED_MS = 600;
    /** Shorter than the pause between such a viewer's retries. One that checks in at once for each new id gets few. */
    private static final long NEW_ID_MS = 50;

    private static final long NEVER = Long.MAX_VALUE;

    private record Move(Session session, long atMs) {}

    private final ArrayDeque<Move> lastMoves = new ArrayDeque<>(0);
    /** Those that wait for an answer from another agent, each with when it said so, oldest first. */
    private final Object2LongLinkedOpenHashMap<Session> waiting = new Object2LongLinkedOpenHashMap<>(0);

    private final Sessions sessions;
    private final AssignmentAnnouncer announcer;
    private final Keyring keyring;
    private final Standing site;
    private final AgentAddresses agents;
    private final Allowance notices;
    private final CallQuota calls;
    private @Nullable Standby standby;
    private @Nullable Redirect owner;
    private boolean standingIn;
    private long lastStandbyId;
    private long dueMs = NEVER;
    private long openedByMs;
    private long callWaitingMs;
    private int round;
    private int next;
    private boolean owesRound;

    /** On the sessions' clock: when the first round ended. */
    private long announcedMs;

    StandbyAnnouncer(
            Sessions sessions, AssignmentAnnouncer announcer, Keyring keyring, Standing site, ViewerLane lane) {
        this.sessions = sessions;
        this.announcer = announcer;
        this.keyring = keyring;
        this.site = site;
        this.agents = site.whereabouts();
        this.notices = lane.notices();
        this.calls = lane.calls();
        sessions.onMove(this::onMove);
    }

    /** Tells at once the viewers that may not know their place, and calls those that wait. The round calls the rest. */
    void onGained(long nowMs) {
        announcer.summonWith(agents.toUs());
        callWaitingMs = nowMs;
        callWaiting(nowMs);
        lastMoves.forEach(move -> announcer.oweStill(move.session));
        lastMoves.clear();
        // Without a forwarder there are no moves and no opening to wait for.
        boolean mayOpen = !agents.lacksForwarder();
        begin(mayOpen ? nowMs + AFTER_TAKEOVER_MS : nowMs);
        openedByMs = mayOpen ? dueMs + FOR_OPENING_MS : dueMs;
    }

    /** In place of an owner that stands still: tells once those that were moved just now. They confirm to the owner. */
    void tellLastMoves(long nowMs) {
        for (Move move : lastMoves) {
            ViewerEndpoint to = move.session.endpoint();
            if (move.atMs >= nowMs - UNTOLD_MS && to != null && move.session.tellings == 0 && !to.isCongested()) {
                announcer.send(move.session, to, ToViewer.newBuilder(), nowMs);
            }
        }
    }

    private void onMove(Session session, long nowMs) {
        if (agents.toUs() == null) {
            ViewerEndpoint to = session.endpoint();
            if (session.lostToOwner && session.checkInClockId != 0 && to != null && !to.isCongested()) {
                announcer.send(session, to, ToViewer.newBuilder(), nowMs);
            }
            lastMoves.add(new Move(session, nowMs));
            while (lastMoves.element().atMs < nowMs - UNTOLD_MS) {
                lastMoves.remove();
            }
        }
    }

    /** The viewer has said Hello here. It repeats that until the reply comes, so one notice is enough. */
    ToViewer.Builder onHello(Session session, Credential ticket, long nonce, long nowMs) {
        onArrived(session);
        session.standbyNotices = (byte) (standby == null ? 0 : STANDBY_NOTICES);
        ToViewer.Builder reply =
                ToViewer.newBuilder().setWelcome(welcome(session, ticket, nowMs).setNonce(nonce));
        return standby == null ? reply : reply.setStandby(standby);
    }

    /** The viewer has sent a new message on this agent's clock. If it was away, it has that from a call. */
    void onHeard(Session session) {
        if (session.away && agents.toUs() != null) {
            onArrived(session);
            session.standbyNotices = 0; // the standby may have changed since that call
        }
    }

    Welcome.Builder welcome(Session session, Credential ticket, long nowMs) {
        Redirect toUs = agents.toUs();
        return Welcome.newBuilder()
                .setLapsed(keyring.lapsed(session.viewer, ticket))
                .setClockId(session.clock().clockId(site.clockId()))
                .setNowMs(nowMs)
                .setEpoch(toUs == null ? 0 : toUs.getEpoch());
    }

    /** Adds what a Hello would fetch, so that the viewer can come in one exchange. */
    private ToViewer.Builder call(@Nullable Session session, Redirect toUs, long nowMs) {
        Redirect.Builder call = toUs.toBuilder();
        Credential ticket = session == null ? null : session.credential();
        ViewerEndpoint to = session == null ? null : session.endpoint();
        if (session != null && session.away && ticket != null && to != null && !to.isLossless() && !keyring.isEmpty()) {
            session.clock().onHello(nowMs);
            call.setWelcome(welcome(session, ticket, nowMs));
            if (standby != null) {
                call.setStandby(standby);
            }
        }
        return ToViewer.newBuilder().setRedirect(call);
    }

    private static void onArrived(Session session) {
        session.away = false;
        session.lostToOwner = false;
        session.checkInClockId = 0;
    }

    /** The viewer has changed address. Behind a NAT, no standby can reach it there until it has checked in again. */
    void askForCheckIn(ViewerEndpoint viewer) {
        for (int i = 0; standby != null && i < STANDBY_NOTICES; i++) {
            viewer.send(ToViewer.newBuilder()
                    .setStandby(standby.toBuilder().setId(standby.getId() + viewer.fingerprint()))
                    .build());
        }
    }

    /** Has a round send this viewer one more notice. */
    void nameAgain(long viewer, long nowMs) {
        Session session = sessions.find(viewer);
        if (session != null && session.standbyNotices >= STANDBY_NOTICES) {
            session.standbyNotices = STANDBY_NOTICES - 1;
            dueMs = round < ROUNDS ? dueMs : Math.min(dueMs, nowMs);
        }
    }

    /** Whether one more viewer, which waits for nothing, may be sent elsewhere now. */
    boolean mayNotify(long nowMs) {
        return notices.draw(NOTICES_IN_A_CALL, nowMs);
    }

    /** @param clockId that of the viewer's agent; 0 if it names none */
    ToViewer answer(@Nullable Session session, long clockId, CheckIn checkIn, long nowMs) {
        if (session != null && checkIn.getWaiting()) {
            session.waitingSinceMs = waiting.containsKey(session) ? session.waitingSinceMs : nowMs;
            waiting.putAndMoveToLast(session, nowMs);
        }
        Redirect toUs = agents.toUs();
        // A stand-in that answers the viewer can do no less for it than we, and would call it back at once.
        boolean atStandIn = clockId != 0 && !ViewerClock.ofAnOwner(clockId) && !checkIn.getWaiting();
        if (toUs != null && !(atStandIn && agents.isAlone())) {
            return call(session, toUs, nowMs).build();
        }
        boolean guest = session != null && checkIn.getWaiting() && invite(session, nowMs);
        boolean standsIn = guest || agents.standsIn(nowMs);
        // A viewer soon stops saying that it waits, once we have answered. A new id has it check in with its next
        // retry.
        boolean askAgain = !standsIn && agents.isBlind() && !agents.isCutOff() && waiting.containsKey(session);
        ToViewer.Builder answer = ToViewer.newBuilder()
                .setStandby(
                        askAgain
                                ? agents.self().setId(nowMs / NEW_ID_MS)
                                : agents.self().setNonce(checkIn.getNonce()).setStandsIn(standsIn));
        if (session != null && session.lostToOwner && !announcer.isLeftOut(session)) {
            answer.setAssignment(session.assignment());
        }
        Redirect onwards = guest ? null : redirectFrom(clockId);
        return (onwards == null ? answer : answer.setRedirect(onwards)).build();
    }

    /**
     * Returns whether we stand in for this viewer alone. It has just said that its agent does not answer, and we cannot
     * tell why. The owner may be well, so nobody else is called, and this one is soon sent back.
     */
    private boolean invite(Session session, long nowMs) {
        // At a site that is cut off the owner could only refuse it too, so there is nothing to wait for.
        boolean invited = agents.isBlind() && (agents.isCutOff() || nowMs - session.waitingSinceMs >= UNANSWERED_MS);
        if (invited) {
            session.waitingSinceMs = nowMs; // if the owner calls it back, we do not at once call it again
            session.guestUntilMs = nowMs + WAITING_MS;
        }
        return invited;
    }

    boolean isGuest(Session session, long nowMs) {
        return nowMs <= session.guestUntilMs && agents.isBlind();
    }

    /**
     * Answers a guest's request with "pending", and sends it back. While we hear the controllers, either the owner is
     * well or the site will soon be ours, so nothing that we lack is a reason to refuse. Returns whether it did.
     */
    boolean putOff(Session session, Request request, ViewerEndpoint from) {
        Redirect toOwner = agents.toOwner();
        if (toOwner == null || agents.isCutOff()) {
            return false;
        }
        session.guestUntilMs = Long.MIN_VALUE;
        from.send(ToViewer.newBuilder()
                .setAnswer(Answer.newBuilder()
                        .setMadeUnder(request.getMadeUnder())
                        .setId(request.getId())
                        .setOutcome(Answer.Outcome.PENDING))
                .setRedirect(toOwner)
                .build());
        return true;
    }

    /** Whether {@link #answer} would only name this agent. */
    boolean answersAsStandby(long clockId, long nowMs) {
        return agents.toUs() == null
                && !agents.standsIn(nowMs)
                && redirectFrom(clockId) == null
                && (waiting.isEmpty() || !agents.isBlind());
    }

    /** For a viewer that is still with a replaced agent. The owner cannot call it if they have never met. */
    private @Nullable Redirect redirectFrom(long clockId) {
        return clockId == 0 || isOwners(clockId) ? null : agents.toOwner();
    }

    /** Whether this is the clock of the other agent that we take for the owner. */
    boolean isOwners(long clockId) {
        Redirect toOwner = agents.toOwner();
        return toOwner != null
                && (ViewerClock.isOfEpoch(clockId, agents.ownersClockEpoch())
                        || ViewerClock.isOfEpoch(clockId, toOwner.getEpoch()));
    }

    long nextDueMs() {
        return waiting.isEmpty() ? dueMs : Math.min(dueMs, callWaitingMs);
    }

    void advance(long nowMs) {
        noteNews(nowMs);
        callWaiting(nowMs);
        if (nowMs < dueMs || (nowMs < openedByMs && !site.caughtUp())) {
            return;
        }
        for (List<Session> all = sessions.all(); next < all.size(); next++) {
            Session session = all.get(next);
            ViewerEndpoint to = session.endpoint();
            boolean stranded = session.isMember() && session.lastAgent != null && agents.toUs() != null;
            boolean unsure = round > 0 && agents.toUs() != null && !session.away && needsNotice(session, nowMs);
            if (unsure && session.heardAtRunningMs() <= announcedMs) {
                owesRound = true;
            } else if (to != null && needsNotice(session, nowMs) && (round < ROUNDS || stranded || unsure)) {
                boolean allowed =
                        session.away ? calls.take() : notices.draw(owner != null ? NOTICES_IN_A_CALL : 1, nowMs);
                if (!allowed || to.isCongested()) {
                    return;
                }
                notify(session, to, nowMs);
                owesRound |= stranded;
            }
        }
        next = 0;
        announcedMs = round == 0 ? sessions.runningMs() : announcedMs;
        round = Math.min(ROUNDS, round + 1);
        dueMs = round < ROUNDS || owesRound ? nowMs + (FIRST_PAUSE_MS << Math.min(round - 1, ROUNDS - 2)) : NEVER;
        owesRound = false;
    }

    private void callWaiting(long nowMs) {
        if (waiting.isEmpty() || nowMs < callWaitingMs) {
            return;
        }
        callWaitingMs = nowMs + WAITING_CALL_MS;
        waiting.object2LongEntrySet()
                .removeIf(since ->
                        (!since.getKey().away && !agents.isBlind()) || nowMs - since.getLongValue() > WAITING_MS);
        Redirect toUs = agents.toUs();
        if (toUs == null) {
            return;
        }
        for (Session session : waiting.keySet()) {
            ViewerEndpoint to = session.endpoint();
            if (to != null) {
                to.send(call(session, toUs, nowMs).build());
            }
        }
    }

    private void noteNews(long nowMs) {
        boolean standsIn = agents.standsIn(nowMs);
        Standby newStandby = agents.toUs() != null || standsIn ? agents.standby() : null;
        Redirect newOwner = agents.toOwner();
        if (newStandby != null && newStandby.getId() != lastStandbyId) {
            lastStandbyId = newStandby.getId();
            sessions.all().forEach(session -> session.standbyNotices = 0);
            standby = null;
        }
        if ((newStandby != null && standby == null)
                || (newOwner != null && owner == null)
                || (standsIn && !standingIn)) {
            begin(nowMs);
        }
        standby = newStandby;
        owner = newOwner;
        standingIn = standsIn;
    }

    private void begin(long atMs) {
        dueMs = atMs;
        round = 0;
        next = 0;
    }

    private boolean needsNotice(Session session, long nowMs) {
        return session.away
                ? agents.toUs() != null || standingIn
                : (owner != null && !isGuest(session, nowMs))
                        || (standby != null && session.standbyNotices < STANDBY_NOTICES);
    }

    private void notify(Session session, ViewerEndpoint to, long nowMs) {
        ToViewer.Builder notice = ToViewer.newBuilder();
        if (session.away && standingIn) {
            // We have no epoch to redirect with. A new id has the viewer check in, and it trusts the answer to that.
            to.send(notice.setStandby(agents.self().setId(nowMs)).build());
        } else if (session.away) {
            announcer.send(session, to, call(session, requireNonNull(agents.toUs()), nowMs), nowMs);
        } else if (owner != null) {
            session.away = true;
            to.send(notice.setRedirect(owner).build());
        } else if (standby != null) {
            session.standbyNotices++;
            to.send(notice.setStandby(standby).build());
        }
    }
}
