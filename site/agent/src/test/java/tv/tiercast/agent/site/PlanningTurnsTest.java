package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.agent.HandLoop;

class PlanningTurnsTest extends HandLoop {
    private final int[] wanted = new int[4];
    /** The site of each record, with a bar wherever the lane reads its sockets. */
    private final StringBuilder done = new StringBuilder();

    private final CutsFirst cuts = new CutsFirst(this);
    private final PlanningTurns turns = new PlanningTurns(this, cuts, this::advance, () -> {});
    private long recordNanos = 400_000;

    /** For the reports and the survey that come before a site's plan. */
    private long choresNanos;

    @Test
    void theLaneReadsItsSocketsAfterEachMillisecond() {
        want(1, 8);

        assertThat(finish()).isEqualTo("111|111|11|");
    }

    @Test
    void socketsThatTakeLongerLeaveThePlanningItsShareUpToThirtyMilliseconds() {
        want(1, 100);
        for (long socketsNanos : new long[] {1_000_000, 50_000_000, 0}) {
            nowNanos += socketsNanos;
            done.append('|');
            timers.remove().run();
        }
        assertThat(done).hasToString("111|" + "1".repeat(8) + "|" + "1".repeat(75) + "|111");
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

    @Test
    void aSiteWhoseChoresUseUpTheSliceKeepsItsPlace() {
        want(1, 4);
        want(2, 1);
        want(3, 1);
        recordNanos = 0;
        choresNanos = 600_000;

        assertThat(finish()).isEqualTo("111|1|2|3|");
    }

    @Test
    void aSiteThatHasWaitedLongPlansOneRecordAtItsNextChanceUnlessACutIsUnderWay() {
        want(1, 4);
        want(2, 2);
        want(3, 1);
        nowNanos += 500_000_000;

        plan(2);
        cuts.note(1, true);
        plan(3);

        assertThat(done).hasToString("1112");
    }

    @Test
    void aWarningEndsTheSliceAndPlanningGoesOnAfterALookAtTheSockets() {
        want(1, 1);
        cuts.onWarned();
        want(2, 2);
        assertThat(done).hasToString("1");

        assertThat(finish()).endsWith("|22|");
        assertThat(isHurried()).isFalse();
    }

    @Test
    void aStormThatGetsFurtherHoldsPlanningForThreePatiencesAtMost() {
        cuts.note(0, true);
        want(1, 1);
        for (int site = 1; site <= 3; site++) {
            assertThat(cuts.holdsLane()).isTrue();
            cuts.note(site, true);
            cuts.note(site, false);
            timers.remove().run();
        }

        assertThat(cuts.holdsLane()).isFalse();
        assertThat(finish()).contains("1");
    }

    @Test
    void nothingIsPlannedUntilTheLastCutIsAnswered() {
        cuts.note(1, true);
        cuts.note(2, true);
        cuts.note(1, false);
        want(1, 2);
        assertThat(done).isEmpty();

        cuts.note(2, false);

        assertThat(finish()).isEqualTo("|11|");
    }

    @Test
    void aCutThatIsNotAnsweredHoldsThePlanningUpOnlyForAWhile() {
        cuts.note(2, true);
        want(1, 4);
        timers.remove().run();
        cuts.note(3, true);

        assertThat(finish()).isEqualTo("|111|1|");
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    private void want(int site, int records) {
        wanted[site] = records;
        plan(site);
    }

    private void advance(int site) {
        nowNanos += choresNanos;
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
