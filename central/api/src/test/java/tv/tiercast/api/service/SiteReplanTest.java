package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;
import tv.tiercast.runtime.Release;

/** The site's viewers joined one by one during a cut, so it is not where a fresh plan would put it. */
class SiteReplanTest {
    private static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);
    private static final long BUDGET_KBPS = 90_000;

    private final Lineup lineup = Lineup.builtIn();
    private final Ledger ledger = new Ledger(0);
    private final Measurements measurements = new Measurements();
    private final SitePlanner planner = new SitePlanner();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aRiseLowersNobodyAndACutMovesExactlyThoseForeseen(int seed) {
        gather(new Random(seed));
        assertThat(foresee(BUDGET_KBPS).getMoved()).isZero();
        assertThat(foresee(ledger.loadKbps()).getLowered()).isZero();
        for (long kbps : List.of(BUDGET_KBPS + 2000, BUDGET_KBPS + 20_000, 10 * BUDGET_KBPS)) {
            assertThat(foresee(kbps).getLowered()).isZero();
        }
        assertThat(foresee(10 * BUDGET_KBPS).getRaised()).isPositive();
        assertThat(foresee(10 * BUDGET_KBPS).getCommittedKbps())
                .isGreaterThanOrEqualTo(foresee(BUDGET_KBPS).getNeedKbps());

        SiteImpact cut = foresee(BUDGET_KBPS * 3 / 4);
        int[] before = IntStream.range(0, ledger.size()).map(ledger::kbps).toArray();
        commit(Work.of(Budgets.of(BUDGET_KBPS * 3 / 4)));
        assertThat(cut.getCommittedKbps()).isEqualTo(ledger.loadKbps());
        assertThat(cut.getLowered() + cut.getParked())
                .isPositive()
                .isEqualTo(IntStream.range(0, before.length)
                        .filter(slot -> ledger.kbps(slot) < before[slot] && ledger.reason(slot) != Reason.CONSOLIDATION)
                        .count());
    }

    @Test
    void aPreviewIsMarkedOnlyIfTheOwnerRunsAnotherRelease() {
        SiteState.Builder site = SiteState.newBuilder();
        site.addVitalsBuilder().setRole("agent").setVersion(Release.VERSION);
        site.addVitalsBuilder().setRole("forwarder").setVersion("0.5.0");
        site.addVitalsBuilder().setRole("standby").setVersion("99.0.0");
        assertThat(Replanner.isPlannedByAnotherRelease(site.build())).isFalse();

        site.getVitalsBuilder(0).setVersion("99.0.0");
        assertThat(Replanner.isPlannedByAnotherRelease(site.build())).isTrue();
    }

    @Test
    void aSiteThatIsCutOffNeedsWhatItNeededWhenLastHeard() {
        gather(new Random(1));
        SiteImpact measured = foresee(10 * BUDGET_KBPS);
        assertThat(measured.getNeedKbps()).isGreaterThan(2 * ledger.loadKbps());
        SiteCopy.Builder copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .addAllLinks(Collections.nCopies(ledger.size(), LinkState.NONE));

        assertThat(foresee(copy, BUDGET_KBPS).getNeedKbps())
                .as("a controller that never heard it errs on the high side")
                .isBetween(measured.getNeedKbps(), measured.getNeedKbps() * 5 / 4);
        copy.addAllOldLinks(Collections.nCopies(ledger.size(), FAST));
        assertThat(foresee(copy, 10 * BUDGET_KBPS))
                .isEqualTo(measured.toBuilder().setUnmeasured(ledger.size()).build());
        copy.clearOldLinks().addAllOldLinks(Collections.nCopies(ledger.size(), LinkState.of(1000, 0)));
        assertThat(foresee(copy, BUDGET_KBPS).getNeedKbps()).isLessThan(measured.getNeedKbps() / 2);
    }

    @Test
    void aSiteThatSteersVideoNeedsNoTierThatHasNoAddress() {
        NetworkConfig.Builder network = BuiltIn.network(1).toBuilder();
        network.getChannelsBuilder(0).getTiersBuilderList().forEach(tier -> tier.setInvented(tier.getKbps() > 800));
        Lineup partly = Lineup.of(network.build());
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .setVersion(1)
                .setConfigVersion(partly.version())
                .setBudget(Budgets.of(BUDGET_KBPS).toBuilder().setRealAddressesOnly(true));
        record.addChangesBuilder()
                .setViewer(1)
                .setChannel(1)
                .setKbps(800)
                .setAddress(BuiltIn.address(1, 1))
                .setDevice("tv")
                .setPriority(Priority.STANDARD)
                .setReason(Reason.REQUESTED);
        ledger.apply(record.build());
        SiteCopy copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .addLinks(FAST)
                .build();

        assertThat(new SiteReplan(SiteSummary.getDefaultInstance(), copy, partly, partly, (site, now) -> BUDGET_KBPS, 0)
                        .impact()
                        .getNeedKbps())
                .isEqualTo(800);
    }

    @Test
    void aPreviewOfALaterTimeHasTheRulesThatWillHoldThen() {
        gather(new Random(1));
        NetworkConfig.Builder network = lineup.config().toBuilder();
        for (int channel = 381; channel <= 400; channel++) {
            network.addChannelRulesBuilder()
                    .setChannel(channel)
                    .setReserveKbps(800)
                    .setFromWallMs(5_000);
        }
        Lineup ruled = Lineup.of(network.build());
        SiteCopy copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .addAllLinks(Collections.nCopies(ledger.size(), FAST))
                .build();

        assertThat(List.of(4_999, 5_000))
                .map(atMs -> new Replanner.Later((site, now) -> BUDGET_KBPS, atMs, ""))
                .map(later -> new SiteReplan(SiteSummary.getDefaultInstance(), copy, ruled, ruled, later, 0))
                .map(replan -> replan.impact().getLowered() > 0)
                .containsExactly(false, true);
    }

    @Test
    void aReserveThatMovesNobodyStillAddsToTheUplink() {
        commit(Work.of(Budgets.of(BUDGET_KBPS)));
        NetworkConfig.Builder network = lineup.config().toBuilder().setVersion(9);
        network.addChannelRulesBuilder().setChannel(1).setReserveKbps(400);

        SiteImpact impact = onFastLinks(network, BUDGET_KBPS).impact();

        assertThat(impact.getMoved()).isZero();
        assertThat(impact.getCommittedKbps()).isEqualTo(400);
    }

    @Test
    void aPlannedCutIsACutThoughADeeperOneStandsUntilBeforeIt() {
        gather(new Random(1));
        Declaration.Builder passing = Declaration.newBuilder()
                .setSource("passing")
                .setSequence(1)
                .setKbps(BUDGET_KBPS / 4)
                .setExpiresWallMs(4_000);
        commit(Work.of(Budgets.declare(Budgets.of(BUDGET_KBPS), passing.build())));
        SiteCopy copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .setDueBudget(ledger.budget())
                .addAllLinks(Collections.nCopies(ledger.size(), FAST))
                .build();

        Replanner.Later planned = new Replanner.Later((site, now) -> BUDGET_KBPS / 3, 5_000, "");
        SiteImpact impact = new SiteReplan(SiteSummary.getDefaultInstance(), copy, lineup, lineup, planned, 0).impact();

        assertThat(impact.getLowered() + impact.getParked()).isPositive();
        assertThat(impact.getRaised()).isZero();
    }

    @Test
    void thoseWhoseLowestTierGoesAreCountedAsForcedUp() {
        gather(new Random(1));
        commit(Work.of(Budgets.of(BUDGET_KBPS / 2)));
        NetworkConfig.Builder network = lineup.config().toBuilder().setVersion(9);
        network.getChannelsBuilderList().forEach(channel -> channel.removeTiers(0));

        SiteReplan replan = onFastLinks(network, BUDGET_KBPS);
        assertThat(replan.impact().getForcedUp())
                .isPositive()
                .isEqualTo(IntStream.range(0, ledger.size())
                        .filter(slot -> ledger.kbps(slot) == 400)
                        .count());
    }

    @Test
    void aDisabledLowestTierIsSeenToParkAtAFullSite() {
        gather(new Random(1));
        long lowestTiersKbps = 400L * ledger.groups().channels().length;
        commit(Work.of(Budgets.of(lowestTiersKbps)));
        NetworkConfig.Builder network = lineup.config().toBuilder().setVersion(9);
        network.addDisabledTiersBuilder().setChannel(1).setKbps(400);

        SiteReplan replan = onFastLinks(network, lowestTiersKbps);

        assertThat(replan.impact().getParked()).isPositive();
    }

    @Test
    void aSiteThatMovesToAnotherRegionIsPlannedUnderItsRules() {
        gather(new Random(1));
        commit(Work.of(Budgets.of(ledger.loadKbps())));
        NetworkConfig.Builder network = lineup.config().toBuilder();
        network.addChannelRulesBuilder().setChannel(100).setReserveKbps(4_500).setRegion("north");
        network.addSitesBuilder()
                .setUplinkKbps(ledger.budgetKbps())
                .setTvShare(1)
                .setRegion("north");
        SiteIndex moved = new SiteIndex(network.build());
        SiteCopy copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .addAllLinks(Collections.nCopies(ledger.size(), FAST))
                .build();

        SiteReplan replan = new SiteReplan(
                SiteSummary.getDefaultInstance(),
                copy,
                moved.lineup(),
                moved.lineup(),
                new ConfigCalls.BudgetUnder(moved, moved, true),
                0);

        assertThat(replan.impact().getLowered()).isPositive();
    }

    @Test
    void theNeedIncludesThoseWhoWereRefused() {
        gather(new Random(1));
        SiteCopy.Builder copy = SiteCopy.newBuilder().setLedger(ledger.snapshot());
        IntStream.range(0, ledger.size()).forEach(slot -> copy.addLinks(FAST));
        copy.addRefusedBuilder().setViewer(999).setChannel(100).setDevice("tv").setPriority(Priority.PREMIUM);

        SiteImpact impact = foresee(copy, BUDGET_KBPS);
        assertThat(impact.getRefused()).isEqualTo(1);
        assertThat(impact.getNeedKbps()).isGreaterThan(foresee(BUDGET_KBPS).getNeedKbps());
    }

    private void gather(Random random) {
        List<Long> viewers = new ArrayList<>();
        commit(Work.of(Budgets.of(BUDGET_KBPS)));
        for (long viewer = 1; viewer <= 320; viewer++) {
            viewers.add(viewer);
            measurements.accept(
                    0,
                    Survey.newBuilder()
                            .setFull(true)
                            .addAllViewer(viewers)
                            .addAllLink(viewers.stream().map(each -> FAST).toList())
                            .build());
            commit(Work.of(List.of(SiteRequest.newBuilder()
                    .setSeq(viewer)
                    .setViewer(viewer)
                    .setChannel(1 + random.nextInt(1 + random.nextInt(60)))
                    .setDevice(lineup.deviceNames().get(random.nextInt(3)))
                    .setPriority(Priority.STANDARD)
                    .setLink(FAST)
                    .build())));
        }
    }

    private void commit(Work work) {
        ledger.apply(requireNonNull(planner.plan(ledger, lineup, measurements, work, 0))
                .build());
    }

    private SiteImpact foresee(long kbps) {
        SiteCopy.Builder copy = SiteCopy.newBuilder().setLedger(ledger.snapshot());
        IntStream.range(0, ledger.size()).forEach(slot -> copy.addLinks(FAST));
        return foresee(copy, kbps);
    }

    private SiteImpact foresee(SiteCopy.Builder copy, long kbps) {
        return new SiteReplan(SiteSummary.getDefaultInstance(), copy.build(), lineup, lineup, (site, now) -> kbps, 0)
                .impact();
    }

    private SiteReplan onFastLinks(NetworkConfig.Builder network, long budgetKbps) {
        SiteCopy copy = SiteCopy.newBuilder()
                .setLedger(ledger.snapshot())
                .addAllLinks(Collections.nCopies(ledger.size(), FAST))
                .build();
        return new SiteReplan(
                SiteSummary.getDefaultInstance(),
                copy,
                lineup,
                Lineup.of(network.build()),
                (site, now) -> budgetKbps,
                0);
    }
}
