package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkFilter.ABSENT;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Reason;

/** The filter alone. DampingTest has it with the planner. */
class LinkFilterTest {
    private static final int[] LADDER = {400, 800, 1500, 2500, 4500, 9000};

    private final LinkFilter filter = new LinkFilter();
    private final LinkSurvey survey = new LinkSurvey();

    @Test
    void theNewestReportWins() {
        assertThat(filter.report(2000, 2000, 3000, ABSENT, 0, 0)).isTrue();
        assertThat(filter.report(1000, 2100, 500, ABSENT, 0, 0)).as("late").isFalse();
        assertThat(filter.report(2000, 2200, 500, ABSENT, 0, 0)).as("repeated").isFalse();
        assertThat(filter.report(9000, 2300, 500, ABSENT, 0, 0))
                .as("from the future")
                .isFalse();
        assertThat(filter.report(2400, 2400, ABSENT, ABSENT, 0, 0))
                .as("with no rate")
                .isFalse();

        assertThat(LinkState.ceilingKbps(survey.forRequest(filter, 1, LADDER, 0, 2500)))
                .isEqualTo(2500);
        assertThat(filter.report(2600, 9000, 500, ABSENT, 0, 0)).as("stale").isFalse();
    }

    @Test
    void silenceLeavesNoMeasurement() {
        filter.report(1000, 1000, 3000, ABSENT, 0, 0);

        assertThat(LinkState.isFresh(state(filter, 1500, 1000 + LinkFilter.WINDOW_MS)))
                .isTrue();
        assertThat(survey.oldestMeasurementMs()).isEqualTo(1000);
        assertThat(state(filter, 1500, 1001 + LinkFilter.WINDOW_MS)).isEqualTo(LinkState.NONE);
        assertThat(state(filter, 1500, 1000 + 65_536)).isEqualTo(LinkState.NONE);
    }

    @Test
    void aTierThatANewCatalogLacksIsNotTakenAwayForTheLink() {
        filter.report(1000, 1000, 1700, ABSENT, 0, 0);
        filter.report(2000, 2000, 1700, ABSENT, 0, 0);

        assertThat(LinkState.ceilingKbps(state(filter, 1000, 2000))).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void aLowestTierThatTheLinkCannotCarryIsUnproven() {
        for (long nowMs = 1000; nowMs <= 4000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 97, ABSENT, 0, 0);
        }

        assertThat(LinkState.has(state(filter, 400, 4000), LinkState.UNPROVEN)).isTrue();
    }

    @Test
    void aLoneReportIsMarkedThin() {
        filter.report(1000, 1000, 9000, ABSENT, 0, 0);
        assertThat(LinkState.has(state(filter, 400, 1000), LinkState.THIN)).isTrue();
        assertThat(LinkState.describe(state(filter, 400, 1000))).doesNotContain("trial", "lossy");

        filter.report(2000, 2000, 9000, ABSENT, 0, 0);
        assertThat(LinkState.has(state(filter, 400, 2000), LinkState.THIN)).isFalse();
    }

