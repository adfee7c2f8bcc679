package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteSweepTest extends HandLoop {

    private final List<String> done = new ArrayList<>();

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
}
