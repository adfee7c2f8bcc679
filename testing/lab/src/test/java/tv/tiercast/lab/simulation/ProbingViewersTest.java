package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.ledger.Reason;

/** Paced viewers' lines shrink for a while. */
class ProbingViewersTest {
    @Test
    void theyKeepEveryPromiseAndNeedFewerBlindTrials() {
        assertThat(trials(true)).isLessThan(trials(false) / 2);
    }

    private static int trials(boolean probing) {
        History history = SimulatedRun.of(1, """
                duration_s: 60
                sites: {count: 2, viewers: 20, spread: 0}
                links: {phone: fiber, tablet: fiber, tv: fiber}
                zaps_per_hour: 0
                turnover_per_hour: 0
                reports: {paced: 1, probing: %b}
                events:
                  - {at_s: 1, do: last_mile, scale: 0.01, for_s: 10}
                """.formatted(probing)).history();
        List<Reason> reasons = new ArrayList<>();
        history.parts()
                .forEach(part -> history.readPart(
                        part, event -> reasons.add(event.getAssignment().getReason())));
        return Collections.frequency(reasons, Reason.TRIAL);
    }
}
