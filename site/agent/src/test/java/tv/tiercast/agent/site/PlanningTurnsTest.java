package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.agent.HandLoop;

class PlanningTurnsTest extends HandLoop {
    private final int[] wanted = new int[4];
    /** The site of each record, with a bar wherever the lane reads its sockets. */
    private final StringBuilder done = new StringBuilder();

    private final PlanningTurns turns = new PlanningTurns(this, this::plan, () -> {});
    private long recordNanos = 400_000;

    @Test
    void theLaneReadsItsSocketsAfterEachMillisecond() {
        want(1, 8);

        assertThat(finish()).isEqualTo("111|111|11|");
    }

    @Test
    void aRecordThatTakesLongerStillHasItsTurn() {
        recordNanos = 30_000_000;
        want(1, 2);
        want(2, 1);

        assertThat(finish()).isEqualTo("1|1|2|");
    }

    @Test
    void aBusySiteKeepsNoOtherWaitingForMoreThanATurn() {
        want(1, 12);
        want(2, 1);
        want(3, 6);

        assertThat(finish()).isEqualTo("111|111|233|111|333|111|3|");
    }

    private void want(int site, int records) {
        wanted[site] = records;
        plan(site);
    }

    private void plan(int site) {
        for (; wanted[site] > 0 && turns.take(site); wanted[site]--) {
            done.append(site);
            nowNanos += recordNanos;
        }
    }

    private String finish() {
        while (!timers.isEmpty()) {
            done.append('|');
            timers.remove().run();
        }
        return done.toString();
    }
}
