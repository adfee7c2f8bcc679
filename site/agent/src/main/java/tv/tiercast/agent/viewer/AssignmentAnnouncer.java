package tv.tiercast.agent.viewer;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Allowance;

/** Tells viewers of their assignments, and again at growing intervals until they confirm. */
final class AssignmentAnnouncer {
    static final long FIRST_REPEAT_MS = 50;
    private static final long UNHURRIED_MS = 1_500;
    private static final int LONGEST_DOUBLING = 6;
    private static final int DOUBLINGS_BEHIND = 3;

    /** A viewer whose session has ended may be gone for good. It is still told whenever it speaks. */
    private static final int TELLINGS_OF_AN_END = 3;

    /** About 2 ms, and all of a usual site. The lane then turns to its other sites. */
    static final int TELLINGS_PER_TURN = 512;

    /** A viewer that misses an answer asks again by itself, so an answer counts as this many tellings. */
    private static final int TELLINGS_IN_AN_ANSWER = 4;

    /** Looking at a viewer that has confirmed costs this many times less than telling one. */
    private static final int LOOKS_PER_TELLING = 8;

    /** A viewer that is away confirms to another agent, so it is told this often at once, and then seldom. */
    private static final int QUICK_TELLINGS_AWAY = 2;

    /** By then, about 10 s later, the {@link StandbyAnnouncer} should have called it over. */
    private static final int TELLINGS_BEFORE_SUMMONS = 5;

    /** A viewer that has not reported for this long may have gone dark. */
    static final long MAYBE_DARK_MS = 3_000;

    private static final long CONGESTED_PAUSE_MS = 400;

    static final int MOST_UNTOLD = 256;

