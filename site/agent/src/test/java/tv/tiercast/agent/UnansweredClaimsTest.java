package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Thousands of agents claim their sites together at a start, when the controllers are at their slowest. */
class UnansweredClaimsTest extends SiteThatPlans {
    @Test
    void theyBackOffAndStillEndInAGrant() {
        controllers.withholding = true;
        rig.agent.restart();
        rig.run(5_000);
        int before = controllers.attaches;

        rig.run(10_000);
        assertThat(controllers.attaches - before).isBetween(5, 15);

        controllers.withholding = false;
        rig.await("the opening", 2_000, () -> controllers.ledger.owner().getEpoch() == 2);
    }
}
