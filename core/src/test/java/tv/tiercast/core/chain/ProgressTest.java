package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Limits that never settle, on a path that is too slow for early cuts. */
class ProgressTest extends ScriptedChain {
    private static final long ROUND_TRIP_MS = 600;

    @BeforeEach
    void slowThePath() {
        site.tripMs = ROUND_TRIP_MS / 2;
        run(2_000);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCutGetsThroughThoughTheLimitHasSunkBelowIt(boolean declared, boolean opening) {
        beginOpeningIf(opening);

        new RestlessLimit(site, declared, ModelShard.UPLINK_KBPS, () -> true);
        run(5 * ROUND_TRIP_MS / 2);

        assertThat(tv.kbps).isLessThan(GOAL_KBPS);
        assertThat(owner.owns()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aLimitThatFlapsWithEveryStepIsFittedAndLetsRequestsThrough(boolean declared, boolean opening) {
        beginOpeningIf(opening);

        new RestlessLimit(site, declared, ModelShard.UPLINK_KBPS, () -> false);
        site.ask(newcomer, 2);
        run(10 * ROUND_TRIP_MS);

        assertThat(tv.kbps).isLessThan(GOAL_KBPS);
        assertThat(newcomer.pending).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRequestIsNotVoidedForEverWithTheResumptionsThatEachFlapBrings(boolean declared) {
        site.readLink(0);
        await(() -> tv.kbps == 0);
        site.readLink(ModelShard.UPLINK_KBPS);

        new RestlessLimit(site, declared, ModelShard.UPLINK_KBPS, () -> false);
        site.ask(newcomer, 2);
        run(10 * ROUND_TRIP_MS);

        assertThat(newcomer.pending).isNull();
    }

    @Test
    void shortDipsThatAreFarApartMoveNobody() {
        for (int dip = 0; dip < 5; dip++) {
            dip();
            run(SiteLimits.CALM_MS + ROUND_TRIP_MS);
        }

        assertThat(site.judge.cases).doesNotContainKey(ChainJudge.Case.STORED_CUT);
    }

    @Test
    void norDoesTheThirdInARowIfItsCutHasWaitedOutASilence() {
        for (int dip = 0; dip < 3; dip++) {
            run(3 * ROUND_TRIP_MS);
            dip();
        }
        owner.reachControllers(false);
        run(3_000);

        owner.reachControllers(true);
        run(5_000);

        assertThat(site.judge.cases).doesNotContainKey(ChainJudge.Case.STORED_CUT);
    }

    private void dip() {
        site.readLink(5_000);
        run(100);
        site.readLink(ModelShard.UPLINK_KBPS);
    }

    private void beginOpeningIf(boolean opening) {
        if (opening) {
            forwarder.restart(forwarder.ownDisk());
            await(() -> shard.keeper.granted().getEpoch() == 2);
        }
    }
}
