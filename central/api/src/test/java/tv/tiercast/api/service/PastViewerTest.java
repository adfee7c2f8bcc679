package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.PastEvent.Kind;
import tv.tiercast.history.row.TimelineStep;

class PastViewerTest {
    @Test
    void aViewerIsAtTheSiteWhereItHasASession() {
        List<PastEvent> story = List.of(
                event(1, Kind.JOINED).build(),
                event(2, Kind.JOINED).setSite(1).build(),
                event(3, Kind.LEFT).setSite(1).build(),
                event(4, Kind.REFUSED).setSite(2).build(),
                event(5, Kind.LEFT).build());
        assertThat(List.of(1, 2, 3, 4, 5))
                .map(atMs -> PastViewerCalls.likeliestSite(story, atMs))
                .containsExactly(0, 1, 0, 0, 2);
    }

    @Test
    void itsSitesBudgetIsThatOfTheMomentAndNotAMean() {
        List<PastEvent> cut = List.of(
                event(10, Kind.BUDGET).setFromKbps(9_000_000).setKbps(40_000).build(),
                event(20, Kind.BUDGET).setFromKbps(40_000).setKbps(9_000_000).build());
        TimelineStep minute = TimelineStep.newBuilder()
                .setBudgetKbps(5_858_000)
                .setLowestBudgetKbps(40_000)
                .setNeedKbps(566_000)
                .build();
        List<PastBudget> budgets = Stream.of(5, 15, 25)
                .map(atMs -> PastBudget.at(atMs, cut, minute).orElseThrow())
                .toList();
        assertThat(budgets).map(PastBudget::kbps).containsExactly(9_000_000L, 40_000L, 9_000_000L);
        assertThat(budgets).map(budget -> budget.hasEndedCut(minute)).containsExactly(false, false, true);
    }

    @Test
    void aForwarderThatWasDownIsTheReasonOnlyWhileViewersWereDark() {
        List<PastEvent> outage = List.of(
                event(10, Kind.ALARM).setDetail("forwarder_down").build(),
                event(20, Kind.ALARM_ENDED).setDetail("forwarder_down").build());
        TimelineStep dark = TimelineStep.newBuilder().setDark(3).build();

        assertThat(List.of(5, 15, 25))
                .map(atMs -> PastExplanations.blackout(atMs, outage, dark).contains("no picture"))
                .containsExactly(false, true, false);
        assertThat(PastExplanations.blackout(15, outage, TimelineStep.getDefaultInstance()))
                .isEmpty();
    }

    private static PastEvent.Builder event(long atMs, Kind kind) {
        return PastEvent.newBuilder().setAtMs(atMs).setKind(kind);
    }
}
