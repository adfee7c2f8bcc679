package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import tv.tiercast.runtime.Loop;

/**
 * A lane's sense of time. Real viewers hear a storm of moves all at once, and a lane would hear them one after another.
 * So what arrives is only dated and queued, and is handled between looks at the sockets, as of when it arrived.
 */
final class AudienceInbox {
    private static final long TURN_US = 150;
    private static final int MOST_WAITING = 50_000;
    private static final long NOW = Long.MAX_VALUE;

    private final Loop loop;
    private final LabClock clock;
    private final Deque<Arrival> waiting = new ArrayDeque<>();
    private final Runnable turn = this::turn;
    private long latestUs = Long.MIN_VALUE;
    private long cameUs;
    private boolean handling;
    private boolean turnDue;

    private record Arrival(long atUs, long cameUs, Runnable task) {}

    AudienceInbox(Loop loop, LabClock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** The lab clock, or, while an arrival is handled, when that arrived. */
    long nowUs() {
        return handling ? latestUs : clockUs();
    }

    /**
     * Runs the task with the present time, once all that arrived earlier has been handled. So the times that it gives
     * never fall, and what the lane does of its own accord never makes a waiting arrival seem later.
     */
    void inOrder(LongConsumer task) {
        if (handling) {
            task.accept(latestUs);
        } else if (waiting.isEmpty()) {
            latestUs = Math.max(latestUs, clockUs());
            task.accept(latestUs);
        } else {
            // The caller may be half way through a message, so no arrival is handled here, however many wait.
            enqueue(new Arrival(clockUs(), NOW, () -> task.accept(latestUs)));
        }
    }

    /** The lab clock, whatever is being handled. */
    long clockUs() {
        return clock.nowUs(loop);
    }

    /** Whether something that arrived before this time has yet to be handled. */
    boolean hasArrivalBefore(long atUs) {
        return !waiting.isEmpty() && waiting.element().atUs < atUs;
    }

    /** While an arrival is handled: for how long before {@link #nowUs} it had been on this machine. */
    long waitedUs() {
        return handling ? Math.max(0, latestUs - cameUs) : 0;
    }

    /** While an arrival is handled: for how long it has been on this machine by now. */
    long behindUs() {
        return handling ? clockUs() - latestUs + waitedUs() : 0;
    }

    /** Any thread may hand over what it has received. */
    void post(Runnable task, long cameUs) {
        loop.execute(() -> add(task, cameUs));
    }

    void add(Runnable task) {
        add(task, NOW);
    }

    void add(Runnable task, long cameUs) {
        add(new Arrival(clockUs(), cameUs, task));
    }

    /** For what has already waited so long on this machine. */
    void addAfter(long waitedUs, Runnable task) {
        long atUs = clockUs();
        add(new Arrival(atUs, atUs - waitedUs, task));
    }

    private void add(Arrival arrival) {
        enqueue(arrival);
        while (waiting.size() > MOST_WAITING) {
            handleOne();
        }
    }

    private void enqueue(Arrival arrival) {
        waiting.add(arrival);
        if (!turnDue) {
            turnDue = true;
            loop.execute(turn);
        }
    }

    /** For an arrival that is being handled: the rest of it comes next, after a look at the sockets if one is due. */
    void continueWith(Runnable rest) {
        waiting.addFirst(new Arrival(latestUs, cameUs, rest));
    }

    private void turn() {
        long untilUs = clockUs() + TURN_US;
        while (!waiting.isEmpty() && clockUs() < untilUs) {
            handleOne();
        }
        turnDue = !waiting.isEmpty();
        if (turnDue) {
            loop.schedule(0, MICROSECONDS, turn);
        }
    }

    private void handleOne() {
        Arrival arrival = waiting.remove();
        latestUs = Math.max(latestUs, arrival.atUs);
        cameUs = arrival.cameUs;
        handling = true;
        arrival.task.run();
        handling = false;
    }
}