    /** When to look at a viewer next. It lapses when the viewer is owed something newer. */
    private record Reminder(long dueMs, long order, Session session) implements Comparable<Reminder> {
        @Override
        public int compareTo(Reminder other) {
            return dueMs != other.dueMs ? Long.compare(dueMs, other.dueMs) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Reminder> reminders = new PriorityQueue<>();
    private final Runnable wake;
    private final Allowance repeats;
    private Set<Long> leftOut = Set.of();
    private long lastOrder;
    private @Nullable Redirect summons;
    private long behindMs = Long.MIN_VALUE;

    AssignmentAnnouncer(Runnable wake, Allowance repeats) {
        this.repeats = repeats;
        this.wake = wake;
    }

    /** As the site's new owner: a reply or a notice to a viewer that is away also calls it here. */
    void summonWith(@Nullable Redirect toUs) {
        summons = toUs;
    }

    /** The viewer must hear of its present assignment. {@link #tell} sends it, unless a reply carries it first. */
    void owe(Session session) {
        owe(session, 0);
    }

    /**
     * Only its assignment's number is new, which can wait until it has had time to report. The repeats of a move go on.
     * A viewer that is away would confirm to the wrong agent, and hears it with the call that brings it here.
     */
    void oweNumber(Session session, boolean confirmedLast, long nowMs) {
        ViewerEndpoint to = session.endpoint();
        boolean awaitsCall = session.away && to != null && !to.isLossless();
        if (!awaitsCall && (confirmedLast || session.reminderOrder == 0)) {
            owe(session, nowMs + UNHURRIED_MS);
        }
    }

    /** As a new owner: the same for a move that we may have told already, as a standby. */
    void oweStill(Session session) {
        remind(session, 0);
    }

    private void owe(Session session, long dueMs) {
        session.tellings = 0;
        remind(session, dueMs);
    }

    private void remind(Session session, long dueMs) {
        boolean oursToTell = !session.away || summons != null;
        if (oursToTell && session.endpoint() != null && session.heldNumber() < session.number()) {
            session.reminderOrder = ++lastOrder;
            reminders.add(new Reminder(dueMs, lastOrder, session));
        }
    }

    /** Confirmations may be waiting in the lane's socket, and a repeat would only draw another. */
    void onBehind(long nowMs) {
        behindMs = nowMs;
    }

    void onLeftOut(List<Long> viewers) {
        leftOut = Set.copyOf(viewers);
    }

    boolean leavesAnyoneOut() {
        return !leftOut.isEmpty();
    }

    /** Whether its assignment names a group that the switch does not give it. */
    boolean isLeftOut(Session session) {
        return leavesAnyoneOut() && leftOut.contains(session.viewer);
    }

    /** Sends a message with the present assignment on it. */
    void send(Session session, ViewerEndpoint to, ToViewer.Builder message, long nowMs) {
        send(session, to, message, true, nowMs);
    }

    private void send(Session session, ViewerEndpoint to, ToViewer.Builder message, boolean mayCall, long nowMs) {
        if (isLeftOut(session) && !to.isLossless()) {
            // As if it were lost: the viewer asks again, or is reminded, once it has been placed or parked.
            if (settles(message) || message.getAllFields().isEmpty()) {
                session.toldMs = nowMs;
                session.tellings++;
                return;
            }
        } else if (session.number() != 0) {
            message.setAssignment(session.assignment());
        }
        if (mayCall && session.away && summons != null && !message.hasRedirect()) {
            message.setRedirect(summons);
        }
        to.send(message.build());
        if (to.equals(session.endpoint())) {
            session.toldMs = nowMs;
            session.tellings += settles(message) ? TELLINGS_IN_AN_ANSWER : 1;
        }
    }

    /** Sends what is due, or one turn's worth of it. The site is then woken for the rest. */
    void tell(long nowMs) {
        for (int looks = 0; !reminders.isEmpty() && reminders.element().dueMs <= nowMs; ) {
            if (looks >= TELLINGS_PER_TURN * LOOKS_PER_TELLING) {
                wake.run();
                return;
            }
            Reminder reminder = reminders.remove();
            Session session = reminder.session;
            ViewerEndpoint to = session.endpoint();
            boolean owed = session.reminderOrder == reminder.order && isOwed(session);
            boolean due = owed && nowMs >= dueMs(session);
            if (due && to != null && (session.tellings > 0 || mayBeDark(session, nowMs)) && to.isCongested()) {
                // A viewer that is there is told in answer to its next report.
                reminders.add(new Reminder(nowMs + CONGESTED_PAUSE_MS, reminder.order, session));
                looks += LOOKS_PER_TELLING;
                continue;
            }
            if (due && session.tellings > 0 && !repeats.draw(1, nowMs)) {
                reminders.add(reminder);
                return;
            }
            looks += due ? LOOKS_PER_TELLING : 1;
            if (owed && to != null) {
                if (due) {
                    // A storm's viewers, all called at once, would drown the requests in their Hellos.
                    // A web player sends none, and any notice ends its wait, so it is called with the first.
                    boolean mayCall = to.isLossless() || session.tellings >= TELLINGS_BEFORE_SUMMONS;
                    send(session, to, ToViewer.newBuilder(), mayCall, nowMs);
                }
                reminders.add(new Reminder(dueMs(session), reminder.order, session));
            } else if (session.reminderOrder == reminder.order) {
                session.reminderOrder = 0;
            }
        }
    }

    long nextDueMs() {
        return reminders.isEmpty() ? Long.MAX_VALUE : reminders.element().dueMs;
    }

    /** Lists the members that have confirmed none of several tellings. */
    void listUntold(LongList untold) {
        for (Reminder reminder : reminders) {
            Session session = reminder.session;
            if (session.reminderOrder == reminder.order
                    && session.tellings > TELLINGS_IN_AN_ANSWER
                    && isOwed(session)
                    && session.heldNumber() < session.movedNumber
                    && untold.size() < MOST_UNTOLD) {
                untold.add(session.viewer);
            }
        }
    }

    /** For a site that another agent now speaks for. */
    void clear() {
        summons = null;
        reminders.forEach(reminder -> reminder.session.reminderOrder = 0);
        reminders.clear();
    }

    private static boolean mayBeDark(Session session, long nowMs) {
        return session.newestReportMs() < nowMs - MAYBE_DARK_MS;
    }

    private static boolean isOwed(Session session) {
        return session.heldNumber() < session.number() && (session.isMember() || session.tellings < TELLINGS_OF_AN_END);
    }

    private static boolean settles(ToViewer.Builder message) {
        return message.hasAnswer() && message.getAnswer().getOutcome() == Answer.Outcome.ADMITTED;
    }

    private long dueMs(Session session) {
        if (session.tellings == 0) {
            return 0;
        }
        if (session.away && session.tellings >= QUICK_TELLINGS_AWAY) {
            return session.toldMs + pauseMs(LONGEST_DOUBLING);
        }
        // While the lane is behind, a repeat is put off in steps, so that it goes soon after the lane has caught up.
        long latestMs = session.toldMs + pauseMs(session.tellings + DOUBLINGS_BEHIND);
        return Math.max(session.toldMs + pauseMs(session.tellings - 1), Math.min(behindMs + FIRST_REPEAT_MS, latestMs));
    }

    private static long pauseMs(int doublings) {
        return FIRST_REPEAT_MS << Math.min(doublings, LONGEST_DOUBLING);
    }
}
