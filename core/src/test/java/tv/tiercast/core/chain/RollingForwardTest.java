package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptSite;
import tv.tiercast.protocol.ledger.Priority;

/** What an opening does with steps that a restarted forwarder lacks. It cannot know whether they were delivered. */
class RollingForwardTest extends ScriptedChain {
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aStoredRaiseStandsAtOnceWhetherOrNotItWasHeard(boolean heard, boolean emptyDisk) {
        int disk = storeARaise(heard);

        ModelAgent successor = startAllAgain(emptyDisk ? 0 : disk);

        assertThat(site.time.runUntil(successor::owns, 1_000)).isTrue();
        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void aHeardRaiseOutlastsAnOpeningThatWasStoredButNotInstalled() {
        int disk = storeARaise(true);
        storeAnOpeningAndDie(startAllAgain(disk));

        await(startAllAgain(disk)::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredCutThatHasEndedStandsUntilItsViewerIsMeasured(boolean heard) {
        int disk = forwarder.ownDisk();
        owner.toForwarder.hold(!heard);
        site.readLink(5_000);
        await(() -> kbpsIn(shard.end(), tv) == 4_500 && (!heard || tv.kbps == 4_500));
        owner.toForwarder.clear();
        owner.kill();
        site.readLink(ModelShard.UPLINK_KBPS);

        await(startAllAgain(disk)::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(tv.kbps).isEqualTo(4_500);
        await(() -> tv.kbps == GOAL_KBPS && deliveredKbps(tv) == GOAL_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"CRITICAL, false", "CRITICAL, true", "STANDARD, false", "STANDARD, true", "BASIC, false", "BASIC, true"
    })
    void aStoredJoinComesBeforeALaterCutAndParksOnlyALowerPriority(Priority priority, boolean ownerLives) {
        site.refusesEarlierRequests = true;
        ModelViewer joiner = site.addViewer("tv", priority);
        Request join = sendUnconfirmed(joiner, 2);

        if (ownerLives) {
            restartUnderTheOwner(forwarder.ownDisk());
        } else {
            startAllAgain(forwarder.ownDisk());
        }
        site.readLink(LOWEST_KBPS);
        await(() -> joiner.pending == null);

        assertThat(joiner.admitted).isSameAs(join);
        assertThat(deliveredKbps(joiner)).isEqualTo(priority == Priority.CRITICAL ? LOWEST_KBPS : 0);
        assertThat(deliveredKbps(tv)).isEqualTo(priority == Priority.CRITICAL ? 0 : LOWEST_KBPS);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, false", "2, 1, false", "1, 2, true", "2, 1, true"})
    void amongEqualsTheCutParksThoseInDoubtThoughTheyAreMore(int watched, int asked, boolean sinksLater) {
        watch(tv, watched);
        run(1_000);
        ModelViewer another = site.addViewer("tv", Priority.STANDARD);
        sendUnconfirmed(newcomer, asked);
        sendUnconfirmed(another, asked);
        owner.kill();
        site.readLink(sinksLater ? 5_000 : LOWEST_KBPS);
        ModelAgent successor = startAllAgain(forwarder.ownDisk());
        await(() -> shard.end().owner().getEpoch() == 2);
        site.readLink(LOWEST_KBPS);

        await(successor::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(LOWEST_KBPS);
        assertThat(deliveredKbps(newcomer)).isEqualTo(deliveredKbps(another)).isZero();
    }

    @Test
    void aJoinThatItsLivingOwnerNeverSentIsJudgedAgain() {
        ModelViewer critical = site.addViewer("tv", Priority.CRITICAL);
        Request join = storeUnheard(critical, 2);

        forwarder.restart(forwarder.ownDisk());
        site.readLink(LOWEST_KBPS);
        run(10);
        owner.hearsControllers = true;

        await(() -> critical.refused == join);
        assertThat(deliveredKbps(tv)).isEqualTo(LOWEST_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdmissionOutlastsTheDiskAndEveryAgent(boolean emptyDisk) {
        int disk = forwarder.ownDisk();
        watch(newcomer, 2);
        assertThat(shard.base().contains(newcomer.id)).isFalse();

        await(startAllAgain(emptyDisk ? 0 : disk)::owns);

        assertThat(holds(forwarder.table, newcomer.admitted)).isTrue();
    }

    /** Once every agent has handed its copy back, the table may be cut from. That shows only that nobody was told of more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFallbackOnARestartedForwarderDropsNoJoinThatALostDiskHadDelivered(boolean ownerLives) {
        site.refusesEarlierRequests = true;
        int oldDisk = forwarder.ownDisk();
        owner.forwarderEvents.hold(true);
        Request join = site.ask(newcomer, 2);
        await(() -> holds(forwarder.table, join));
        shard.hasQuorum = false;
        forwarder.restart(oldDisk);
        owner.forwarderEvents.hold(false);
        run(20);
        site.readLink(5_000);
        await(() -> forwarder.fallback != null);
        site.readLink(ModelShard.UPLINK_KBPS);

        shard.hasQuorum = true;
        if (!ownerLives) {
            startAllAgain(forwarder.ownDisk());
        }
        await(() -> forwarder.table.owner().getEpoch() > 1);

        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
        await(() -> newcomer.admitted == join);
    }

    @Test
    void aStoredRaiseDoesNotUndoAStandbysFallback() {
        ModelAgent standby = standby();
        storeARaise(false);
        owner.kill();
        site.readLink(700);
        await(() -> tv.kbps == LOWEST_KBPS);
        standby.kill();
        site.readLink(ModelShard.UPLINK_KBPS);

        await(startAllAgain(forwarder.ownDisk())::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(LOWEST_KBPS);
    }

    @Test
    void norDoesAnOpeningThatWasMadeWithoutAnEarlyCut() {
        shard.hasQuorum = false;
        site.readLink(5_000);
        await(() -> tv.kbps == 4_500);
        int diskWithTheCut = forwarder.ownDisk();
        owner.kill();
        run(100);
        site.readLink(ModelShard.UPLINK_KBPS);
        shard.hasQuorum = true;
        storeAnOpeningAndDie(startAllAgain(0));
        assertThat(kbpsIn(shard.end(), tv)).isEqualTo(GOAL_KBPS);

        await(startAllAgain(diskWithTheCut)::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(4_500);
    }

    /** That release named no source, and its owner may have delivered the opening to a disk that is lost. */
    @Test
    void aJoinInAnOpeningThat070StoredIsKeptAndNobodyIsRaised() {
        int disk = storeARaise(false);
        Request join = sendUnconfirmed(newcomer, 2);
        storeAnOpeningAndDie(startAllAgain(disk));
        KeptSite.Builder kept = shard.keeper.toMessage().toBuilder();
        ChainStep opening = Steps.parse(kept.getChain().getTail(0));
        kept.getChainBuilder()
                .setTail(0, opening.toBuilder().clearSource().build().toByteString());
        shard.keeper = new ChainKeeper(kept.build());

        await(startAllAgain(disk)::owns);

        assertThat(deliveredKbps(tv)).isEqualTo(800);
        await(() -> newcomer.admitted == join);
    }

    /** Returns the disk from just before it. */
    private int storeARaise(boolean heard) {
        lowerLink(tv, 800);
        int disk = forwarder.ownDisk();
        owner.toForwarder.hold(!heard);
        tv.link = ModelSite.FAST;
        await(() -> kbpsIn(shard.end(), tv) == GOAL_KBPS && (!heard || tv.kbps == GOAL_KBPS));
        owner.toForwarder.clear();
        return disk;
    }

    /** The request is stored, and its install is lost. */
    private Request sendUnconfirmed(ModelViewer viewer, int channel) {
        owner.toForwarder.hold(true);
        Request request = site.ask(viewer, channel);
        await(() -> holds(shard.end(), request));
        run(2 * site.tripMs);
        owner.toForwarder.clear();
        return request;
    }

    private void restartUnderTheOwner(int disk) {
        forwarder.restart(disk);
        owner.toForwarder.hold(false);
    }

    private void storeAnOpeningAndDie(ModelAgent agent) {
        await(() -> shard.end().owner().getEpoch() == 2);
        agent.kill();
    }
}
