package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;

/** Raises that fit as they are offered, and take a higher priority's room only through the fit that follows. */
class TakenRoomTest {
    private static final Lineup LINEUP = Lineup.builtIn();

    /** To pay for viewer 3's raise, the fit would move the phone up into the basic group, which then could not be closed. */
    @Test
    void aRaiseIsTakenBackIfItsFitPinsALowerPrioritysGroup() {
        TestSite site = new TestSite(LINEUP, 10_800);
        site.join(1, 1, CRITICAL, 2500);
        site.submit(List.of(site.request(2, 2, "phone", STANDARD, LinkState.of(1500, 0))));
        site.join(3, 3, STANDARD, 400);
        site.join(4, 2, BASIC, 4500);
        site.tune(5, 4, "tv", BASIC);
        fallSilentWanting(site, 1, 4500);
        site.report(2, TestSite.FAST);
        site.report(3, LinkState.of(1500, 0));

        site.run(6_000);

        SiteState state = site.state();
        assertThat(site.kbps(1)).isEqualTo(2500);
        assertThat(state.with(state.find(1).at(4500)).stayKbps(3)).isLessThanOrEqualTo(10_800);
    }

    /** The critical viewer's step fits only if the group of 2,500 on channel 2 closes. */
    @Test
    void nobodyMovesUpIntoAnOpenGroupThatAHigherPrioritysClaimWouldClose() {
        TestSite site = new TestSite(LINEUP, 4900);
        site.join(1, 1, CRITICAL, 1500);
        site.join(2, 2, STANDARD, 2500);
        site.join(3, 2, STANDARD, 400);
        site.tune(5, 4, "tv", BASIC);
        fallSilentWanting(site, 1, 2500);
        site.report(3, LinkState.of(2500, 0));

        site.run(6_000);

        assertThat(site.kbps(2)).isEqualTo(2500);
        assertThat(site.kbps(3)).isLessThan(2500);
        site.run(20_000);
        assertThat(site.kbps(3)).as("once the claim has lapsed").isEqualTo(2500);
    }

    @Test
    void aBarredMoveHoldsUpNoneThatCostsTheClaimNothing() {
        TestSite site = new TestSite(LINEUP, 5300);
        site.join(1, 1, CRITICAL, 1500);
        site.join(2, 2, STANDARD, 2500);
        site.join(3, 2, STANDARD, 400);
        site.join(4, 1, STANDARD, 400);
        site.tune(5, 4, "tv", BASIC);
        fallSilentWanting(site, 1, 2500);
        site.report(3, LinkState.of(2500, 0));
        site.report(4, LinkState.of(1500, 0));

        site.run(6_000);

        assertThat(site.kbps(3)).isLessThan(2500);
        assertThat(site.kbps(4)).isEqualTo(1500);
    }

    /** Alone, the phone's move into the dearer group would be taken back, so it must come in the request's own record. */
    @Test
    void aRequestIsSettledThoughItsRoomComesFromAMoveThatAClaimBars() {
        TestSite site = new TestSite(LINEUP, 6000);
        site.join(1, 1, CRITICAL, 1500);
        site.submit(List.of(site.request(3, 2, "phone", STANDARD, LinkState.of(1500, 0))));
        site.join(2, 2, PREMIUM, 2500);
        site.tune(5, 4, "tv", BASIC);
        fallSilentWanting(site, 1, 4500);
        site.report(3, TestSite.FAST);

        site.join(6, 2, STANDARD, 400);

        assertThat(site.kbps(6)).isEqualTo(400);
        assertThat(site.kbps(3)).isEqualTo(2500);
    }

    private static void fallSilentWanting(TestSite site, long viewer, int kbps) {
        site.report(viewer, LinkState.of(kbps, 0));
        site.takeSurvey();
        site.commit(Work.NONE);
        site.report(viewer, LinkState.NONE);
    }

    /** The phone is left alone on a tier above its goal, and the premium viewer's step fits only once it is regrouped. */
    @Test
    void aNewcomerIsNotRaisedIntoRoomThatRegroupingFreesForAHigherPriority() {
        TestSite site = new TestSite(LINEUP, 4800);
        site.join(1, 1, PREMIUM, 1500);
        site.join(2, 2, PREMIUM, 2500);
        site.tune(3, 2, "phone", PREMIUM);
        site.report(1, LinkState.of(2500, 0));
        site.leave(2);

        site.join(4, 4, BASIC, 1500);

        assertThat(site.kbps(4)).isLessThanOrEqualTo(800);
        site.run(6_000);
        assertThat(site.kbps(1)).isEqualTo(2500);
    }

    /** Regrouping channel 6 would free more, but a silent premium viewer could then use that. */
    @Test
    void aRankWhoseOfferIsRejectedStillGetsTheRoomThatNeedsNoRegrouping() {
        TestSite site = new TestSite(LINEUP, 20_538);
        site.submit(List.of(site.request(4, 6, "tablet", STANDARD, LinkState.of(2500, 0))));
        site.submit(List.of(site.request(11, 6, "phone", PREMIUM, LinkState.of(2500, 0))));
        site.tune(5, 6, "tv", CRITICAL);
        site.tune(3, 3, "tv", PREMIUM);
        site.tune(8, 4, "phone", CRITICAL);
        site.submit(List.of(site.request(7, 1, "phone", BASIC, LinkState.of(400, 0))));
        site.join(10, 1, BASIC, 400);
        site.tune(9, 5, "tv", CRITICAL);
        assertThat(site.kbps(3)).isEqualTo(4500);

        List.of(4, 11, 7, 10).forEach(viewer -> site.report(viewer, TestSite.FAST));
        site.report(3, LinkState.NONE);
        site.report(8, LinkState.of(1500, 0));
        site.run(6_000);

        assertThat(site.kbps(7)).isGreaterThan(400);
    }

    /** The same, but a basic viewer is entitled to the phone's group, which so is no waste until that viewer is lowered. */
    @Test
    void norIsItAdmittedIntoThatRoomByLoweringItsEqual() {
        TestSite site = new TestSite(LINEUP, 4300);
        site.join(1, 1, PREMIUM, 1500);
        site.join(2, 2, PREMIUM, 2500);
        site.tune(3, 2, "phone", PREMIUM);
        site.join(5, 2, BASIC, 2500);
        site.report(1, LinkState.of(2500, 0));
        site.leave(2);
        assertThat(List.of(site.kbps(1), site.kbps(3), site.kbps(5))).containsExactly(1500, 2500, 2500);

        site.join(4, 4, BASIC, 400);
        site.run(30_000);

        assertThat(site.kbps(1)).isEqualTo(2500);
    }
}
