package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.ledger.SiteTiers;

class ChainedTiersTest extends ScriptedChain {
    private static final SiteTiers TOP_IS_DEAD =
            SiteTiers.newBuilder().addDead(TierFacts.dead(1, GOAL_KBPS)).build();

    @Test
    void aDeadTierStaysDeadUnderANewOwnerUntilItsForwarderSaysOtherwise() {
        ModelAgent standby = standby();
        owner.found = TOP_IS_DEAD;
        await(() -> tv.kbps == 4_500);
        replaceOwnerBy(standby);
        run(10_000);
        assertThat(tv.kbps).isEqualTo(4_500);

        standby.found = SiteTiers.getDefaultInstance();
        await(() -> tv.kbps == GOAL_KBPS);
    }

    @Test
    void aDeathWaitsForAQuorumAndIsNoPartOfAnEarlyCut() {
        shard.hasQuorum = false;
        owner.found = TOP_IS_DEAD;
        run(200);
        assertThat(tv.kbps).isEqualTo(GOAL_KBPS);

        site.readLink(5_000);
        run(10);
        assertThat(tv.kbps).isEqualTo(4_500);
        assertThat(forwarder.delivered().budget().hasTiers()).isFalse();
        shard.hasQuorum = true;
        await(() -> forwarder.delivered().budget().getTiers().equals(TOP_IS_DEAD));
    }
}
