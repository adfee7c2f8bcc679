package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.DeclarationAnswered.Outcome;
import tv.tiercast.checker.history.RunEvent;

/** A site is cut while its forwarder's disk is full. It then restarts, cut off, from what that disk holds. */
class FullForwarderDiskTest {
    private static final String SCENARIO = """
            duration_s: 45
            sites: {count: 2, viewers: 300, spread: 0}
            agents_per_site: 1
            zaps_per_hour: %d
            events:
              - {at_s: 2, do: degrade, node: forwarder-of-site-0, disk_full: true, for_s: 31}
              - {at_s: 25, do: budget, sites: 0, to_share_of_need: 0.3}
              - {at_s: 28, do: cut_off, for_s: 12}
              - {at_s: 31, do: kill, node: agent-of-site-0, for_s: 3}
              - {at_s: 31, do: kill, node: forwarder-of-site-0, for_s: 3}
            """;

    @Test
    void theCutIsSavedInTheSpaceThatWasReserved() {
        assertThat(answersAt(0)).containsExactly(Outcome.IN_FORCE);
    }

    @Test
    void onceThatSpaceIsUsedUpTheCutIsOnlyPending() {
        assertThat(answersAt(3_000)).containsExactly(Outcome.PENDING);
    }

    private List<Outcome> answersAt(int zapsPerHour) {
        return SimulatedRun.of(1, SCENARIO.formatted(zapsPerHour)).history().runEvents().stream()
                .filter(RunEvent::hasDeclarationAnswered)
                .map(event -> event.getDeclarationAnswered().getOutcome())
                .toList();
    }
}
