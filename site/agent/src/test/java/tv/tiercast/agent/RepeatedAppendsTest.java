package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import com.google.common.collect.Iterables;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.chain.SiteAppend;

/** The controllers go on speaking, but their echoes show that they have stopped reading. A record is unanswered. */
class RepeatedAppendsTest extends SiteThatPlans {
    @BeforeEach
    void leaveARecordUnanswered() {
        controllers.settlesRequests = false;
        controllers.echoedMs = controllers.siteNowMs();
        rig.run(1_000);
        controllers.appends.clear();
        viewer.ask(6);
        rig.run(10_000);
    }

    @Test
    void aSmallOneIsRepeatedAboutOnceASecond() {
        controllers.appends.clear();
        rig.run(10_000);

        assertThat(controllers.appends).hasSizeBetween(6, 13);
    }

    @Test
    void leadersThatChangeAgainAndAgainGetAtMostOneCopyEach() {
        controllers.appends.clear();
        for (int i = 0; i < 10; i++) {
            controllers.term++;
            rig.run(200);
        }

        assertThat(controllers.appends).hasSizeBetween(1, 10);
    }

    @Test
    void aLargeOneGetsNoCopyBehindAnUnreadOneHoweverOftenTheLeaderChanges() {
        growTailPastADatagram();

        for (int i = 0; i < 10; i++) {
            controllers.term++;
            rig.run(200);
        }
        assertThat(controllers.appends).isEmpty();

        controllers.echoedMs = controllers.siteNowMs();
        rig.run(5_000);
        assertThat(controllers.appends).as("once that has been read").hasSize(1);
    }

    @Test
    void aRecordThatWasReadAndLostIsStored() {
        controllers.settlesRequests = true;
        controllers.echoedMs = 0;

        assertThat(viewer.outcome(1_200).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aLargeOpeningIsRepeatedNoFasterThanAShrunkenLinkCarriesIt() {
        controllers.settlesRequests = true;
        controllers.echoedMs = 0;
        rig.run(2_000);
        rig.gatherQuietCrowd(6_000);
        controllers.settlesRequests = false;
        rig.forwarder.restart();
        rig.await("the grant", 2_000, () -> controllers.owner().getEpoch() == 2);
        controllers.appends.clear();

        for (int ms = 50; ms <= 1_000; ms += 50) {
            rig.run(50);
            assertThat(controllers.appends.stream()
                            .skip(1)
                            .mapToLong(SiteAppend::getSerializedSize)
                            .sum())
                    .as("bytes repeated in %d ms at 10 Mbit/s", ms)
                    .isLessThanOrEqualTo(1_250L * ms);
        }
        assertThat(controllers.appends).hasSizeGreaterThan(1);
    }

    private void growTailPastADatagram() {
        controllers.echoedMs = 0;
        rig.run(1_000);
        LongStream.range(100, 140).forEach(id -> rig.player(id).ask(5));
        rig.await(
                "a large append",
                20_000,
                () -> Iterables.getLast(controllers.appends).getSerializedSize() > 1_200);
        controllers.echoedMs = controllers.siteNowMs() - 100;
        rig.run(2_000);
        controllers.appends.clear();
    }
}
