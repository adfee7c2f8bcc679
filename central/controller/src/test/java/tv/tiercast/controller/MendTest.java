package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.testing.KnownBug;

/** What the leader answers a site whose table is behind the ledger. No viewer is measured unless a test says so. */
class MendTest {
    private static final long CUT_KBPS = 5_000;
    private static final long LOWEST_TIERS_KBPS = 4_000;

    private final TestCluster cluster = new TestCluster();
    private TestAgent agent = cluster.audience(0, 20);
    private final Ledger table;
    private long sequence;

    MendTest() {
        agent.measures = false;
        cluster.run(600);
        table = new Ledger(agent.ledger);
        agent.installs = false;
    }

    @Test
    void aCutThatTheAgentHasNotEvenReceivedMovesNobodyOnceItHasEnded() {
        Mend.Builder question = witnessed();
        cutAndRestore();

        SiteRecord answer = answerTo(question);

        assertThat(ratesOf(agent.ledger)).isEqualTo(ratesOf(table));
        assertThat(answer.getMendsFrom()).isEqualTo(table.version() + 1);
        assertThat(answer.getInstalledVersion()).isEqualTo(table.version());
        assertThat(agent.ledger.holds().saved().getUplink().getLateKbps())
                .as("no hold")
                .isEqualTo(TestCluster.BASE_KBPS);
    }

    @Test
    void aFallbackThatIsTakenInLateIsDatedByTheSite() {
        long fellMs = cluster.read(agent.leader(), 0, SiteView::wallMs);
        agent.fallback = FallbackNotice.newBuilder()
                .setNumber(table.version() + 1)
                .setSinceMs(agent.header().getNowMs())
                .build();
        cluster.run(40_000);

        long viewer = answerTo(fallen(CUT_KBPS)).getChanges(0).getViewer();

        List<ViewerEvent> story = cluster.read(agent.leader(), 0, site -> site.story(viewer));
        assertThat(story.get(story.size() - 1).getWallMs() - fellMs).isBetween(-500L, 500L);
    }

    @Test
    void anEndedCutDoesNotLowerAChannelChangeThatWasNeverDelivered() {
        agent.request(1, 15);
        cluster.await("the change", () -> agent.ledger.throughSeq() == 21);
        int givenKbps = ratesOf(agent.ledger).get(1L);
        cutAndRestore();
        assertThat(ratesOf(agent.ledger).get(1L)).isLessThan(givenKbps);

        answerTo(witnessed());

        assertThat(ratesOf(agent.ledger)).containsEntry(1L, givenKbps);
    }

    @Test
    void norDoesAnEarlierAnswerThatCarriedOutTheCut() {
        agent.request(1, 15);
        cluster.await("the change", () -> agent.ledger.throughSeq() == 21);
        int givenKbps = ratesOf(agent.ledger).get(1L);
        answerTo(witnessed().setLinkKbps(CUT_KBPS));
        answerTo(witnessed().setId(2).setLinkKbps(CUT_KBPS));
        assertThat(ratesOf(agent.ledger).get(1L)).isLessThan(givenKbps);

        answerTo(witnessed().setId(3));

        assertThat(ratesOf(agent.ledger)).containsEntry(1L, givenKbps);
    }

    @Test
    void installsThatWereSentToAForwarderThatWasDownLowerNobody() {
        cutAndRestore();

        answerTo(witnessed().setUnconfirmedVersion(agent.ledger.version()));

        assertThat(ratesOf(agent.ledger)).isEqualTo(ratesOf(table));
    }

    @Test
    void anOwnerThatMayHaveMissedAFallbackGetsNoNumberThatItCouldHaveUsed() {
        agent.request(1, table.channel(table.slotOf(1)));
        cluster.await("the request", () -> agent.ledger.throughSeq() == 21);
        long lastLostNumber = agent.ledger.version() + FallbackOverlay.MAX_RECORDS;

        answerTo(witnessed().setAboveVersion(lastLostNumber));

        assertThat(agent.ledger.number(agent.ledger.slotOf(1))).isGreaterThan(lastLostNumber);
    }

