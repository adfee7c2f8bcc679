package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;

class SiteSweepTest implements Loop {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<String> done = new ArrayList<>();
    private long nowNanos;
    private boolean cut;
    private final SiteSweep sweep = new SiteSweep(
            this, List.of(chore("idle", 0), chore("survey", 1), chore("another", 1), chore("flush", 0)), () -> cut);

    @Test
    void theLaneReadsItsSocketsAfterEachLongChore() {
        sweep.onTick();
        assertThat(done).containsExactly("idle", "survey");

        sweep.onTick();
        timers.remove().run();
        timers.remove().run();

        assertThat(done).containsExactly("idle", "survey", "another", "flush");
        assertThat(timers).isEmpty();
    }

    @Test
    void itStandsAsideForACutAndGoesOnWhereItWas() {
        sweep.onTick();
        cut = true;
        timers.remove().run();
        sweep.onTick();
        assertThat(done).containsExactly("idle", "survey");

        cut = false;
        sweep.onTick();

        assertThat(done).containsExactly("idle", "survey", "another");
    }

    @Test
    void aCutThatTakesLongDoesNotStopTheChores() {
        cut = true;
        sweep.onTick();
        nowNanos += MILLISECONDS.toNanos(30);

        sweep.onTick();

        assertThat(done).containsExactly("idle", "survey", "another", "flush");
    }

    private Runnable chore(String name, long ms) {
        return () -> {
            done.add(name);
            nowNanos += MILLISECONDS.toNanos(ms);
        };
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        throw new AssertionError("a task would run before the sockets are read");
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
