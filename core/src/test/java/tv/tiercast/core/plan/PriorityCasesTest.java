package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** One story for each rule of "Priority". Most viewers are TVs; on channel 3 their goal needs 9,000 kbit/s. */
class PriorityCasesTest {
    private static final Lineup LINEUP = Lineup.builtIn();

    @Test
    void aRecoveryRaisesAViewerWhoseRideTheNextOfferEnds() {
        TestSite site = new TestSite(Lineup.of(BuiltIn.network(400)), 100_000);
        site.submit(List.of(
                site.request(1, 22, "tablet", Priority.STANDARD, LinkState.of(4500, 0)),
                site.request(2, 22, "tv", Priority.BASIC, TestSite.FAST),
                site.request(3, 22, "phone", Priority.BASIC, LinkState.of(2500, 0))));
        site.cut(850);
        site.run(30_000);
        assertThat(site.kbps(3)).isEqualTo(800);

        site.budget(100_000);
        for (int i = 0; i < 40 && site.kbps(2) == 800; i++) {
            site.run(500);
        }

        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(4500, 4500, 1500);
    }

    @Test
    void silentViewersDoNotCrowdOutAHigherPriority() {
        TestSite site = new TestSite(LINEUP, 1_000_000);
        site.tune(1, 3, "tv", CRITICAL);
        int[] ceilings = {800, 1500, 2500};
        for (int i = 0; i < ceilings.length; i++) {
            site.join(2 + i, 3, BASIC, ceilings[i]);
            site.report(2 + i, LinkState.NONE);
        }
        site.run(1_000);

        site.join(5, 3, BASIC, 400);
        site.run(60_000);

        assertThat(List.of(site.kbps(1), site.kbps(5))).containsExactly(9000, 400);
    }

    @Test
    void aGoalThatCannotFitBlocksNobody() {
        TestSite site = new TestSite(withLadderOf400And4500(), 3000);
        site.tune(1, 1, "tv", CRITICAL);
        site.tune(2, 2, "tv", BASIC);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(400, 2500);

        assertThat(site.join(3, 4, PREMIUM, 400).getRefusalsList()).isEmpty();
    }