    @Test
    void aQuestionWithoutAReadingWithdrawsTheLedgers() {
        agent.capacityKbps = CUT_KBPS;
        cluster.await("the cut", () -> agent.ledger.budgetKbps() == CUT_KBPS);

        SiteRecord answer = answerTo(witnessed());

        assertThat(Budgets.effectiveKbps(answer.getBudget())).isEqualTo(TestCluster.BASE_KBPS);
    }

    @Test
    void aChannelChangeThatAFallbackOvertookReopensNoGroupThatItClosed() {
        Mend.Builder question = fallen(LOWEST_TIERS_KBPS).clearLinkKbps();
        agent.request(1, 3);
        cluster.await("the change", () -> agent.ledger.throughSeq() == 21);
        assertThat(ratesOf(agent.ledger).get(1L)).isGreaterThan(400);
        declare(LOWEST_TIERS_KBPS);
        declare(TestCluster.BASE_KBPS);

        answerTo(question);

        assertThat(ratesOf(agent.ledger)).containsEntry(1L, 400);
    }

    @ParameterizedTest
    @CsvSource({"2000, true", "0, false"})
    void aStandbysTableIsNotLoweredByWhatWasPlannedAfterItsForwarderHadGone(long goneBeforeMs, boolean stays) {
        agent.installs = true;
        declare(table.loadKbps());
        cluster.run(600);
        Ledger followed = new Ledger(agent.ledger);
        agent.installs = false;
        long goneMs = cluster.world.nowMs();
        cluster.run(goneBeforeMs);
        agent.priority = Priority.CRITICAL;
        agent.request(21, 15);
        cluster.await("the admission", () -> agent.ledger.contains(21));
        agent.request(21, 0);
        cluster.await("the departure", () -> !agent.ledger.contains(21));
        takeOver();

        answerTo(unwitnessed(followed).setFollowed(true).setFollowedAgoMs(cluster.world.nowMs() - goneMs));

        assertThat(ratesOf(agent.ledger).equals(ratesOf(followed))).isEqualTo(stays);
    }

    @Test
    void aFallbackFromAnOldDiskIsAnsweredWithTheLinksPresentReading() {
        Mend.Builder question = fallen(20_000).setWitnessed(false).setNewestLinkKbps(CUT_KBPS);
        agent.installs = true;
        agent.request(21, 1);
        cluster.run(600);
        takeOver();

        SiteRecord answer = answerTo(question);

        assertThat(Budgets.effectiveKbps(answer.getBudget())).isEqualTo(CUT_KBPS);
    }

    @Test
    void theAnswerToAFallbackMovesNobodyForThePlanThatTheLeaderMadeForTheSameCut() {
        Mend.Builder question = fallen(20_000);
        declare(20_000 - 1);
        declare(20_000);

        answerTo(question);

        assertThat(ratesOf(agent.ledger))
                .isEqualTo(ratesOf(Ledger.fromSnapshot(agent.ledger.site(), question.getTable())));
    }

    @Test
    void admissionsThatAFallbackOvertookAreWithdrawnUnlessTheyRideADeliveredGroup() {
        Mend.Builder question = fallen(LOWEST_TIERS_KBPS);
        agent.request(21, 15);
        agent.request(22, 2);
        agent.request(3, 16);
        cluster.await("the admissions", () -> agent.ledger.throughSeq() == 23);

        SiteRecord answer = answerTo(question);

        assertThat(answer.getWithdrawnList()).containsExactlyInAnyOrder(21L, 3L);
        assertThat(ratesOf(agent.ledger)).containsKey(22L).hasSize(21).doesNotContainValue(0);
        assertThat(agent.ledger.channel(agent.ledger.slotOf(3))).isEqualTo(4);
        assertThat(agent.ledger.requestKey(agent.ledger.slotOf(3))).isEqualTo(table.requestKey(table.slotOf(3)));
        assertThat(agent.ledger.departures().keyOf(21)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"BASIC, true", "STANDARD, false"})
    void anAdmissionThatAFallbackOvertookStandsOnlyIfNoHigherPriorityPaysForIt(Priority priority, boolean withdrawn) {
        Mend.Builder question = fallen(8_000);
        agent.priority = priority;
        agent.request(21, 15);
        cluster.await("the admission", () -> agent.ledger.contains(21));

        answerTo(question);

        assertThat(agent.ledger.contains(21)).isNotEqualTo(withdrawn);
        assertThat(agent.ledger.parked()).isZero();
    }

