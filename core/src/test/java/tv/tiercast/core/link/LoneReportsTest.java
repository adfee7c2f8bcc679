package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** A viewer reports in pairs, so it neither fills a window nor counts as one that reports seldom. */
class LoneReportsTest {
    private static final int[] LADDER = {800, 2_500, 4_500};

    private final LinkFilter filter = new LinkFilter();
    private final LinkSurvey survey = new LinkSurvey();
    private long nowS = 1_000;

    @Test
    void theyKeepItsClaimForAMinuteAndNoLonger() {
        assertThat(lapsedSeconds(55, second -> second % 8 < 2)).isZero();
        lapsedSeconds(5, second -> second % 8 < 2);
        assertThat(lapsedSeconds(30, second -> second % 8 < 2)).isEqualTo(30);
    }

    @Test
    void theyDoNotBringBackOneThatHasLapsed() {
        lapsedSeconds(16, second -> false);
        assertThat(lapsedSeconds(16, second -> second % 8 < 2)).isEqualTo(16);
    }

    private int lapsedSeconds(int seconds, LongPredicate reportsAt) {
        int lapsed = 0;
        for (long endS = nowS + seconds; nowS < endS; nowS++) {
            if (reportsAt.test(nowS)) {
                filter.report(1_000 * nowS, 1_000 * nowS, LinkFilter.ABSENT, 2_400, 0, 0);
            }
            survey.countPeriod(1_000);
            survey.begin(1_000 * nowS, 0);
            lapsed += survey.survey(filter, 1, LADDER, 2_500) == LinkState.LAPSED ? 1 : 0;
        }
        return lapsed;
    }
}
