package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All three controllers have been silent, and a follower is the first to speak again. An owner repeats on each new route. */
class CommonSilenceTest extends SiteThatPlans {
    @BeforeEach
    void letAFollowerEndTheSilence() {
        rig.run(2_000);
        controllers.mute.addAll(List.of(0, 1, 2));
        rig.run(400);
        controllers.appends.clear();
        controllers.mute.remove(1);
        controllers.announce();
        rig.run(20);
    }

    @Test
    void theSiteKeepsItsRouteIfTheLeaderSpeaksSoonAfter() {
        controllers.mute.clear();
        controllers.announce();
        rig.run(300);

        assertThat(controllers.appends).isEmpty();
    }

    @Test
    void itTakesAnotherIfTheLeaderStaysSilent() {
        rig.run(250);

        assertThat(controllers.appends).isNotEmpty();
    }
}