    @Test
    void aFallbackThatOvertookAnAdmissionIsAnsweredThoughItsViewersDeviceHasBeenRemoved() {
        Mend.Builder question = fallen(LOWEST_TIERS_KBPS);
        agent.request(21, 2);
        cluster.await("the admission", () -> agent.ledger.contains(21));
        String device = table.device(0);
        reconfigure(network -> {
            network.getDevicesBuilderList().stream()
                    .filter(each -> each.getName().equals(device))
                    .forEach(each -> each.setName("another"));
            return network;
        });

        answerTo(question);

        assertThat(agent.ledger.loadKbps()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0", "10"})
    void aWithdrawnChangeGoesBackToItsChannelAsTheCatalogNowHasIt(int lessKbps) {
        Mend.Builder question = fallen(table.loadKbps() - 1);
        Ledger delivered = Ledger.fromSnapshot(table.site(), question.getTable());
        question.setLinkKbps(delivered.loadKbps());
        int heldKbps = delivered.kbps(delivered.slotOf(3));
        assertThat(heldKbps).as("the fallback has spared it").isEqualTo(table.kbps(table.slotOf(3)));
        agent.priority = Priority.BASIC;
        agent.request(3, 16);
        cluster.await("the change", () -> agent.ledger.throughSeq() == 21);
        long address = BuiltIn.address(99, 0);
        reconfigure(network -> {
            network.getChannelsBuilder(3).getTiersBuilderList().stream()
                    .filter(tier -> tier.getKbps() == heldKbps)
                    .forEach(tier -> tier.setKbps(heldKbps - lessKbps).setAddress(address));
            return network;
        });

        assertThat(answerTo(question).getWithdrawnList()).containsExactly(3L);

        Groups groups = agent.ledger.groups();
        assertThat(groups.next(groups.first(4))).isEqualTo(Ledger.NONE);
        assertThat(groups.kbps(groups.first(4))).isEqualTo(heldKbps - lessKbps);
        assertThat(groups.address(groups.first(4))).isEqualTo(address);
    }

    private void reconfigure(UnaryOperator<NetworkConfig.Builder> change) {
        cluster.configure(change);
        cluster.await("the new catalog", () -> agent.ledger.configVersion() > table.configVersion());
    }

    @Test
    void noAdmissionIsWithdrawnThatAnUnconfirmedInstallMayHaveDelivered() {
        Mend.Builder question = fallen(LOWEST_TIERS_KBPS);
        agent.request(21, 15);
        cluster.await("the admission", () -> agent.ledger.contains(21));

        assertThat(answerTo(question.setUnconfirmedVersion(agent.ledger.version()))
                        .getWithdrawnList())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 0, true", "false, 0, false", "true, 3000, false"})
    void aStandbyThatMissedOnlyTheLastMomentsProvesThatACutWasNeverInstalled(
            boolean toldOfBudgets, long missedMs, boolean stay) {
        agent.installs = true;
        agent.request(21, 1);
        cluster.run(100 + missedMs);
        agent.request(22, 1);
        cluster.run(100);
        agent.installs = false;
        cutAndRestore();
        takeOver();

        answerTo(unwitnessed(table).setFollowed(true).setFollowedBudgets(toldOfBudgets));

        assertThat(ratesOf(agent.ledger).entrySet().containsAll(ratesOf(table).entrySet()))
                .isEqualTo(stay);
    }

    @Test
    void aLostTableIsMendedNoHigherThanACutThatMayHaveBeenInstalled() {
        cutAndRestore();
        Map<Long, Integer> cutRates = ratesOf(agent.ledger);
        takeOver();

        answerTo(unwitnessed(new Ledger(0)));

        assertThat(ratesOf(agent.ledger)).isEqualTo(cutRates);
    }

    @Test
    void aCutThatASiteWithALostTableIsNotKnownToHaveInstalledLeavesNoHold() {
        cutAndRestore();
        takeOver();

        answerTo(unwitnessed(new Ledger(0)));

        assertThat(agent.ledger.holds().saved().getUplink().getLateKbps()).isEqualTo(TestCluster.BASE_KBPS);
    }

    @Test
    void aLostTableIsNotMendedDownToACutThatAnAnswerTookBack() {
        cutAndRestore();
        answerTo(witnessed());
        takeOver();

        answerTo(unwitnessed(new Ledger(0)));

        assertThat(ratesOf(agent.ledger)).isEqualTo(ratesOf(table));
    }

    @Test
    void aLostTableIsMendedToTheLastMoveThatIsKnownToBeInstalled() {
        agent.installs = true;
        agent.measures = true;
        agent.setCeiling(1, 400);
        cluster.await("the fall", () -> ratesOf(agent.ledger).get(1L) == 400);
        agent.setCeiling(1, 800);
        cluster.await("the rise", () -> ratesOf(agent.ledger).get(1L) == 800);
        cluster.run(100);
        agent.installs = false;
        agent.setCeiling(1, 2_500);
        cluster.await(
                "a rise that is not installed", () -> ratesOf(agent.ledger).get(1L) == 2_500);
        takeOver();

        answerTo(unwitnessed(table));

        assertThat(ratesOf(agent.ledger)).containsEntry(1L, 800);
    }

    /** The site delivers the rise, and loses its table before it can say so. */
    @Test
    @KnownBug("a rise whose confirmation was lost with the newest table is taken back by the mend")
    void aLostTableIsMendedToARiseThatOnlyTheSiteKnewToBeInstalled() {
        agent.installs = true;
        agent.measures = true;
        agent.setCeiling(1, 800);
        cluster.await("the fall", () -> ratesOf(agent.ledger).get(1L) == 800);
        cluster.run(100);
        agent.installs = false;
        agent.setCeiling(1, 2_500);
        cluster.await("the rise", () -> ratesOf(agent.ledger).get(1L) == 2_500);
        takeOver();

        answerTo(unwitnessed(new Ledger(0)));

        assertThat(ratesOf(agent.ledger).get(1L)).isEqualTo(2_500);
    }

    @Test
    @KnownBug("a site with a lost table cannot show that it never installed a cut, so the mend carries the cut out")
    void aLostTableIsNotMendedDownToAnEndedCutThatWasNeverInstalled() {
        cutAndRestore();
        takeOver();

        answerTo(unwitnessed(new Ledger(0)));

        assertThat(agent.ledger.loadKbps()).isEqualTo(table.loadKbps());
    }

    @Test
    void anOldDiskIsNotBelievedOfViewersWhoseInstalledMovesTheHistoryHasForgotten() {
        agent.installs = true;
        declare(20_000);
        int installedKbps = ratesOf(agent.ledger).get(1L);
        for (int i = 0; i < 1_200; i++) {
            agent.request(21, 1);
            cluster.run(5);
        }
        agent.installs = false;
        agent.measures = true;
        declare(TestCluster.BASE_KBPS);
        cluster.await(
                "a rise that is not installed", () -> ratesOf(agent.ledger).get(1L) > installedKbps);
        takeOver();

        answerTo(unwitnessed(table));

        assertThat(ratesOf(agent.ledger).get(1L)).isLessThanOrEqualTo(installedKbps);
    }

    @Test
    void nothingIsPlannedForASiteThatIsAheadOfTheLedger() {
        long version = agent.ledger.version();
        agent.machine.pause();
        TestAgent ahead = new TestAgent(cluster.world, 0, SiteSet.ALL);
        ahead.ledger = Ledger.fromSnapshot(
                agent.ledger.snapshot().toBuilder().setVersion(version + 5).build());
        ahead.offersLedger = false;
        cluster.run(2_000);

        var unused = cluster.send(0, 0, TestCluster.declaration(1, CUT_KBPS));
        cluster.run(500);

        assertThat(cluster.ledger(0, 0).version()).isEqualTo(version);

        agent.machine.resume();
        agent.request(21, 1);
        cluster.await("service for an owner that is not ahead", () -> agent.ledger.throughSeq() == 21);
    }

    @Test
    void aControllerWithoutAQuorumPassesNoCutOn() {
        declare(CUT_KBPS);
        assertThat(agent.received).anyMatch(message -> message.getPassedOnCount() > 0);
        cluster.controllers.get(1).kill();
        cluster.controllers.get(2).kill();
        cluster.run(3_000);
        agent.received.clear();

        var unused = cluster.send(0, 0, TestCluster.declaration(2, 1_000));
        cluster.run(1_000);

        assertThat(agent.received).noneMatch(message -> message.getPassedOnCount() > 0);
    }

    @Test
    void aCutIsNotPassedOnBehindANewerWordOfItsSourceThatAwaitsItsCommit() {
        cluster.controllers.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(200)));

        var unused = cluster.send(0, 0, TestCluster.declaration(2, TestCluster.BASE_KBPS));
        cluster.run(20);
        var late = cluster.send(0, 0, TestCluster.declaration(1, CUT_KBPS));

        assertThat(cluster.await(late).get(0).getState()).isEqualTo(DeclarationOutcome.State.SUPERSEDED);
        assertThat(agent.received).noneMatch(message -> message.getPassedOnCount() > 0);
    }

    @Test
    void aCutIsPassedOnBehindAnOlderWordOrAnotherSources() {
        cluster.controllers.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(200)));

