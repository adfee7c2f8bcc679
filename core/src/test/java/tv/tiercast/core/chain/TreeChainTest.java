package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.lineup.LinkTerms;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.testing.OpenBug;

/** A running site gets the branches east and west. The TV is behind east, and the newcomer behind west. */
class TreeChainTest extends ScriptedChain {
    TreeChainTest() {
        site.namesPorts = true;
    }

    @BeforeEach
    void addBranches() {
        watch(newcomer, 1);
        site.configureLinks(ModelShard.UPLINK_KBPS);
        await(() -> forwarder.delivered().tree().size() == 3);
        run(500);
    }

    @Test
    void aBranchsCutIsEarlyAndLeavesTheOtherAlone() {
        shard.hasQuorum = false;
        site.readLink("east", 5_000);
        run(10);

        assertThat(List.of(tv.kbps, newcomer.kbps)).containsExactly(4_500, GOAL_KBPS);
        shard.hasQuorum = true;
        await(() -> kbpsIn(shard.base(), tv) == 4_500);
        assertThat(shard.keeper.delivered().loads())
                .hasToString("13500 kbit/s, 4500 kbit/s on east, 9000 kbit/s on west");
    }

    @Test
    void aStandbyCutsABranchWhenTheOwnerIsDead() {
        standby();
        owner.kill();
        shard.hasQuorum = false;

        site.readLink("west", 1_000);
        await(() -> deliveredKbps(newcomer) == 800);

        assertThat(site.judge.cases).containsKey(ChainJudge.Case.FALLBACK);
        assertThat(deliveredKbps(tv)).isEqualTo(GOAL_KBPS);
    }

    @Test
    void controllersStoreNoStepAboveWhatIsDeclaredForABranch() {
        owner.hearsControllers = false;
        long revision = shard.declare("east", 10_000);
        ModelViewer neighbour = site.addViewer("tv", Priority.STANDARD);
        site.ask(neighbour, 2);
        await(() -> shard.brokenRules.contains(BrokenRule.OVER_THE_DECLARED));

        owner.hearsControllers = true;
        await(() -> neighbour.admitted != null && shard.keeper.isInForce(revision));

        assertThat(tv.kbps + neighbour.kbps).isLessThanOrEqualTo(10_000);
    }

    @Test
    void aDeclarationBindsALinkThatIsTakenAwayAndPutBack() {
        shard.declare("east", 3_000);
        await(() -> tv.kbps == 2_500);
        site.links = List.of();
        site.configure(network -> {});
        await(() -> tv.kbps == GOAL_KBPS);

        site.configureLinks(ModelShard.UPLINK_KBPS);

        await(() -> tv.kbps == 2_500);
    }

    @Test
    void aSmallerLinkParksNobodyAndShrinksOnceItCan() {
        site.configureLinks(100);
        await(() -> tv.kbps == LOWEST_KBPS);
        assertThat(LinkBudgets.effectiveKbps(forwarder.delivered().budget())).endsWith(LOWEST_KBPS, LOWEST_KBPS);
        assertThat(LinkTerms.putsOff(forwarder.delivered().budget())).isTrue();

        watch(tv, 0);

        await(() -> LinkBudgets.effectiveKbps(forwarder.delivered().budget())[1] == 100);
        assertThat(LinkBudgets.configsOf(forwarder.delivered().budget()).get(0).getPutOff())
                .isFalse();
    }

    /** The site cannot know of the ring's cut, so it mends that as soon as it hears. */
    @Test
    void aBranchsEarlyCutKeepsTheRingWithinADeclarationThatIsOnItsWay() {
        owner.hearsControllers = false;
        long revision = shard.declare(10_000);
        site.readLink("east", 5_000);
        await(() -> tv.kbps == 4_500);

        OpenBug.breaks(
                "A branch's cut overfills a link above it.",
                () -> assertThat(forwarder.delivered().loadKbps()).isLessThanOrEqualTo(10_000));
        owner.hearsControllers = true;
        await(() -> shard.keeper.isInForce(revision));
        assertThat(forwarder.delivered().loadKbps()).isLessThanOrEqualTo(10_000);
    }
}
