package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the controllers hear of a link that comes and goes. */
class FlappingLinkTest {
    private static final long FULL_KBPS = 100_000;

    private final AgentRig rig = new AgentRig();

    FlappingLinkTest() {
        rig.watching(1, 5);
        assertThat(heardAfter(FULL_KBPS, 3_000)).isEqualTo(FULL_KBPS);
    }

    @Test
    void parkedViewersWaitUntilTheLinkHasStayedUp() {
        rig.controllers.declare(0);
        assertThat(heardAfter(0, 100)).isZero();
        assertThat(heardAfter(FULL_KBPS, 100)).as("the first rise").isEqualTo(FULL_KBPS);
        for (int flap = 0; flap < 30; flap++) {
            assertThat(heardAfter(0, 100)).isZero();
            assertThat(heardAfter(FULL_KBPS, 100)).isZero();
        }
        assertThat(heardAfter(FULL_KBPS, 1_950)).isEqualTo(FULL_KBPS);

        heardAfter(FULL_KBPS, 500);
        assertThat(heardAfter(0, 100)).isZero();
        assertThat(heardAfter(FULL_KBPS, 100)).as("once it has been steady").isEqualTo(FULL_KBPS);
    }

    @Test
    void aDipThatTheSiteHasNotFittedEndsAtOnce() {
        rig.controllers.echoLagMs = 600; // so that no cut is early
        rig.run(600);
        rig.world.network().setRoundTrip(rig.agent, rig.cluster, Duration.ofMillis(120));
        for (int flap = 0; flap < 5; flap++) {
            assertThat(heardAfter(0, 100)).isZero();
            assertThat(heardAfter(FULL_KBPS, 100)).isEqualTo(FULL_KBPS);
            rig.run(60);
        }
    }

    private long heardAfter(long readingKbps, long ms) {
        rig.setCapacity(readingKbps);
        rig.run(ms);
        return rig.controllers.linkKbps();
    }
}
