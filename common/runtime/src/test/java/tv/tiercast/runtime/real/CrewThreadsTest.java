package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Crew.Job;

class CrewThreadsTest {
    private final CrewThreads crew = new CrewThreads(2, () -> {});

    @AfterEach
    void stop() {
        crew.stop();
    }

    @Test
    void firstPartsRunSideBySide() {
        Phaser all = new Phaser(3);
        Job meeting = new Job(all::arriveAndAwaitAdvance, () -> {});

        crew.run(List.of(meeting, meeting, meeting));

        assertThat(all.getPhase()).isOne();
    }

    @Test
    void eachSecondPartFollowsItsFirstOnTheCallersThreadAndInOrder() {
        Thread caller = Thread.currentThread();
        int[] results = new int[1_000];
        List<Integer> seen = new ArrayList<>();

        crew.run(IntStream.range(0, results.length)
                .mapToObj(i -> new Job(() -> results[i] += i, () -> {
                    assertThat(Thread.currentThread()).isSameAs(caller);
                    seen.add(results[i]);
                }))
                .toList());

        assertThat(seen).isEqualTo(IntStream.range(0, results.length).boxed().toList());
    }

    @Test
    void theCallerDoesItAllIfNoThreadHelps() {
        List<String> done = new ArrayList<>();
        Job job = new Job(() -> done.add("aside"), () -> done.add("then"));
        crew.stop();

        crew.run(List.of(job, job));

        assertThat(done).containsExactly("aside", "then", "aside", "then");
    }

    @Test
    void whatAFirstPartThrowsReachesTheCaller() {
        Job failing = new Job(() -> Integer.parseInt("x"), () -> {});

        assertThatThrownBy(() -> crew.run(List.of(failing, failing))).isInstanceOf(NumberFormatException.class);
    }
}
