package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.chain.SiteSteward.Role;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Takeovers and restarts, with every kind of disk. */
class OpeningTest extends ScriptedChain {
    @Test
    void viewersWhoHeardALostCutFollowTheSuccessor() {
        int oldDisk = forwarder.ownDisk();
        shard.hasQuorum = false;
        for (int reading = 0; reading < 300; reading++) {
            site.readLink(50_000 + reading);
            run(2);
        }
        site.readLink(5_000);
        await(() -> tv.kbps == 4_500);
        site.readLink(ModelShard.UPLINK_KBPS);
        owner.kill();
        run(100);

        shard.hasQuorum = true;
        await(startAllAgain(oldDisk)::owns);

        assertThat(tv.kbps).isEqualTo(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void anOldTableLosesNoAdmission() {
        int oldDisk = forwarder.ownDisk();
        watch(newcomer, 2);

        await(startAllAgain(oldDisk)::owns);

        assertThat(holds(forwarder.table, newcomer.admitted)).isTrue();
    }

    @Test
    void theLogDoesNotUndoAnEarlyCut() {
        shard.hasQuorum = false;
        site.readLink(5_000);
        await(() -> tv.kbps == 4_500);
        owner.kill();
        run(100);
        site.readLink(ModelShard.UPLINK_KBPS);

        shard.hasQuorum = true;
        await(startAllAgain(forwarder.ownDisk())::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
    }

    @Test
    void theTiersOfTwoLedgersAreFittedToTheGroupsAllowed() {
        site.configure(network -> network.getPolicyBuilder().setMaxGroups(1));
        lowerLink(tv, 800);
        standby();
        owner.toForwarder.hold(true);
        tv.link = ModelSite.FAST;
        Request join = site.ask(newcomer, 1);
        await(() -> kbpsIn(shard.end(), tv) == GOAL_KBPS && holds(shard.end(), join));
        owner.toForwarder.clear();
        run(10);
        owner.kill();
        ModelAgent standby = site.agents.get(1);
        site.readLink(700);
        await(() -> tv.kbps == LOWEST_KBPS);
        standby.kill();
        site.readLink(ModelShard.UPLINK_KBPS);

        await(startAllAgain(forwarder.ownDisk())::owns);

        assertThat(deliveredKbps(newcomer)).isEqualTo(deliveredKbps(tv)).isEqualTo(LOWEST_KBPS);
    }

    @Test
    void aSuccessorAnswersNothingBeforeItsOpeningIsStored() {
        ModelAgent successor = standby();
        site.refusesEarlierRequests = true;
        Request join = storeUnheard(newcomer, 2);
        owner.kill();
        ModelSite.claim(successor);
        await(() -> successor.steward.role() == Role.OPENING);
        successor.sendsToControllers = false;
        run(1_000);
        assertThat(newcomer.pending).isSameAs(join);

        successor.kill();
        startAllAgain(forwarder.ownDisk());

        await(() -> newcomer.admitted == join);
    }

    @Test
    void aCutThatAReplacedOwnerMadeBeforeTheFenceIsKept() {
        ModelAgent successor = standby();
        successor.toForwarder.hold(true);
        successor.forwarderEvents.hold(true);
        ModelSite.claim(successor);
        await(() -> successor.steward.role() == Role.OPENING);
        site.readLink(5_000);
        await(() -> tv.kbps == 4_500);
        site.readLink(ModelShard.UPLINK_KBPS);

        successor.toForwarder.hold(false);
        successor.forwarderEvents.hold(false);
        await(successor::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
    }

    @Test
    void aReplacedOwnerCannotCutAfterTheFence() {
        ModelAgent successor = standby();
        owner.reachControllers(false);
        ModelSite.claim(successor);
        await(() -> shard.end().owner().getEpoch() == 2);
        successor.pause(true);

        site.readLink(5_000);
        run(20);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
        assertThat(owner.steward.role()).isEqualTo(Role.STANDING_BY);
    }

    @Test
    void anOpeningBeginsAgainIfTheForwardersLinkCloses() {
        ModelAgent successor = standby();
        owner.kill();
        ModelSite.claim(successor);
        await(() -> shard.end().owner().getEpoch() == 2);

        forwarder.restart(0);
        await(successor::owns);

        assertThat(forwarder.table.owner().getEpoch()).isEqualTo(3);
    }

    @Test
    void aJoinThatWasNeverDeliveredParksNobodyAfterATakeover() {
        ModelAgent successor = standby();
        site.refusesEarlierRequests = true;
        ModelViewer critical = site.addViewer("tv", Priority.CRITICAL);
        Request join = storeUnheard(critical, 2);
        owner.kill();
        site.readLink(LOWEST_KBPS);

        replaceOwnerBy(successor);

        assertThat(deliveredKbps(tv)).isEqualTo(LOWEST_KBPS);
        await(() -> critical.refused == join);
    }

    @Test
    void aRequestIsAdmittedAfterOneCommit() {
        Request join = site.ask(newcomer, 2);
        await(() -> holds(shard.end(), join));
        owner.sendsToControllers = false;

        await(() -> newcomer.admitted == join);

        assertThat(holds(shard.base(), join)).isFalse();
    }

    @Test
    void aStoredChannelChangeIsNotDeliveredAboveALinkThatKeepsShrinking() {
        watch(newcomer, 1);
        Request change = storeUnheard(newcomer, 2);
        owner.kill();
        site.readLink(5_000);
        ModelAgent successor = startAllAgain(forwarder.ownDisk());
        await(() -> shard.end().owner().getEpoch() == 2);
        site.readLink(2_000);

        await(() -> holds(forwarder.table, change));

        assertThat(forwarder.table.loadKbps()).isLessThanOrEqualTo(2_000);
        run(1_000);
        assertThat(successor.openings).isOne();
        assertThat(shard.base().version()).isEqualTo(forwarder.table.version());
    }

    @Test
    void anEndedCutThatWasNeverDeliveredMovesNobodyAfterATakeover() {
        ModelAgent successor = standby();
        storeACutThatEnds();

        replaceOwnerBy(successor);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    private void storeACutThatEnds() {
        owner.toForwarder.hold(true);
        site.readLink(5_000);
        await(() -> kbpsIn(shard.end(), tv) == 4_500);
        site.readLink(ModelShard.UPLINK_KBPS);
        run(10);
        owner.toForwarder.clear();
        owner.kill();
    }

    @Test
    void aRaiseThatOnlyALostStandbyHadToldOfOutlastsTheDisk() {
        ModelAgent standby = standby();
        lowerLink(tv, 800);
        owner.forwarderEvents.hold(true);
        tv.link = ModelSite.FAST;
        await(() -> tv.kbps == GOAL_KBPS);
        standby.kill();

        forwarder.restart(0);
        owner.forwarderEvents.hold(false);
        await(() -> owner.openings == 2);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aSuccessorThatHasHeardOfNoDeclarationOpensUnderTheNewest() {
        ModelAgent successor = standby();
        owner.kill();
        successor.hearsControllers = false;
        shard.declare(1_000);
        run(2 * site.tripMs);
        successor.hearsControllers = true;

        replaceOwnerBy(successor);

        assertThat(forwarder.table.budgetKbps()).isEqualTo(1_000);
        assertThat(shard.brokenRules).isEmpty();
    }

    @Test
    void aReplacedOwnerThatHasNotHeardOfThatCutsNothingOnItsOldTable() {
        ModelAgent successor = standby();
        int oldDisk = forwarder.ownDisk();
        long oldVersion = forwarder.table.version();
        owner.pause(true);
        ModelSite.claim(successor);
        await(successor::owns);
        watch(newcomer, 2);
        successor.kill();
        shard.hasQuorum = false;

        forwarder.restart(oldDisk);
        owner.forwarderEvents.clear();
        owner.inbox.clear();
        owner.handle(() -> owner.steward.onForwarderLink(false));
        owner.pause(false);
        site.readLink(1_000);
        run(1_000);

        assertThat(forwarder.delivered().version()).isEqualTo(oldVersion);
    }

    @Test
    void aReplacedOwnersRefillBringsBackNothingThatItsSuccessorDropped() {
        ModelAgent successor = standby();
        site.refusesEarlierRequests = true;
        Request join = storeUnheard(newcomer, 2);
        owner.pause(true);
        ModelSite.claim(successor);
        await(() -> newcomer.refused == join);
        Request change = site.ask(tv, 3);
        await(() -> tv.admitted == change);
        successor.kill();

        forwarder.restart(0);
        owner.forwarderEvents.clear();
        owner.inbox.clear();
        owner.handle(() -> owner.steward.onForwarderLink(false));
        owner.pause(false);
        await(() -> forwarder.table.contains(tv.id));
        assertThat(forwarder.table.contains(newcomer.id)).isFalse();

        owner.hearsControllers = true;
        site.takesOver = true;
        await(owner::owns);
        assertThat(holds(forwarder.table, change)).isTrue();
        assertThat(forwarder.table.contains(newcomer.id)).isFalse();
    }

    @Test
    void aStandbyRefillsAnEmptyForwarderButDoesNotVouchForIt() {
        standby();
        shard.hasQuorum = false;
        owner.kill();

        forwarder.restart(0);
        await(() -> forwarder.table.contains(tv.id));
        site.readLink(5_000);
        run(100);

        assertThat(forwarder.fallback).isNull();
    }

    @Test
    void aStandbyCanCutAgainSoonAfterARefillAndAnOpening() {
        standby();
        forwarder.restart(0);
        await(() -> owner.openings == 2);
        run(100);

        owner.kill();
        site.readLink(5_000);
        run(10);

        assertThat(tv.kbps).isEqualTo(4_500);
    }

    @Test
    void anAgentThatIsOpeningCutsAtOnceAndThenOpensWithThat() {
        ModelAgent successor = standby();
        owner.kill();
        ModelSite.claim(successor);
        await(() -> shard.end().owner().getEpoch() == 2);
        shard.hasQuorum = false;
        successor.hearsControllers = false;
        site.readLink(5_000);
        run(10);
        assertThat(tv.kbps).isEqualTo(4_500);

        site.readLink(ModelShard.UPLINK_KBPS);
        shard.hasQuorum = true;
        successor.hearsControllers = true;
        await(successor::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
        assertThat(forwarder.table.owner().getEpoch()).isEqualTo(2);
    }

    @Test
    void anOpeningWaitsForACatalogThatIsNoOlderThanTheTables() {
        Lineup older = site.catalog;
        Lineup newer = Lineup.of(older.config().toBuilder().setVersion(2).build());
        site.catalog = newer;
        await(() -> forwarder.table.configVersion() == 2);
        site.catalog = older;
        ModelAgent successor = startAllAgain(forwarder.ownDisk());
        run(1_000);
        assertThat(successor.steward.role()).isEqualTo(Role.OPENING);

        site.catalog = newer;

        await(successor::owns);
    }

    @Test
    void controllersThatHaveLostStoredRecordsGetThemBackFromTheTable() {
        KeptSite old = shard.keeper.toMessage();
        watch(newcomer, 2);
        shard.declare(100_000);
        run(1_000);

        shard.keeper = new ChainKeeper(old);
        watch(tv, 3);
        run(1_000);

        assertThat(shard.brokenRules).containsOnly(BrokenRule.HISTORY_LOST);
        assertThat(holds(shard.base(), newcomer.admitted)).isTrue();
        assertThat(shard.keeper.isInForce(shard.keeper.declared().revision())).isTrue();
    }

    @Test
    void aCutThatItsOwnerNeverSentMovesNobodyAfterTheForwardersRestart() {
        site.tripMs = 300;
        run(1_000);
        shard.declare(5_000);
        await(() -> kbpsIn(shard.end(), tv) == 4_500);
        shard.declare(ModelShard.UPLINK_KBPS);
        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);

        forwarder.restart(forwarder.ownDisk());
        await(() -> owner.openings == 2);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void norDoesOneInAnOpeningThatASecondRestartOvertook() {
        site.tripMs = 300;
        run(1_000);
        forwarder.restart(forwarder.ownDisk());
        site.readLink(5_000);
        await(() -> kbpsIn(shard.end(), tv) == 4_500);

        forwarder.restart(forwarder.ownDisk());
        site.readLink(ModelShard.UPLINK_KBPS);
        await(() -> owner.openings == 2);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aStandbyThatMissedAnOperatorsCutDoesNotRefillAboveIt() {
        ModelAgent standby = standby();
        standby.forwarderEvents.hold(true);
        long revision = shard.declare(1_000);
        await(() -> shard.keeper.isInForce(revision));
        owner.kill();

        forwarder.restart(0);
        standby.forwarderEvents.hold(false);
        run(500);

        assertThat(forwarder.table.loadKbps()).isLessThanOrEqualTo(1_000);
    }

    @Test
    void historyHasARecordThatWasDeliveredJustBeforeATakeover() {
        ModelAgent successor = standby();
        watch(newcomer, 2);
        long version = forwarder.table.version();
        replaceOwnerBy(successor);
        run(1_000);

        assertThat(shard.history.stream().map(Steps::versionOf)).contains(version);
    }

    @Test
    void andOneThatItsOwnerSawDeliveredJustBeforeADrivenForwarderRestarted() {
        ModelAgent second = startAllAgain(forwarder.ownDisk());
        await(second::owns);
        forwarder.hasDriver = true;
        run(1_000);
        Request join = site.ask(newcomer, 2);
        await(() -> holds(shard.end(), join));
        long version = shard.end().version();
        site.ask(tv, 3); // its install is lost
        await(() -> holds(forwarder.table, join));
        second.toForwarder.hold(true);
        run(4 * site.tripMs);
        second.toForwarder.clear();
        forwarder.restart(forwarder.ownDisk());
        second.toForwarder.hold(false);
        await(() -> second.openings == 2);
        run(1_000);

        assertThat(shard.history.stream().map(Steps::versionOf)).contains(version);
    }

    @Test
    void butNotOneWhoseVersionAnOldForwarderHadOnlySkipped() {
        owner.closeForwarderLink();
        await(() -> owner.openings == 2);
        storeUnheard(newcomer, 1);
        long voided = shard.end().version();
        Ledger torn = new Ledger(forwarder.table);
        site.judge.onSkipped(voided, torn.version());
        torn.apply(Steps.skipping(ModelSite.ID, voided));
        forwarder.disks.add(
                new ModelForwarder.Disk(torn.snapshot(), null, torn.owner().getEpoch()));
        int tornDisk = forwarder.ownDisk();
        shard.hasQuorum = false;
        site.readLink(5_000);
        await(() -> forwarder.table.version() > voided);

        ModelAgent successor = startAllAgain(tornDisk);
        run(100);
        shard.hasQuorum = true;
        await(successor::owns);
        run(1_000);

        assertThat(shard.history.stream().map(Steps::versionOf)).doesNotContain(voided);
    }

    @Test
    void aRevisionThatALostHistoryHadUsedIsTaken() {
        declareAgainAfterALoss(1_000);

        assertThat(owner.steward.role()).isEqualTo(SiteSteward.Role.OWNING);
        assertThat(forwarder.table.budgetKbps()).isEqualTo(1_000);
    }

    @Test
    void aRevisionThatALostHistoryHadUsedIsNotInForceUntaken() {
        long revision = declareAgainAfterALoss(50_000);

        assertThat(shard.keeper.isInForce(revision)).isTrue();
        assertThat(forwarder.table.budgetKbps()).isEqualTo(50_000);
    }

    private KeptSite.Builder keptWithItsBase() {
        KeptSite.Builder kept = shard.keeper.toMessage().toBuilder();
        kept.getChainBuilder()
                .clearSnapshot()
                .clearDelivered()
                .setBase(shard.base().snapshot());
        return kept;
    }

    /** A forwarder of 0.5.0 rebuilds its snapshots from a ledger that has no tickets. */
    @Test
    void ticketTermsSurviveAnOpeningFromAnOldForwardersTable() {
        KeptSite.Builder kept = keptWithItsBase();
        kept.getChainBuilder()
                .getBaseBuilder()
                .addTicketIssuedUs(77)
                .addTicketExpiresS(99)
                .addTicketKeyId(1)
                .addTicketPort("pon1");
        shard.keeper = new ChainKeeper(UncountedChain.converted(kept.build()));
        assertThat(forwarder.table.version()).isEqualTo(shard.base().version());

        ModelAgent successor = startAllAgain(forwarder.ownDisk());
        await(successor::owns);
        run(1_000);

        assertThat(shard.base().ticket(0).getIssuedUs()).isEqualTo(77);
        assertThat(shard.base().ticket(0).getPort()).isEqualTo("pon1");
    }

    @Test
    void aTermsPrioritySurvivesAForwarderThatDropsIt() {
        KeptSite.Builder kept = keptWithItsBase();
        SiteSnapshot.Builder base = kept.getChainBuilder().getBaseBuilder();
        base.addTicketIssuedUs(77).addTicketExpiresS(99).addTicketKeyId(1);
        forwarder.disks.add(
                new ModelForwarder.Disk(base.build(), null, base.getOwner().getEpoch()));
        base.setTicketPriority(ByteString.copyFrom(new byte[] {Priority.BASIC_VALUE}));
        shard.keeper = new ChainKeeper(UncountedChain.converted(kept.build()));

        ModelAgent successor = startAllAgain(forwarder.ownDisk());
        await(successor::owns);
        run(1_000);

        assertThat(shard.base().ticket(0).getPriority()).isEqualTo(Priority.BASIC);
    }

    private long declareAgainAfterALoss(long kbps) {
        KeptSite old = shard.keeper.toMessage();
        shard.declare(100_000);
        run(1_000);
        shard.keeper = new ChainKeeper(old);
        long revision = shard.declare(kbps);
        site.ask(tv, 3);
        run(30_000);
        return revision;
    }
}