        var unused = cluster.send(0, 0, TestCluster.declaration(1, TestCluster.BASE_KBPS));
        unused = cluster.send(
                0, 0, TestCluster.declaration(3, TestCluster.BASE_KBPS).setSource("other"));
        cluster.run(20);
        unused = cluster.send(0, 0, TestCluster.declaration(2, CUT_KBPS));
        cluster.run(20);

        assertThat(agent.received).anyMatch(message -> message.getPassedOnCount() > 0);
    }

    @Test
    void theReasonsForMissedFallbacksAreCounted() {
        for (int missed : new int[] {1, 3, 3}) {
            agent.send(agent.header().addMissedFallbacks(0).addMissedFallbacks(missed));
        }
        cluster.run(100);

        assertThat(cluster.operator(agent.leader()).counters())
                .containsEntry("fallbacks_missed_out_of_touch_total", 3L)
                .containsEntry("fallbacks_missed_slow_disk_total", 0L);
    }

    private void cutAndRestore() {
        declare(CUT_KBPS);
        declare(TestCluster.BASE_KBPS);
        assertThat(agent.ledger.loadKbps()).isLessThanOrEqualTo(CUT_KBPS);
    }

    private void declare(long kbps) {
        var unused = cluster.send(0, 0, TestCluster.declaration(++sequence, kbps));
        cluster.await("the budget", () -> agent.ledger.budgetKbps() == kbps);
    }

    private void takeOver() {
        agent.machine.kill();
        agent = new TestAgent(cluster.world, 0, SiteSet.ALL);
        agent.installs = false;
        cluster.await("the grant", agent::owns);
    }

    private Mend.Builder witnessed() {
        return question(table).setWitnessed(true).setUnheardCut(table.uplink());
    }

    private Mend.Builder unwitnessed(Ledger read) {
        return question(read).setAboveVersion(agent.ledger.version() + FallbackOverlay.MAX_RECORDS);
    }

    private Mend.Builder fallen(long linkKbps) {
        Lineup lineup = Lineup.of(cluster.operator(0).settings().getConfig());
        Ledger delivered = new FallbackOverlay(
                        table,
                        FallbackPlanner.plan(
                                table, lineup, Budgets.withLink(table.budget(), OptionalLong.of(linkKbps))))
                .delivered();
        return question(table)
                .setWitnessed(true)
                .setFallen(true)
                .setTable(delivered.snapshot().toByteString())
                .setAboveVersion(delivered.version())
                .setLinkKbps(linkKbps);
    }

    private Mend.Builder question(Ledger held) {
        return Mend.newBuilder()
                .setId(1)
                .setHeldThrough(agent.ledger.version())
                .setTableVersion(held.version())
                .setTable(held.snapshot().toByteString());
    }

    private SiteRecord answerTo(Mend.Builder question) {
        agent.records.clear();
        agent.send(agent.header().setMend(question));
        cluster.await("the answer", () -> agent.records.stream().anyMatch(record -> record.getMendId() != 0));
        return agent.records.stream()
                .filter(record -> record.getMendId() != 0)
                .findFirst()
                .orElseThrow();
    }

    private static Map<Long, Integer> ratesOf(Ledger ledger) {
        return IntStream.range(0, ledger.size()).boxed().collect(Collectors.toMap(ledger::viewer, ledger::kbps));
    }
}
