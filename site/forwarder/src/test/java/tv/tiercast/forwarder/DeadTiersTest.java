package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.DeadTier;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.testing.OpenBug;

/** Viewer 1 watches channel 7 at 4,500 kbit/s. With a budget of 4,500, the site has no room to spare. */
class DeadTiersTest {
    private static final DeadTier HD = TierFacts.dead(7, 4_500);
    private static final DeadTier LOWEST = TierFacts.dead(7, 800);

    private Duration leaveTime = Duration.ZERO;
    private final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) ->
                    new MulticastPlane(device(), leaveTime, () -> Map.of(1L, "p1", 2L, "p2"), loop, clockUs));
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private long version;

    @BeforeEach
    void giveTheCatalog() {
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        for (int number : List.of(7, 8)) {
            ChannelConfig.Builder channel = network.addChannelsBuilder().setNumber(number);
            List.of(800, 2_500, 4_500)
                    .forEach(kbps ->
                            channel.addTiersBuilder().setKbps(kbps).setAddress(FakeSwitch.address(number, kbps)));
        }
        agent.giveCatalog(network.build());
        agent.open(0);
    }

    @ParameterizedTest
    @CsvSource({"4500, 2900", "10000, 420"})
    void aSitesOnlyGroupIsFoundDeadWithinItsBudgetAndIsLeftAtOnce(long budgetKbps, long withinMs) {
        watch(budgetKbps);
        device.deadKbps = 4_500;
        run(withinMs);
        assertThat(dead()).containsExactly(HD);

        commit(budgetKbps, place(1, 7, 2_500));
        assertThat(device.gets("p1")).containsExactly(2_500);
        run(10_000);
        assertThat(alarms()).containsExactly("tier_dead");
        assertThat(device.peakArrivingKbps).isLessThanOrEqualTo(budgetKbps);
    }

    @Test
    void aSenderThatHasLatelyStalledIsGivenThreeTimesAsLong() {
        watch(10_000);
        device.mutedFromMs = rig.world.nowMs();
        device.mutedUntilMs = device.mutedFromMs + 370;
        run(5_000);
        device.deadKbps = 4_500;
        run(1_050);
        assertThat(dead()).isEmpty();

        run(200);
        assertThat(dead()).containsExactly(HD);
    }

    @Test
    void aTierReturnsAfterASteadySpellThatDoubles() {
        for (long holdMs : List.of(5_000L, 10_000L, 20_000L)) {
            killAndLeave(10_000);
            run(6_000);
            device.deadKbps = 0;
            run(holdMs - 200);
            assertThat(dead()).containsExactly(HD);
            assertThat(device.gets("p1")).containsExactly(2_500);
            run(400);
            assertThat(dead()).isEmpty();
            assertThat(device.loadKbps()).isEqualTo(2_500);
        }
    }

    @Test
    void anEncoderThatKeepsCrashingNeverReturns() {
        killAndLeave(10_000);
        for (int crash = 0; crash < 6; crash++) {
            run(6_000);
            device.deadKbps = 0;
            run(4_000);
            device.deadKbps = 4_500;
        }
        assertThat(findings()).hasSize(1);
    }

    @Test
    void aFullSiteDoesNotListenToADeadTierButTriesItAgainLater() {
        killAndLeave(4_500);
        device.deadKbps = 0;
        run(55_000);
        assertThat(dead()).containsExactly(HD);
        run(10_000);
        assertThat(dead()).isEmpty();
        assertThat(device.peakArrivingKbps).isLessThanOrEqualTo(4_500);
    }

    @Test
    void itTakesThatTierBackAtOnceWhenItProvesTheLastOtherOneDead() {
        commit(2_500, place(1, 7, 800));
        run(4_000);
        device.deadKbps = 800;
        run(3_000);
        assertThat(dead()).containsExactly(TierFacts.dead(7, 800));
        commit(2_500, place(1, 7, 2_500));
        device.deadKbps = 0;
        run(6_000);
        device.deadKbps = 2_500;
        run(3_000);

        assertThat(dead()).containsExactly(TierFacts.dead(7, 2_500));
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 160, 210, 260, 310, 690, 720, 1_100, 1_300, 1_560, 1_700, 2_100, 2_400, 30_200})
    void aSilentChannelThatReturnsOverfillsNothingAndMissesLittle(long stallMs) {
        watch(4_500);
        device.deadChannel = 7;
        List<FakeSwitch.Moment> stalled = device.record("p1");
        run(stallMs);
        device.deadChannel = 0;
        List<FakeSwitch.Moment> moments = device.record("p1");
        run(3_000);

        assertThat(stalled).flatMap(FakeSwitch.Moment::kbps).containsOnly(4_500);
        assertThat(moments).flatMap(FakeSwitch.Moment::kbps).containsOnly(4_500);
        assertThat(findings()).isEmpty();
        assertThat(moments.stream().filter(moment -> moment.kbps().isEmpty()).count())
                .isLessThanOrEqualTo(stallMs < 1_500 ? 0 : 250);
        assertThat(device.loadKbps()).isEqualTo(4_500);
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @ParameterizedTest
    @ValueSource(longs = {260, 1_600, 2_500})
    void norDoesAGroupThatWasSilentAlone(long stallMs) {
        watch(4_500);
        device.deadKbps = 4_500;
        run(stallMs);
        device.deadKbps = 0;
        run(3_000);

        assertThat(findings()).isEmpty();
        assertThat(device.gets("p1")).containsExactly(4_500);
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @ParameterizedTest
    @CsvSource({"4500, 2500", "800, 2500"})
    void behindASwitchThatMayBeSlowTheLenderAndTheBorrowerNeverOverlap(int deadKbps, int nextKbps) {
        int budgetKbps = Math.max(deadKbps, nextKbps);
        leaveTime = null;
        device.leaveMs = 2_000;
        restart();
        commit(budgetKbps, place(1, 7, deadKbps));
        run(4_000);
        device.deadKbps = deadKbps;
        run(9_000);
        assertThat(dead()).containsExactly(TierFacts.dead(7, deadKbps));

        commit(budgetKbps, place(1, 7, nextKbps));
        run(3_100);
        assertThat(device.gets("p1")).containsExactly(nextKbps);
        assertThat(device.peakKbps).isEqualTo(budgetKbps);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_600, 3_000, 4_600, 4_800, 5_200, 7_000, 8_300, 12_000})
    void thereAnUplinkThatReturnsDuringALoanKillsNoTier(long cutMs) {
        leaveTime = null;
        device.leaveMs = 2_000;
        restart();
        watch(4_500);
        device.mutedUntilMs = rig.world.nowMs() + cutMs;
        run(cutMs + 7_000);

        assertThat(device.gets("p1")).containsExactly(4_500);
        run(10_000);
        assertThat(findings()).isEmpty();
        assertThat(device.peakKbps).isEqualTo(4_500);
    }

    @Test
    void whatTheForwarderWasTooBusyToReadIsNoStallOfTheSender() {
        watch(10_000);
        device.untappedUntilMs = rig.world.nowMs() + 1_400;
        run(5_000);
        device.deadKbps = 4_500;
        run(420);

        assertThat(dead()).containsExactly(HD);
    }

    @Test
    void aLoanTakesNoReservedGroupsRoom() {
        SiteRecord.Builder record = ForwarderRig.record(0, ++version, 5_300, place(1, 7, 4_500)).toBuilder();
        SiteTiers.Builder tiers = record.getBudgetBuilder().getTiersBuilder();
        tiers.addFavouredBuilder().setChannel(8).setReserveKbps(800);
        tiers.addReservedBuilder().setChannel(8).setKbps(800).setAddress(FakeSwitch.address(8, 800));
        agent.install(ForwarderRig.install(1, record.build()));
        run(4_000);
        assertThat(device.loadKbps()).isEqualTo(5_300);
        device.deadChannel = 7;
        run(3_000);

        assertThat(device.spared.keySet())
                .as("the groups that were left")
                .map(flow -> flow.group() >> 16 & 0xFF)
                .containsOnly(7);
    }

    @Test
    void listeningGivesItsRoomToAViewer() {
        killAndLeave(7_000);
        run(6_000);
        device.deadKbps = 0;
        run(2_500);
        commit(7_000, place(2, 8, 2_500));

        assertThat(device.gets("p2")).containsExactly(2_500);
        assertThat(device.peakArrivingKbps).isLessThanOrEqualTo(7_000);
    }

    @Test
    void aRestartedForwarderKnowsWhatIsDeadAndHearsItReturn() {
        killAndLeave(10_000);
        restart();
        rig.witness();
        run(8_000);
        assertThat(dead()).containsExactly(HD);
        assertThat(findings()).isEmpty();

        device.deadKbps = 0;
        run(6_000);
        assertThat(dead()).isEmpty();
    }

    @Test
    void aTierThatNeverArrivesIsDead() {
        device.deadKbps = 4_500;
        commit(4_500, place(1, 7, 4_500));
        run(4_000);
        assertThat(dead()).containsExactly(HD);
        run(2_000);
        assertThat(alarms()).containsExactly("tier_dead, critical");
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 3_000, 40_000})
    void aCutUplinkKillsNoTierThoughTheGroupsReturnOneByOne(long cutMs) {
        watch(10_000);
        device.mutedUntilMs = rig.world.nowMs() + cutMs;
        device.deadKbps = 4_500;
        run(cutMs);
        run(cutMs < 1_000 ? 100 : 3_000);
        device.deadKbps = 0;
        run(10_000);

        assertThat(findings()).isEmpty();
        assertThat(device.loadKbps()).isEqualTo(4_500);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 700, 2_000, 4_000})
    void aPictureThatSuddenlyStandsStillIsAlive(long gapMs) {
        device.pacedChannels.add(8);
        commit(20_000, place(2, 8, 800));
        watch(20_000);
        device.burstMs = gapMs;
        run(30_000);

        assertThat(findings()).isEmpty();
        assertThat(alarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {5_300, 20_000})
    void aChannelWithNoLiveTierPagesAndMovesNobodyUntilOneReturns(long budgetKbps) {
        commit(budgetKbps, place(2, 8, 800));
        watch(budgetKbps);
        device.deadChannel = 7;
        run(8_000);
        assertThat(findings()).isEmpty();
        assertThat(alarms()).containsExactly("channel_dead, critical");

        device.deadKbps = 4_500;
        device.deadChannel = 0;
        run(25_000);
        assertThat(dead()).containsExactly(HD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteWithNoRoomForAnyOtherTierAsksThePlannerForIt(boolean slowSwitch) {
        if (slowSwitch) {
            leaveTime = null;
            device.leaveMs = 2_000;
            restart();
        }
        fillTheSite();
        device.deadKbps = 800;
        assertThat(planFor(50_000)).as("the seconds of each move").containsExactly(5L);

        assertThat(dead()).containsExactly(LOWEST);
        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(alarms()).containsExactly("tier_dead");

        assertThat(planFor(60_000)).as("back for the retry, and away again").hasSize(2);
        assertThat(device.gets("p1")).containsExactly(2_500);
        assertThat(device.peakKbps).isEqualTo(5_300);
    }

    @Test
    void itGivesThatRoomBackIfTheChannelIsOffTheAirAndAsksEverMoreRarely() {
        fillTheSite();
        device.deadChannel = 7;
        run(1_000);
        assertThat(planFor(200_000)).containsExactly(4L, 6L, 66L, 68L, 188L, 191L);
        assertThat(alarms()).containsExactly("channel_dead, critical");

        device.deadChannel = 0;
        assertThat(planFor(10_000)).isEmpty();
        assertThat(device.gets("p1")).containsExactly(800);
        assertThat(alarms()).isEmpty();
        assertThat(device.peakKbps).isEqualTo(5_300);
    }

    @Test
    void itAsksForNoneForAStallOrWhileItsUplinkIsSilent() {
        fillTheSite();
        device.deadKbps = 800;
        run(4_900);
        device.deadKbps = 0;
        run(1_000);
        device.mutedUntilMs = rig.world.nowMs() + 20_000;
        run(30_000);

        assertThat(findings()).isEmpty();
    }

    @Test
    void viewersThatItParkedInsteadResumeAsSoonAsTheirTierIsBack() {
        fillTheSite();
        device.deadChannel = 7;
        run(5_500);
        assertThat(dead()).containsExactly(TierFacts.presumedDead(7, 800));
        commit(5_300, MulticastPlaneRig.gone(1));
        run(2_000);
        device.deadChannel = 0;
        run(200);

        assertThat(dead()).isEmpty();
    }

    @Test
    void aRestartEndsAPresumedDeath() {
        fillTheSite();
        device.deadChannel = 7;
        run(5_500);
        assertThat(dead()).hasSize(1);
        commit(5_300, place(1, 7, 2_500), place(2, 8, 2_500));
        restart();
        rig.witness();
        run(2_000);

        assertThat(dead()).isEmpty();
    }

    @Test
    void aViewerThatGaveWayToATrialShouldNotDependOnTheForwarderForItsReturn() {
        fillTheSite();
        device.deadChannel = 7;
        run(5_500);
        commit(5_300, place(1, 7, 2_500), place(2, 8, 2_500));
        run(1_500);
        assertThat(device.gets("p2")).containsExactly(2_500);
        rig.forwarder.kill();
        run(10_000);

        OpenBug.breaks(
                "Only the forwarder ends a trial, and the switch keeps what it last had.",
                () -> assertThat(device.gets("p2")).containsExactly(4_500));
    }

    /** With 7,000 the site has room to hear the second tier, and with 5,300 it must ask the planner for that too. */
    @ParameterizedTest
    @ValueSource(longs = {7_000, 5_300})
    void twoLowestTiersThatDieTogetherAreLeftAtAFullSite(long budgetKbps) {
        commit(budgetKbps, place(1, 7, 800), place(2, 8, 4_500));
        run(4_000);
        device.deadKbps = 800;
        device.alsoDeadKbps = 2_500;
        device.sparedChannel = 8;
        planFor(budgetKbps, 70_000);

        assertThat(dead()).containsExactlyInAnyOrder(LOWEST, TierFacts.dead(7, 2_500));
        assertThat(device.gets("p1")).containsExactly(4_500);

        List<Long> retry = planFor(budgetKbps, 70_000);
        assertThat(retry.get(retry.size() - 1) - retry.get(0))
                .as("the seconds that the retry is dark")
                .isLessThan(8);
        assertThat(device.gets("p1")).containsExactly(4_500);
        assertThat(device.peakKbps).isLessThanOrEqualTo(budgetKbps);
    }

    @Test
    void aChannelThatIsOffTheAirForLessThanAMinuteMovesNobodyIfTheSiteCanHearTwoOfItsTiers() {
        commit(7_000, place(1, 7, 800), place(2, 8, 4_500));
        run(4_000);
        device.deadChannel = 7;
        run(59_000);

        assertThat(findings()).isEmpty();
    }

    private void fillTheSite() {
        commit(5_300, place(1, 7, 800), place(2, 8, 4_500));
        run(4_000);
    }

    private List<Long> planFor(long ms) {
        return planFor(5_300, ms);
    }

    /**
     * Does what a planner does for that site, where viewer 1 has the higher priority and gets its lowest living tier. Returns the
     * second of each move.
     */
    private List<Long> planFor(long budgetKbps, long ms) {
        List<Long> seconds = new ArrayList<>();
        for (long atMs = 0; atMs < ms; atMs += 50) {
            int before = lowestLivingKbps();
            run(50);
            int kbps = lowestLivingKbps();
            if (kbps != before) {
                int othersKbps = Stream.of(4_500, 2_500, 800)
                        .filter(rate -> kbps + rate <= budgetKbps)
                        .findFirst()
                        .orElseThrow();
                commit(budgetKbps, place(1, 7, kbps), place(2, 8, othersKbps));
                seconds.add(atMs / 1_000);
            }
        }
        return seconds;
    }

    private int lowestLivingKbps() {
        List<Integer> deadKbps = dead().stream().map(DeadTier::getKbps).toList();
        return Stream.of(800, 2_500, 4_500)
                .filter(kbps -> !deadKbps.contains(kbps))
                .findFirst()
                .orElseThrow();
    }

    private void restart() {
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        agent.open(0);
    }

    private void killAndLeave(long budgetKbps) {
        watch(budgetKbps);
        device.deadKbps = 4_500;
        run(budgetKbps > 4_500 ? 500 : 3_000);
        assertThat(dead()).containsExactly(HD);
        commit(budgetKbps, place(1, 7, 2_500));
    }

    private void watch(long budgetKbps) {
        commit(budgetKbps, place(1, 7, 4_500));
        run(4_000);
    }

    /** As a planner does, it writes the forwarder's findings into the ledger. */
    private void commit(long budgetKbps, Change... changes) {
        SiteRecord.Builder record = ForwarderRig.record(0, ++version, budgetKbps, changes).toBuilder();
        record.getBudgetBuilder().setTiers(told());
        assertThat(agent.install(ForwarderRig.install(1, record.build()))
                        .getInstalled()
                        .getVersion())
                .isEqualTo(version);
    }

    private static Change place(long viewer, int channel, int kbps) {
        return ForwarderRig.place(viewer, channel, kbps, Reason.CATALOG).toBuilder()
                .setAddress(FakeSwitch.address(channel, kbps))
                .build();
    }

    /** Each change that the agent was told of. */
    private List<SiteTiers> findings() {
        return agent.events.stream()
                .filter(ForwarderEvent::hasTiers)
                .map(ForwarderEvent::getTiers)
                .toList();
    }

    private SiteTiers told() {
        return agent.events.stream()
                .filter(event -> event.hasTiers() || event.hasCounters())
                .map(event -> event.hasTiers()
                        ? event.getTiers()
                        : event.getCounters().getTiers())
                .reduce(SiteTiers.getDefaultInstance(), (earlier, later) -> later);
    }

    private List<DeadTier> dead() {
        return told().getDeadList();
    }

    private List<String> alarms() {
        return agent
                .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .map(concern -> concern.getName() + (concern.getCritical() ? ", critical" : ""))
                .toList();
    }

    private void run(long ms) {
        for (long leftMs = ms; leftMs > 0; leftMs -= 250) {
            agent.link.send(ToForwarder.getDefaultInstance().toByteArray());
            rig.world.runFor(ofMillis(Math.min(250, leftMs)));
        }
    }

    private FakeSwitch device() {
        return device;
    }
}
