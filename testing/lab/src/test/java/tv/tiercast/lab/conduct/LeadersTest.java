package tv.tiercast.lab.conduct;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.LeaderChange;

class LeadersTest {
    private final List<LeaderChange> changes = new ArrayList<>();
    private final Leaders leaders = new Leaders(3, 2, 5, changes::add);

    @Test
    void aDeposedLeaderThatStillClaimsTheShardIsOutvoted() {
        for (int controller = 0; controller < 3; controller++) {
            leaders.observe(controller, new int[] {0, 1}, 0);
        }
        leaders.observe(1, new int[] {2, 1}, 10);
        assertThat(changes).isEmpty();
        leaders.observe(2, new int[] {2, 1}, 20);
        leaders.observe(0, new int[] {0, 1}, 30);

        assertThat(leaders.ofSite(4)).isEqualTo(2);
        assertThat(changes).singleElement().satisfies(change -> {
            assertThat(change.getSitesList()).containsExactly(0, 2, 4);
            assertThat(change.getFrom()).isEqualTo("controller-0");
        });
    }
}
