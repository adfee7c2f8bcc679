package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;

/** The test is the loop, since in the simulator no time passes while a task runs. */
class AudienceInboxTest implements Loop {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final AudienceInbox inbox = new AudienceInbox(this, new LabClock());
    private final List<String> written = new ArrayList<>();
    private long nowUs;

    @Test
    void neitherSlowHandlingNorTheLanesOwnWorkMakesAnArrivalLater() {
        for (String name : List.of("a", "b", "c")) {
            nowUs += 10;
            inbox.add(() -> {
                nowUs += 20_000;
                write(name);
            });
        }
        tasks.remove().run();
        assertThat(written).as("it yields after a slow arrival").containsExactly("a at 10");

        assertThat(inbox.nowUs()).isEqualTo(20_030);
        write("own request");
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        write("idle");

        assertThat(written).containsExactly("a at 10", "b at 20", "c at 30", "own request at 20030", "idle at 60030");
    }

    @Test
    void theLanesLatenessIncludesTheWaitsInTheKernelAndInTheInbox() {
        nowUs = 1_000;
        inbox.add(() -> written.add("behind by " + inbox.behindUs()), 700);
        nowUs = 5_000;

        tasks.remove().run();

        assertThat(written).containsExactly("behind by 4300");
        assertThat(inbox.behindUs()).isZero();
    }

    @Test
    void aFullInboxHandlesNothingInTheMiddleOfTheLanesOwnWork() {
        for (int i = 0; i < 50_000; i++) {
            inbox.add(() -> written.add("arrival"));
        }
        write("own request");

        assertThat(written).isEmpty();
    }

    private void write(String name) {
        inbox.inOrder(atUs -> written.add(name + " at " + atUs));
    }

    @Override
    public long nowNanos() {
        return nowUs * 1_000;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
