package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.viewer.Answer;

/** Ten requests are unanswered, and came 3 ms apart. */
class LongTailTest extends SiteThatPlans {
    @Test
    void controllersThatAreOnlyLateGetFewRepeats() {
        controllers.commitMs = 4_000;
        List<Player> askers = askTenTimes();
        for (int i = 0; i < 5; i++) {
            rig.run(1_000);
            controllers.term++;
        }

        assertThat(askers).allMatch(asker -> asker.settled.getOutcome() == Answer.Outcome.ADMITTED);
        List<SiteAppend> withSteps = controllers.appends.stream()
                .filter(append -> append.getStepsCount() > 0)
                .toList();
        assertThat(withSteps).allMatch(append -> append.getSerializedSize() < 1_200, "fits a datagram");
        assertThat(withSteps.size()
                        - Set.copyOf(Lists.transform(withSteps, SiteAppend::getStepsList))
                                .size())
                .as("repeats in 4 s, under five leaders")
                .isLessThanOrEqualTo(20);
        assertThat(controllers.appends).hasSizeLessThan(40);
    }

    @Test
    void thoseThatALeaderHasLostGoToTheNextAtOnce() {
        controllers.settlesRequests = false;
        List<Player> askers = askTenTimes();
        rig.run(2_000);
        controllers.settlesRequests = true;
        controllers.term++;
        controllers.announce();
        rig.run(40);

        assertThat(askers).allMatch(asker -> !asker.session.busy());
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 2"})
    void theyGatherBehindABusyLeaderButNotBehindSlowDisks(boolean busy, int appends) {
        controllers.commitMs = 400;
        controllers.announcedCommitMs = 400;
        controllers.busy = busy;
        List.of(6, 7, 8).forEach(viewer::tune);

        List<Player> askers = askTenTimes();
        rig.run(1_000);

        assertThat(askers).allMatch(asker -> !asker.session.busy());
        // Any datagram may have earlier steps too.
        assertThat(controllers.appends.stream()
                        .filter(append -> append.getStepsCount() > 0)
                        .map(append -> append.getSteps(append.getStepsCount() - 1))
                        .distinct())
                .hasSize(appends);
    }

    @Test
    void aLargeOneGetsNoCopyBeforeItsLinkHasBeenRead() {
        controllers.settlesRequests = false;
        controllers.echoedMs = controllers.siteNowMs() - 100;
        controllers.appends.clear();

        rig.agent.pause();
        LongStream.range(100, 160).forEach(id -> rig.player(id).ask(5));
        rig.run(20);
        rig.agent.resume();
        rig.run(500);

        assertThat(controllers.appends.stream()
                        .filter(append -> append.getSerializedSize() > 1_200)
                        .flatMap(append -> Steps.parsed(append.getStepsList()).stream())
                        .map(Steps::versionOf))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    private List<Player> askTenTimes() {
        controllers.appends.clear();
        List<Player> askers = LongStream.range(10, 20).mapToObj(rig::player).toList();
        for (Player asker : askers) {
            asker.reporting = false;
            asker.ask(5);
            rig.run(3);
        }
        return askers;
    }
}
