package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.lab.summary.Waits;
import tv.tiercast.runtime.Loop;

/**
 * A lane's time. It runs each task when due and each viewer once a second, whatever the system under test does, and
 * measures how late it is. It works in short turns, and gives way to the {@link AudienceInbox}.
 */
final class Pacer {
    static final int MS_PER_SECOND = 1_000;
    static final long US_PER_SECOND = 1_000_000;

    private static final long TURN_US = 400;
    private static final long GIVING_WAY_US = 25_000;
    private static final int VIEWERS_PER_STEP = 64;

    /** A channel change that is this late goes ahead of the lane's backlog. */
    private static final long PROMPT_US = 5_000;

    /** By no more than this, so that a lane which can never catch up does not give up its reports for requests. */
    private static final long MOST_AHEAD_US = 1_000_000;

    /** It is on both agendas, and runs from the one that comes to it first. */
    private static final class Once implements Runnable {
        private @Nullable Runnable task;

        Once(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            Runnable due = task;
            task = null;
            if (due != null) {
                due.run();
            }
        }
    }

    private final Loop loop;
    private final AudienceInbox inbox;
    private final int beatMs;
    private final Agenda agenda = new Agenda();
    private final Agenda prompt = new Agenda();
    private final List<List<SimViewer>> viewersByPhase = new ArrayList<>();
    private final Runnable turn = this::turn;
    private final Waits lag = new Waits();
    private final Waits requestLag = new Waits();
    private final LongList worstLagUsBySecond = new LongArrayList();
    private Agenda running = agenda;
    private long firstMs;
    private int nextViewer;

    @SuppressWarnings("unused") // it keeps the compiler from dropping the loads
    private long prefetched;

    private long windowStartUs = Long.MAX_VALUE;
    private long windowEndUs = Long.MAX_VALUE;
    private long coldStartLagUs;
    private long stepLagUs;
    private volatile long reachedUs;
    private boolean stopped;

    /** @param beatMs viewers are enrolled only at its multiples */
    Pacer(Loop loop, AudienceInbox inbox, int beatMs) {
        this.beatMs = beatMs;
        this.loop = loop;
        this.inbox = inbox;
        for (int phase = 0; phase < MS_PER_SECOND; phase++) {
            viewersByPhase.add(new ArrayList<>());
        }
    }

    void begin() {
        firstMs = Math.floorDiv(nowUs(), 1_000);
        agenda.startAt(firstMs);
        prompt.startAt(firstMs);
        reachedUs = dueUs();
        loop.execute(turn);
    }

    void stop() {
        stopped = true;
    }

    /** See {@link AudienceInbox#nowUs}. */
    long nowUs() {
        return inbox.nowUs();
    }

    /** When the task that is now running was due. */
    long dueUs() {
        return running.presentMs() * 1_000;
    }

    /** How far it is behind its schedule. */
    long lagUs() {
        return inbox.clockUs() - dueUs();
    }

    /** The same when the present step began, which costs no look at the clock. */
    long stepLagUs() {
        return stepLagUs;
    }

    /** Any thread may ask. All that was due before this time has been done, and nothing that is due after it. */
    long reachedUs() {
        return reachedUs;
    }

    /** Whole seconds since the lane began; links are read at this second. */
    int second(long atUs) {
        return (int) ((atUs / 1_000 - firstMs) / MS_PER_SECOND);
    }

    void at(long atUs, Runnable task) {
        agenda.at(atUs, task);
    }

    /** The same for a channel change. A real viewer's waits neither for other viewers' reports nor for what they hear. */
    void promptlyAt(long atUs, Runnable task) {
        Once once = new Once(task);
        agenda.at(atUs, once);
        prompt.at(atUs, once);
    }

    /** Calls the viewer at this millisecond of each second until it is gone. Returns when that last came round. */
    long enrol(SimViewer viewer, int phaseMs) {
        viewersByPhase.get(phaseMs).add(viewer);
        long lastMs = agenda.presentMs() - 1;
        return (lastMs - Math.floorMod(lastMs - phaseMs, MS_PER_SECOND)) * 1_000;
    }

    void measureLag(long startUs, long endUs) {
        windowStartUs = startUs;
        windowEndUs = endUs;
    }

    /** A request that was due then has been held up by the lab for so long. */
    void onRequest(long dueUs, long lateUs) {
        if (windowStartUs <= dueUs && dueUs < windowEndUs) {
            requestLag.record(lateUs);
        }
    }

