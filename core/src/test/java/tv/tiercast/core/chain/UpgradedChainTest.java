package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.FallbackPlanner;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The first opening of a site whose log and table were written by 0.5.0. */
class UpgradedChainTest {
    private static final Lineup CATALOG = ScriptedChain.CATALOG;
    private static final Budget DECLARED = Budgets.declare(
            Budgets.of(ModelShard.UPLINK_KBPS),
            Declaration.newBuilder()
                    .setSource("noc")
                    .setSequence(1)
                    .setKbps(50_000)
                    .build());

    private final ModelSite site = new ModelSite(1, CATALOG);
    private Ledger log = new Ledger(ModelSite.ID);

    @Test
    void afterAForwardersRestartEveryViewerStartsFromTheLowerOfItsTiersInTheLogAndTheDeliveredTable() {
        Ledger opened = openOverAFallbackAndUndeliveredRecords(false);

        assertThat(opened.snapshot().getViewerList()).containsExactly(1L, 2L, 3L);
        assertThat(opened.snapshot().getKbpsList()).containsExactly(800, 4_500, 2_500);
    }

    @Test
    void theTableOfAForwarderThatHasRunAllAlongCountsAlone() {
        Ledger opened = openOverAFallbackAndUndeliveredRecords(true);

        assertThat(opened.snapshot().getViewerList()).containsExactly(1L, 2L);
        assertThat(opened.snapshot().getKbpsList()).containsExactly(800, 4_500);
    }

    @Test
    void aCutThatEndedWhileTheSiteHadNoAgentMovesNobody() {
        Ledger table = commitTwoViewers();
        commit(SiteRecord.newBuilder()
                .setBudget(DECLARED.toBuilder().setLinkKbps(2_000))
                .addChanges(placed(2, 2, 800)));
        commit(SiteRecord.newBuilder().setBudget(DECLARED));

        assertThat(open(table, null, true).snapshot().getKbpsList()).containsExactly(800, 9_000);
    }

    @Test
    void aRestoredLogThatHasCountedPastTheTableWithoutAnOwnerDropsNobody() {
        Ledger table = commitTwoViewers();
        log = new Ledger(ModelSite.ID);
        while (log.version() <= table.version()) {
            commit(SiteRecord.newBuilder().setBudget(DECLARED));
        }

        assertThat(open(table, null, true).snapshot().getKbpsList()).containsExactly(800, 9_000);
    }

    private Ledger openOverAFallbackAndUndeliveredRecords(boolean forwarderRanAllAlong) {
        Ledger table = commitTwoViewers();
        Fallback fallback = Fallback.newBuilder()
                .setTableVersion(table.version())
                .addRecords(FallbackPlanner.plan(
                        table, CATALOG, DECLARED.toBuilder().setLinkKbps(5_400).build()))
                .build();
        commit(SiteRecord.newBuilder().addChanges(placed(1, 1, 9_000)).addChanges(placed(3, 3, 2_500)));
        return open(table, fallback, forwarderRanAllAlong);
    }

    private Ledger commitTwoViewers() {
        commit(SiteRecord.newBuilder()
                .setOwner(Owner.newBuilder().setEpoch(4).setClockId(-1))
                .setBudget(DECLARED)
                .setConfigVersion(1)
                .addChanges(placed(1, 1, 800))
                .addChanges(placed(2, 2, 9_000)));
        return new Ledger(log);
    }

    /** {@code fallback} may be null. */
    private Ledger open(Ledger table, Fallback fallback, boolean forwarderRanAllAlong) {
        site.shard.keeper = new ChainKeeper(log);
        site.forwarder.disks.add(new ModelForwarder.Disk(table.snapshot(), fallback, 4));
        site.forwarder.restart(site.forwarder.ownDisk());
        if (forwarderRanAllAlong) {
            site.forwarder.vouch();
        }

        ModelAgent agent = site.startAgent();
        agent.tells = false; // the judge has not seen these tables delivered
        site.time.runUntil(agent::owns, 1_000);

        Ledger opened = site.forwarder.table;
        assertThat(opened.budget().getDeclarationsList()).isEqualTo(DECLARED.getDeclarationsList());
        assertThat(opened.owner().getEpoch()).isEqualTo(5);
        return opened;
    }

    private void commit(SiteRecord.Builder record) {
        log.apply(record.setSite(ModelSite.ID).setVersion(log.version() + 1).build());
    }

    private static Change.Builder placed(long viewer, int channel, int kbps) {
        Ladder ladder = CATALOG.ladder(channel);
        return Change.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(kbps)
                .setAddress(ladder.address(ladder.tierOf(kbps)))
                .setPriority(Priority.STANDARD)
                .setDevice("tv");
    }
}
