package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.LineLimit;

/** A phone (2) is at its goal on 1,000 kbit/s. A survey draws it to 5,000, where the TV (1) on its line is about to go. */
class MatesRideTest {
    private static final int[] LADDER = {400, 1_000, 5_000};

    private final TestSite site = new TestSite(lineup(), 100_000);

    MatesRideTest() {
        site.join(1, 1, CRITICAL, 1_000);
        site.tune(2, 1, "phone", PREMIUM);
        site.lines.add(
                LineLimit.newBuilder().setKbps(5_500).addViewer(1).addViewer(2).build());
        site.report(2, LinkState.sharingGroup(TestSite.FAST, 5_000));
    }

    @Test
    void itFollowsItsMate() {
        site.report(1, TestSite.FAST);
        site.run(500);

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(5_000, 5_000);
    }

    @Test
    void itWantsNoMoreOnceItsMateLeaves() {
        site.leave(1);

        assertThat(site.kbps(2)).isEqualTo(1_000);
    }

    @Test
    void norIfTheSurveyMissedThat() {
        long surveyedVersion = site.ledger.version();
        site.settle(Work.of(List.of(site.leaving(1))));
        site.takeSurveyAsOf(surveyedVersion);
        site.commit(Work.NONE);

        assertThat(site.kbps(2)).isEqualTo(1_000);
    }

    private static Lineup lineup() {
        NetworkConfig.Builder network = SmallLineups.lineup(4, LADDER).config().toBuilder();
        network.getChannelsBuilder(0)
                .getTiersBuilderList()
                .forEach(tier -> tier.putScores("phone", tier.getKbps() < 1_000 ? 3 : 4.5));
        return Lineup.of(network.build());
    }
}
