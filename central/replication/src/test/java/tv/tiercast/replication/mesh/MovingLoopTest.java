package tv.tiercast.replication.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.real.RealPlatform;

class MovingLoopTest {
    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final Loop shared = platform.newLoop("shared");
    private final Loop home = platform.newLoop("home");
    private final Crowding crowding = new Crowding(shared.nowNanos());
    private final MovingLoop loop = new MovingLoop(shared, home, crowding);

    @AfterEach
    void close() {
        platform.close();
    }

    @Test
    void tasksGivenAfterAMoveWaitForThoseGivenBefore() throws Exception {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        List<String> ran = new ArrayList<>();
        shared.execute(gate::join);
        loop.execute(() -> ran.add("first on " + thread()));
        crowdFor(SECONDS.toNanos(60));
        loop.execute(() -> ran.add("second on " + thread()));
        CompletableFuture.runAsync(() -> {}, home).get(30, SECONDS);
        assertThat(ran).isEmpty();

        gate.complete(null);
        CompletableFuture.runAsync(() -> {}, loop).get(30, SECONDS);
        assertThat(ran).containsExactly("first on shared", "second on home");
    }

    @Test
    void tasksKeepTheirOrderWhileTheLoopMovesToAndFro() throws Exception {
        List<Integer> ran = new ArrayList<>();
        for (int i = 0; i < 100_000; i++) {
            int number = i;
            if (i % 50 == 0) {
                crowdFor(i % 100 == 0 ? SECONDS.toNanos(1) : -SECONDS.toNanos(1));
            }
            loop.execute(() -> ran.add(number));
        }
        CompletableFuture.runAsync(() -> {}, loop).get(30, SECONDS);
        assertThat(ran).isEqualTo(IntStream.range(0, 100_000).boxed().toList());
    }

    @Test
    void aTimerThatIsCancelledAfterItFellDueDoesNotRun() throws Exception {
        CountDownLatch later = new CountDownLatch(3);
        List<String> ran = new ArrayList<>();
        loop.execute(() -> {
            Loop.Timer timer = loop.schedule(0, MILLISECONDS, () -> ran.add("cancelled"));
            CompletableFuture<Void> due = new CompletableFuture<>();
            crowdFor(SECONDS.toNanos(60));
            Loop.Timer other = loop.schedule(0, MILLISECONDS, () -> ran.add("cancelled too"));
            home.schedule(1, MILLISECONDS, () -> due.complete(null));
            due.join();
            timer.cancel();
            other.cancel();
            loop.every(1, MILLISECONDS, later::countDown);
        });
        assertThat(later.await(30, SECONDS)).isTrue();
        assertThat(ran).isEmpty();
    }

    @Test
    void aThreadIsCrowdedByWorkThatPilesUpAndNotByWorkWithPauses() {
        long ms = MILLISECONDS.toNanos(1);
        Crowding thread = new Crowding(0);
        for (long at = 0; at < 1000 * ms; at += 5 * ms) {
            thread.onTask(at, at + 2 * ms);
            assertThat(thread.isCrowded(at + 2 * ms)).isFalse();
        }
        thread.onTask(1000 * ms, 1002 * ms);
        thread.onTask(1002 * ms, 1004 * ms);
        assertThat(thread.isCrowded(1004 * ms)).isTrue();
        assertThat(thread.isCrowded(1500 * ms)).isFalse();
    }

    /** A long task that ends that far from now. */
    private void crowdFor(long nanos) {
        long endNanos = shared.nowNanos() + nanos;
        crowding.onTask(endNanos - SECONDS.toNanos(100), endNanos);
    }

    private static String thread() {
        return Thread.currentThread().getName().split("-", -1)[0];
    }
}
