package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;

/** The test is the loop, since in the simulator no lane is ever late. */
class PacerTest implements Loop {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final AudienceInbox inbox = new AudienceInbox(this, new LabClock());
    private final Pacer pacer = new Pacer(this, inbox, 1);
    private final List<String> done = new ArrayList<>();
    private long nowUs;

    PacerTest() {
        pacer.begin();
        pacer.at(10_000, () -> note("report"));
    }

    @Test
    void aPunctualLaneKeepsTheOrderOfItsTasks() {
        pacer.promptlyAt(10_000, () -> note("change"));

        for (; nowUs < 30_000; nowUs += 1_000) {
            tasks.remove().run();
        }

        assertThat(done).containsExactly("report due at 10", "change due at 10");
    }

    @Test
    void aLateLaneSendsAChangeOnceAheadOfItsBacklogAndUnderItsOwnDueTime() {
        pacer.promptlyAt(20_000, () -> note("change"));
        nowUs = 1_000;
        inbox.add(() -> done.add("arrival"));

        runAt(300_000);

        assertThat(done).containsExactly("change due at 20", "arrival", "report due at 10");
    }

    @Test
    void noChangeGoesMoreThanASecondAhead() {
        pacer.promptlyAt(1_500_000, () -> note("change"));

        runAt(2_000_000);

        assertThat(done).containsExactly("report due at 10", "change due at 1500");
    }

    private void runAt(long atUs) {
        nowUs = atUs;
        for (int turn = 0; turn < 10; turn++) {
            tasks.remove().run();
        }
    }

    private void note(String what) {
        done.add(what + " due at " + pacer.dueUs() / 1_000);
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