    @Test
    void aChannelThatCannotFitBlocksNobody() {
        NetworkConfig.Builder network = withLadderOf400And4500().config().toBuilder();
        network.getChannelsBuilder(0).removeTiers(0);
        TestSite site = new TestSite(Lineup.of(network.build()), 5000);
        site.tune(1, 1, "tv", PREMIUM);
        site.budget(3000);
        assertThat(site.tune(2, 1, "tv", PREMIUM).getRefusalsList()).hasSize(1);

        site.tune(3, 2, "tv", BASIC);

        assertThat(List.of(site.kbps(1), site.kbps(3))).containsExactly(0, 2500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoweredViewerKeepsItsClaimWhileBrieflySilent(boolean takeover) {
        TestSite site = loweredAndSilent();
        if (takeover) {
            site.takeOver(true);
        }

        assertThat(site.tune(3, 4, "tv", BASIC).getRefusals(0).getReason()).isEqualTo(Reason.PRIORITY);
        site.report(1, TestSite.FAST);
        site.run(5_500);
        assertThat(site.kbps(1)).isEqualTo(800);
    }

    @Test
    void aLongSilenceEndsTheClaim() {
        TestSite site = loweredAndSilent();
        site.run(20_000);

        assertThat(site.tune(3, 4, "tv", BASIC).getRefusalsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roomIsKeptForTenSecondsAfterARefusal(boolean takeover) {
        TestSite site = new TestSite(LINEUP, 800);
        site.join(1, 1, BASIC, 400);
        site.join(2, 2, BASIC, 400);
        assertThat(site.tune(4, 4, "tv", PREMIUM).getRefusalsList()).hasSize(1);
        site.leave(1);
        site.run(4_000);
        if (takeover) {
            site.takeOver(true);
        }
        site.run(5_000);
        assertThat(site.tune(5, 5, "tv", BASIC).getRefusals(0).getReason()).isEqualTo(Reason.PRIORITY);

        site.run(2_000);
        assertThat(site.tune(5, 5, "tv", BASIC).getRefusalsList()).isEmpty();
    }

    @Test
    void keptRoomDelaysNoResumption() {
        TestSite site = new TestSite(LINEUP, 1600);
        for (int viewer = 1; viewer <= 4; viewer++) {
            site.join(viewer, viewer, viewer <= 2 ? STANDARD : BASIC, 400);
        }
        site.budget(800);
        assertThat(site.tune(5, 5, "tv", PREMIUM).getRefusalsList()).hasSize(1);
        site.leave(1);
        site.run(1);
        assertThat(List.of(site.kbps(3), site.kbps(4))).containsExactlyInAnyOrder(0, 400);
    }

    @Test
    void takeoversDoNotPutOffARaise() {
        TestSite site = new TestSite(LINEUP, 5000);
        site.tune(1, 1, "tv", STANDARD);
        site.budget(1000);
        site.budget(5000);
        for (int round = 0; round < 5; round++) {
            site.run(2_000);
            site.takeOver(false);
        }

        assertThat(site.kbps(1)).isEqualTo(4500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFlappingUplinksHoldOutlastsATakeover(boolean newAgent) {
        TestSite site = new TestSite(LINEUP, 5000);
        site.tune(1, 1, "tv", PREMIUM);
        site.budget(1000);
        site.budget(5000);
        site.run(10_000);
        site.budget(1000);
        site.budget(5000);
        site.run(15_000);

        site.takeOver(newAgent);
        site.run(14_000);
        assertThat(site.kbps(1)).isEqualTo(800);
        site.run(6_000);
        assertThat(site.kbps(1)).isEqualTo(4500);
    }

    @Test
    void aParkedViewerThatIsGivenAHigherPriorityResumes() {
        TestSite site = new TestSite(LINEUP, 800);
        long key = site.join(1, 1, BASIC, 400).getChanges(0).getRequestKey();
        site.join(2, 2, STANDARD, 400);
        site.budget(400);

        SiteRequest again = site.request(1, 1, "tv", CRITICAL, LinkState.NONE).toBuilder()
                .setRequestKey(key)
                .build();
        assertThat(site.commit(Work.of(List.of(again))).getRefusalsList()).isEmpty();
        site.run(1);

        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(400, 0);
    }

    @Test
    void aViewerThatIsOnlyNumberedAgainIsNotGuessedFor() {
        TestSite site = new TestSite(Lineup.builtIn(), 100_000);
        SiteRequest join = site.request(1, 1, "tv", Priority.BASIC, LinkState.of(400, 0));
        site.submit(List.of(join));

        SiteRecord again = site.submit(List.of(join.toBuilder()
                .setSeq(join.getSeq() + 1)
                .setLink(LinkState.NONE)
                .build()));

        assertThat(again.getChangesList())
                .singleElement()
                .extracting(Change::getKbps)
                .isEqualTo(400);
    }

    /** Premium viewer 1 was lowered to 400, and has missed 6 s of reports when the room for 800 comes free. */
    private static TestSite loweredAndSilent() {
        TestSite site = new TestSite(LINEUP, 1000);
        site.tune(1, 1, "tv", PREMIUM);
        site.join(2, 2, CRITICAL, 400);
        assertThat(site.kbps(1)).isEqualTo(400);
        site.report(1, LinkState.NONE);
        site.run(6_000);
        site.leave(2);
        return site;
    }

    private static Lineup withLadderOf400And4500() {
        NetworkConfig.Builder network = BuiltIn.network(4).toBuilder();
        for (int tier : new int[] {6, 5, 3, 2, 1}) {
            network.getChannelsBuilder(0).removeTiers(tier);
        }
        return Lineup.of(network.build());
    }
}
