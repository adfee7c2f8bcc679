package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;
import tv.tiercast.testing.OpenBug;

class HandshakeQueueTest {
    /** With the one that overdraws it. */
    private static final int BURST = HandshakeQueue.PER_CORE_AND_SECOND + 1;

    private final HandLoop loop = new HandLoop();
    private final HandshakeQueue queue = new HandshakeQueue(1, loop);
    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();
    private final Semaphore busy = new Semaphore(0);

    @Test
    void aHandshakeIsFinishedBeforeTheNextBegins() throws InterruptedException {
        Executor first = queue.placeFor(new EmbeddedChannel(), "a");
        first.execute(busy::acquireUninterruptibly);
        call("a", "second's hello");
        call("a", "third's hello");
        first.execute(() -> done.add("first's certificate"));
        busy.release();

        assertThat(take(3)).containsExactly("first's certificate", "second's hello", "third's hello");
    }

    @Test
    void aHerdIsLetInAtASteadyPaceAndItsWaitDoesNotCount() throws InterruptedException {
        List<HandshakeQueue.Place> herd = new ArrayList<>();
        for (int caller = 0; caller < 1_000; caller++) {
            herd.add(call("a", "hello"));
        }
        for (int second = 0; second < 10; second++) {
            loop.pass(1_000);
        }
        int letIn = BURST + 10 * HandshakeQueue.PER_CORE_AND_SECOND;
        take(letIn);
        loop.pass(5);

        assertThat(herd.subList(BURST, BURST + herd.size() - letIn))
                .as("the oldest of those that had to wait")
                .allMatch(place -> place.takenMs() == 0);
        assertThat(herd).filteredOn(place -> place.takenMs() > 0).hasSize(letIn);
    }

    @Test
    void oneHostsHerdDelaysAnothersCallerByOneTurn() throws InterruptedException {
        for (int caller = 0; caller < 1_000; caller++) {
            call("a", "of the herd");
        }
        take(BURST);
        call("b", "other");
        loop.pass(100);

        assertThat(take(2)).containsExactly("of the herd", "other");
    }

    @Test
    void aFloodFromACallersOwnHostKeepsItOut() throws InterruptedException {
        for (int caller = 0; caller < BURST; caller++) {
            call("a", "early");
        }
        HandshakeQueue.Place genuine = call("a", "genuine");
        for (int step = 0; step < 500; step++) {
            IntStream.range(0, 3).forEach(unused -> call("a", "flood"));
            loop.pass(10);
        }
        take(BURST + 5 * HandshakeQueue.PER_CORE_AND_SECOND);
        loop.pass(1);

        OpenBug.breaks(
                "Hellos that never finish use up the listener's pace.",
                () -> assertThat(genuine.takenMs()).isPositive());
    }

    @Test
    void noTurnIsSpentOnACallerThatHasGone() throws InterruptedException {
        for (int caller = 0; caller < BURST; caller++) {
            call("a", "early");
        }
        take(BURST);
        call("a", "patient");
        for (int caller = 0; caller < 1_000; caller++) {
            EmbeddedChannel gone = new EmbeddedChannel();
            queue.placeFor(gone, "a").execute(() -> done.add("gone"));
            gone.finishAndReleaseAll();
        }
        loop.pass(20);

        assertThat(done.take()).isEqualTo("patient");
    }

    private HandshakeQueue.Place call(String host, String hello) {
        HandshakeQueue.Place place = queue.placeFor(new EmbeddedChannel(), host);
        place.execute(() -> done.add(hello));
        return place;
    }

    private List<String> take(int count) throws InterruptedException {
        List<String> taken = new ArrayList<>();
        while (taken.size() < count) {
            taken.add(done.take());
        }
        return taken;
    }

    /** Runs tasks at once, and timers whenever time passes. */
    private static final class HandLoop implements Loop {
        private final List<Runnable> timers = new ArrayList<>();
        volatile long nowMs;

        @SuppressWarnings("NonAtomicVolatileUpdate") // only the test's thread writes it
        void pass(long ms) {
            nowMs += ms;
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }

        @Override
        public long nowNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMs);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Timer schedule(long delay, TimeUnit unit, Runnable task) {
            timers.add(task);
            return () -> {};
        }

        @Override
        public Timer every(long period, TimeUnit unit, Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
