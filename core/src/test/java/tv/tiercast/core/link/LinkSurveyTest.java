package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkFilter.ABSENT;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.Reason;

/** Eight viewers report each at its own moment. From the twentieth second, one of them, or their feed, loses 2% for 20 s. */
class LinkSurveyTest {
    private static final int[] LADDER = {600, 6000};
    private static final long LOSS_FROM_MS = 20_000;

    private final UpstreamLoss upstream = new UpstreamLoss();
    private final LinkSurvey survey = new LinkSurvey(upstream);
    private final List<LinkFilter> viewers =
            Stream.generate(LinkFilter::new).limit(8).toList();

    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 1200", "1000, 1600", "1000, 2400", "1000, 3200", "2000, 0", "3000, 0", "4000, 0"})
    void sharedLossIsBlamedOnNobodyHoweverLateOrSparseTheReports(long everyMs, long lateMs) {
        assertThat(firstBlameMs(8, everyMs, lateMs, nowMs -> true)).isNegative();
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 1600", "1000, 2600", "1000, 3000", "2000, 0", "3000, 0", "4000, 0"})
    void aViewersOwnLossStillCounts(long everyMs, long lateMs) {
        assertThat(firstBlameMs(1, everyMs, lateMs, nowMs -> true) - LOSS_FROM_MS)
                .isBetween(0L, 6_500L);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 1000, 3000})
    void aPauseBetweenTwoSurveysDoesNotMakeSharedLossAnyonesOwn(long pauseMs) {
        assertThat(firstBlameMs(8, 1000, 0, nowMs -> nowMs < 30_000 || nowMs >= 30_000 + pauseMs))
                .isNegative();
    }

    /** When a state first had loss in it; -1 if none had. */
    private long firstBlameMs(int lossy, long everyMs, long lateMs, LongPredicate surveys) {
        viewers.forEach(viewer -> viewer.moved(0, 6000, Reason.REQUESTED, 0));
        for (long nowMs = 5_000; nowMs < 55_000; nowMs += 25) {
            long measuredMs = nowMs - lateMs;
            if (nowMs % 100 == 0) {
                upstream.onMeasured(Figures.of(1, 6000, lossy == viewers.size() ? lossPpm(nowMs) : 0), nowMs);
            }
            for (int i = 0; i < viewers.size(); i++) {
                if (measuredMs % everyMs == i * everyMs / viewers.size()) {
                    int lossPpm = i < lossy ? lossPpm(measuredMs) : 0;
                    viewers.get(i).report(measuredMs, nowMs, 50_000, ABSENT, lossPpm, 0);
                }
            }
            if (nowMs % 500 == 0 && surveys.test(nowMs) && blamesAnyone(nowMs)) {
                return nowMs;
            }
        }
        return -1;
    }

    private static int lossPpm(long atMs) {
        return atMs >= LOSS_FROM_MS && atMs < 2 * LOSS_FROM_MS ? 20_000 : 0;
    }

    private boolean blamesAnyone(long nowMs) {
        survey.begin(nowMs);
        return viewers.stream()
                .mapToInt(viewer -> survey.survey(viewer, 1, LADDER, 6000))
                .anyMatch(state -> LinkState.isFresh(state) && LinkState.lossLevel(state) > 0);
    }
}
