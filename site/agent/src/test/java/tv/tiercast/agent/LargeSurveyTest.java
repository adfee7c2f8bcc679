package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A site of many thousands is surveyed in parts. */
class LargeSurveyTest {
    private final AgentRig rig = new AgentRig();

    @Test
    void theFirstViewerAndTheLastFollowTheirLinksAndNeitherRisesUnmeasured() {
        Player first = rig.watching(1, 6);
        rig.gatherQuietCrowd(9_000);
        Player last = rig.watching(2, 7);

        for (Player viewer : List.of(first, last)) {
            int wideKbps = viewer.assignment.getKbps();
            viewer.bandwidthKbps = wideKbps / 3;
            rig.await("the move down", 6_000, () -> viewer.assignment.getKbps() < viewer.bandwidthKbps);
            viewer.reporting = false;
            viewer.bandwidthKbps = 50_000;
            rig.run(30_000);
            assertThat(viewer.assignment.getKbps()).isLessThan(wideKbps / 3);

            viewer.reporting = true;
            rig.await("the raise", 30_000, () -> viewer.assignment.getKbps() == wideKbps);
        }
    }
}