    Tally.Builder addLagTo(Tally.Builder tally) {
        return tally.setGeneratorLagUs(lag.encode())
                .setRequestLagUs(requestLag.encode())
                .addAllWorstLagUs(worstLagUsBySecond)
                .setColdStartLagUs(coldStartLagUs);
    }

    private void recordLag(long lagUs, int count) {
        lag.record(lagUs, count);
        int second = (int) ((dueUs() - windowStartUs) / US_PER_SECOND);
        while (worstLagUsBySecond.size() <= second) {
            worstLagUsBySecond.add(0);
        }
        worstLagUsBySecond.set(second, Math.max(lagUs, worstLagUsBySecond.getLong(second)));
    }

    private void turn() {
        long startUs = inbox.clockUs();
        long atUs = goAhead(startUs);
        while (!stopped && dueUs() <= atUs) {
            if (atUs - startUs >= TURN_US || mustGiveWay(atUs)) {
                loop.schedule(0, MICROSECONDS, turn);
                return;
            }
            stepLagUs = atUs - dueUs();
            int done = step();
            atUs = inbox.clockUs();
            if (done == 0) {
                nextViewer = 0;
                agenda.advance();
                reachedUs = dueUs();
            } else if (dueUs() < windowStartUs) {
                coldStartLagUs = Math.max(coldStartLagUs, atUs - dueUs());
            } else if (dueUs() < windowEndUs) {
                recordLag(atUs - dueUs(), done);
            }
        }
        if (!stopped) {
            loop.schedule(nextBusyMs() * 1_000 - atUs, MICROSECONDS, turn);
        }
    }

    /** Runs the prompt tasks that are late, for a turn at most, and returns the time. */
    private long goAhead(long startUs) {
        long throughUs = Math.min(startUs - PROMPT_US, dueUs() + MOST_AHEAD_US);
        long atUs = startUs;
        running = prompt;
        while (!stopped && dueUs() <= throughUs && atUs - startUs < TURN_US) {
            Runnable task = prompt.poll();
            if (task == null) {
                prompt.advance();
            } else {
                task.run();
                atUs = inbox.clockUs();
            }
        }
        running = agenda;
        return atUs;
    }

    /** A timer that is set meanwhile, for an earlier millisecond, waits for this one, and counts as late. */
    private long nextBusyMs() {
        long ms = agenda.presentMs();
        while (ms % beatMs != 0 && !agenda.hasTasksAt(ms)) {
            ms++;
        }
        return ms;
    }

    /** A late lane that went on sending while answers piled up would repeat what has been answered, and fall further behind. */
    private boolean mustGiveWay(long atUs) {
        return inbox.hasArrivalBefore(atUs - dueUs() < GIVING_WAY_US ? Long.MAX_VALUE : atUs - GIVING_WAY_US);
    }

    /** Viewers lie all over memory. Loads in tight loops wait for it together; within a report they wait in turn. */
    private void prefetch(List<SimViewer> viewers, int second, long dueUs) {
        int end = Math.min(viewers.size(), nextViewer + VIEWERS_PER_STEP);
        for (int i = nextViewer; i < end; i++) {
            prefetched += viewers.get(i).rank;
        }
        for (int i = nextViewer; i < end; i++) {
            prefetched += viewers.get(i).touchState(dueUs);
        }
        for (int i = nextViewer; i < end; i++) {
            prefetched += viewers.get(i).touchLink(second);
        }
    }

    /** Does a little of the present millisecond's work, and returns how many things that was. */
    private int step() {
        Runnable task = agenda.poll();
        if (task != null) {
            task.run();
            return 1;
        }
        List<SimViewer> viewers = viewersByPhase.get(Math.floorMod(agenda.presentMs(), MS_PER_SECOND));
        long dueUs = dueUs();
        int second = second(dueUs);
        prefetch(viewers, second, dueUs);
        int done = 0;
        for (; done < VIEWERS_PER_STEP && nextViewer < viewers.size(); done++) {
            if (viewers.get(nextViewer).onSecond(dueUs, second)) {
                nextViewer++;
            } else {
                viewers.set(nextViewer, viewers.get(viewers.size() - 1));
                viewers.remove(viewers.size() - 1);
            }
        }
        return done;
    }
}
