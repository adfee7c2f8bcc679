package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.plan.SmallLineups.lineup;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;

/** A viewer asks for the channel that it has, as a player does when it is restarted. */
class RepeatedChannelTest {
    private static final int[] STEEP = {400, 4000};

    /** Viewer 2's step never fits, and sets a price that viewer 1's would not fetch. */
    @Test
    void itKeepsATierThatANewcomerWouldNotBeGiven() {
        TestSite site = new TestSite(lineup(4, new int[] {400, 1000, 9000}, new int[] {400, 3000}), 2_500);
        site.join(1, 1, CRITICAL, 1000);
        site.tune(2, 2, "tv", CRITICAL);
        site.run(20_000);
        assertThat(site.kbps(1)).isEqualTo(1000);

        assertThat(site.join(1, 1, CRITICAL, 1000).getChangesList())
                .extracting(Change::getKbps)
                .containsExactly(1000);
    }

    @Test
    void aRequestThatCrossesAMoveDownDoesNotUndoIt() {
        TestSite falling = new TestSite(SmallLineups.lineup(4, new int[] {1_000, 5_000}), 100_000);
        falling.join(1, 1, STANDARD, 5_000);
        falling.report(1, LinkState.of(1_000, 0));
        falling.takeSurveyAsOf(falling.ledger.version());
        falling.commit(Work.NONE);

        falling.settle(Work.of(List.of(falling.request(1, 1, "tv", STANDARD, LinkState.of(5_000, 0)))));

        assertThat(falling.kbps(1)).isEqualTo(1_000);
    }

    @Test
    void itKeepsATierThatEndsInTheLastPercentsOfARestlessSite() {
        TestSite site = new TestSite(lineup(4, STEEP, STEEP, STEEP), 4_900);
        site.tune(1, 1, "tv", CRITICAL);
        site.tune(2, 2, "tv", BASIC);
        for (int second = 0; second < 12; second++) {
            site.tune(3, 3, "tv", BASIC);
            site.run(1_000);
        }
        assertThat(site.kbps(1)).isEqualTo(4000);

        site.tune(1, 1, "tv", CRITICAL);

        assertThat(site.kbps(1)).isEqualTo(4000);
    }

    /** The request left the site before the lowering got there, so its ceiling is the tier that the link has failed at. */
    @Test
    void itIsNotGivenBackATierThatNoReportShowsRoomFor() {
        TestSite site = new TestSite(lineup(4, STEEP), 100_000);
        site.tune(1, 1, "tv", BASIC);
        site.report(1, LinkState.of(400, 0));
        site.run(500);

        site.settle(Work.of(List.of(site.request(1, 1, "tv", BASIC, LinkState.of(4000, 0, LinkState.UNPROVEN)))));

        assertThat(site.kbps(1)).isEqualTo(400);
    }

    /** The phone has been left alone in the TV's group, which a review would close. */
    @Test
    void itMayAskInTheRecordOfAReview() {
        TestSite site = new TestSite(Lineup.builtIn(), 100_000);
        site.tune(1, 1, "tv", BASIC);
        site.tune(2, 1, "phone", BASIC);
        site.leave(1);
        site.nowMs += 5_000;

        site.tune(2, 1, "phone", BASIC);
        site.run(20_000);

        assertThat(site.ledger.loadKbps()).isEqualTo(site.needKbps());
    }

    @Test
    void aParkedViewerIsRefusedAndNotAdmittedToTheSlate() {
        TestSite site = new TestSite(lineup(4, STEEP), 100_000);
        site.tune(1, 1, "tv", BASIC);
        site.budget(300);

        assertThat(site.tune(1, 1, "tv", BASIC).getRefusalsList()).hasSize(1);
    }
}