    /** The {@code fresh} promise: two viewers that differ only in old measurements are treated alike. */
    @Test
    void oldMeasurementsLeaveNoTrace() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 2000; trial++) {
            LinkFilter one = new LinkFilter();
            LinkFilter other = new LinkFilter();
            int gapMs = random.nextInt(100, 3000);
            int tierKbps = LADDER[random.nextInt(LADDER.length)];
            long endMs = 30_000L + random.nextInt(8000);
            for (long nowMs = 0; nowMs <= endMs; nowMs += gapMs) {
                long seed = random.nextLong();
                reportAtRandom(one, seed, tierKbps, nowMs);
                reportAtRandom(other, endMs - nowMs > LinkFilter.WINDOW_MS ? ~seed : seed, tierKbps, nowMs);
            }

            assertThat(state(one, tierKbps, endMs)).isEqualTo(state(other, tierKbps, endMs));
        }
    }

    @Test
    void aTierKeptThroughAnOutageIsMarkedUnproven() {
        for (long nowMs = 1000; nowMs <= 5000; nowMs += 1000) {
            filter.report(nowMs, nowMs, nowMs == 1000 ? 9000 : 0, ABSENT, 0, 0);
            int state = state(filter, 4500, nowMs);

            assertThat(LinkState.ceilingKbps(state)).isEqualTo(4500);
            assertThat(LinkState.has(state, LinkState.UNPROVEN)).isEqualTo(nowMs == 5000);
        }
    }

    /** The planner may have a newer ladder, in which this rate is no longer the lowest, and so needs a report. */
    @Test
    void aLowestTierThatNoReportSupportsIsMarkedUnproven() {
        for (long nowMs = 1000; nowMs <= 4000; nowMs += 1000) {
            filter.report(nowMs, nowMs, nowMs % 2000 == 0 ? 300 : 0, ABSENT, 0, 0);
        }

        assertThat(LinkState.has(state(filter, 400, 4000), LinkState.UNPROVEN)).isTrue();
    }

    @Test
    void aChattyViewersWindowStillSpansSeconds() {
        filter.moved(0, 4500, Reason.REQUESTED, 0);
        for (long nowMs = 0; nowMs <= 10_000; nowMs += 100) {
            filter.report(nowMs, nowMs, nowMs < 9000 ? 8000 : 2000, ABSENT, 0, 0);
        }

        assertThat(LinkState.ceilingKbps(state(filter, 4500, 10_000))).isEqualTo(4500);
    }

    @Test
    void aViewerThatReportsEveryFourSecondsIsFollowed() {
        for (long nowMs = 0; nowMs <= 16_000; nowMs += 4000) {
            filter.report(nowMs, nowMs, 2000, ABSENT, 0, 0);
        }

        assertThat(LinkState.ceilingKbps(state(filter, 4500, 16_500))).isEqualTo(1500);
        assertThat(LinkState.ceilingKbps(state(filter, 800, 16_500))).isEqualTo(1500);
    }

    @Test
    void oneInflatedReportIsGoodForOneStepUp() {
        for (long nowMs = 0; nowMs <= 16_000; nowMs += 4000) {
            filter.report(nowMs, nowMs, nowMs < 16_000 ? 600 : 500_000, ABSENT, 0, 0);
        }
        assertThat(LinkState.ceilingKbps(state(filter, 400, 16_100))).isEqualTo(800);

        filter.moved(400, 800, Reason.OWN_LINK, 16_200);
        assertThat(LinkState.ceilingKbps(state(filter, 800, 19_000))).isEqualTo(800);
    }

    @Test
    void oneInflatedReportDoesNotPlaceAChannelChange() {
        for (long nowMs = 1000; nowMs <= 4000; nowMs += 1000) {
            filter.report(nowMs, nowMs, nowMs == 3000 ? 500_000 : 1000, ABSENT, 0, 0);
        }

        assertThat(LinkState.ceilingKbps(survey.forRequest(filter, 1, LADDER, 800, 4100)))
                .isBetween(800, 1499);
    }

    @Test
    void aTierThatTheLinkDoesNotCarryIsNotTakenToAnotherChannel() {
        LinkFilter paced = new LinkFilter();
        paced.moved(0, 2500, Reason.REQUESTED, 0);
        for (long nowMs = 1000; nowMs <= 4000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 900, ABSENT, 0, 0);
            paced.report(nowMs, nowMs, ABSENT, 900, 600_000, 0);
        }

        assertThat(LinkState.ceilingKbps(survey.forRequest(filter, 1, LADDER, 2500, 4100)))
                .isEqualTo(800);
        assertThat(LinkState.ceilingKbps(survey.forRequest(paced, 1, LADDER, 2500, 4100)))
                .isEqualTo(800);
    }

    @Test
    void aWindowThatASlowPathCutsShortStillLowers() {
        for (long nowMs = 1000; nowMs <= 5000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 2000, ABSENT, 0, 0);
        }

        assertThat(LinkState.ceilingKbps(state(filter, 4500, 7000)))
                .as("two reports, since the viewer has fallen silent")
                .isEqualTo(4500);
        survey.begin(7000, 1400);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 4500)))
                .isEqualTo(1500);
        assertThat(survey.oldestMeasurementMs()).isEqualTo(4000);
    }

    @Test
    void aStateThatIsDatedAheadEndsNoHoldDownEarly() {
        filter.moved(4500, 800, Reason.OWN_LINK, 0);
        for (long nowMs = 1000; nowMs <= 11_000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 10_000, ABSENT, 0, 0);
        }

        survey.begin(11_000 + 1400, 1400);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isEqualTo(800);
        assertThat(LinkState.ceilingKbps(survey.forRequest(filter, 1, true, LADDER, 800, 11_000, 1400)))
                .isEqualTo(800);

        survey.begin(12_000 + 1400, 1400);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isEqualTo(4500);
    }

    @Test
    void oneLostReportBehindASlowPathCostsNoRaise() {
        for (long nowMs = 1000; nowMs <= 5000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 10_000, ABSENT, 0, 0);
        }

        assertThat(LinkState.ceilingKbps(state(filter, 800, 6900))).isEqualTo(4500);
        survey.begin(6900 + 1150, 1150);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isEqualTo(4500);
        assertThat(survey.oldestMeasurementMs()).isEqualTo(5000);
    }

    @Test
    void norDoesItIfTheNewestReportHasWaitedForAStalledAgent() {
        for (long nowMs = 1000; nowMs <= 3000; nowMs += 1000) {
            filter.report(nowMs, nowMs, 10_000, ABSENT, 0, 0);
        }
        filter.report(5000, 5830, 10_000, ABSENT, 0, 0);

        survey.begin(5830 + 1400, 1400);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isEqualTo(4500);
    }

    @Test
    void aSlowPathLendsNoTrustToAFirstReportOrASlowViewers() {
        filter.report(1000, 1000, 10_000, ABSENT, 0, 0);
        survey.begin(1000 + 1150, 1150);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isLessThan(1500);

        for (long nowMs = 3000; nowMs <= 9000; nowMs += 2000) {
            filter.report(nowMs, nowMs, 10_000, ABSENT, 0, 0);
        }
        survey.begin(10_000 + 1150, 1150);
        assertThat(LinkState.ceilingKbps(survey.survey(filter, 1, LADDER, 800))).isEqualTo(1500);
    }

    @Test
    void aSlowViewersOneStepIsNotItsGoalAndDoesNotLapse() {
        int state = LinkState.NONE;
        for (long nowMs = 0; nowMs <= 60_000; nowMs += 500) {
            if (nowMs % 4000 == 0) {
                filter.report(nowMs, nowMs, 3000, ABSENT, 0, 0);
            }
            survey.countPeriod(500);
            state = state(filter, 400, nowMs);
        }

        assertThat(LinkState.ceilingKbps(state)).isEqualTo(800);
        assertThat(LinkState.showsGoal(state)).isFalse();
        assertThat(LinkState.showsGoal(state(filter, 1500, 60_500))).isTrue();
    }

    private void reportAtRandom(LinkFilter viewer, long seed, int tierKbps, long nowMs) {
        SplittableRandom random = new SplittableRandom(seed);
        int capacityKbps = random.nextInt(4) == 0 ? ABSENT : random.nextInt(12_000);
        viewer.report(nowMs, nowMs, capacityKbps, random.nextInt(tierKbps + 1), random.nextInt(2) * 30_000, 0);
        state(viewer, tierKbps, nowMs);
    }

    private int state(LinkFilter viewer, int tierKbps, long nowMs) {
        survey.begin(nowMs);
        return survey.survey(viewer, 1, LADDER, tierKbps);
    }
}
