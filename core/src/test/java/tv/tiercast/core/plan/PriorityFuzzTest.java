package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.Seeds;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Small sites against a brute-force statement of the promises. {@code -Dseeds=N -Dseed=FIRST} plays others, on all cores;
 * with one seed, a finding comes with its whole story.
 */
class PriorityFuzzTest {
    private static final long FIRST = Long.getLong("seed", -500);
    private static final long SEEDS = Long.getLong("seeds", 2_500);

    @Test
    void noRecordBreaksPriorityOrFreshness() {
        LongAdder records = new LongAdder();
        StringBuilder story = SEEDS == 1 ? new StringBuilder() : null;

        Map<Long, String> findings = Seeds.findings(
                FIRST,
                SEEDS,
                seed -> records.add(new FuzzedSite(FuzzMix.DEFAULT, seed, false, story)
                        .play()
                        .size()));

        System.out.printf(
                "%s%,d records judged, %d findings%n", story == null ? "" : story, records.sum(), findings.size());
        assertThat(findings).isEmpty();
        assertThat(records.sum()).isGreaterThan(100 * SEEDS);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "RIDES", "WOBBLE", "VOIDS", "FAVOURED", "PARKING", "RENEWALS"})
    void noRecordOfABusierSiteDoesEither(FuzzMix mix) {
        assertThat(Seeds.findings(FIRST, (SEEDS + 19) / 20, seed -> new FuzzedSite(mix, seed, false, null).play()))
                .isEmpty();
    }

    @Test
    void noRecordOfAnOrdinarySitesBadEveningDoesEither() {
        assertThat(Seeds.findings(
                        FIRST,
                        (SEEDS + 99) / 100,
                        seed -> assertThat(new FuzzedEvening(seed, null).play()).isGreaterThan(20)))
                .isEmpty();
    }

    /** The budget returns just before a restless site's raises are due, and each raise makes room for another. */
    @Test
    void aRiseDelaysNobodyForWhomTheOldBudgetHadRoom() {
        assertThat(new FuzzedEvening(2563, null).play()).isPositive();
    }

    /** Seeds that once found something. Most now draw other steps, so {@link RareStatesTest} keeps such findings. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                10649, 20347, 30520, 32325, 1041031, 1125639, 1133521, 1401883, 502013, 13611280, 13817520, 13819040,
                13909747, -286, -316, -339, -13321
            })
    void rareStatesKeepThePromises(long seed) {
        assertThat(new FuzzedSite(FuzzMix.DEFAULT, seed, false, null).play()).isNotEmpty();
    }

    @Test
    void nobodyRisesBesideAHigherPriorityThatWaits() {
        assertThat(Seeds.findings(396, 1, seed -> new FuzzedSite(FuzzMix.SILENCE, seed, false, null).play()))
                .isEmpty();
    }

    /** Viewers with different devices could share a tier above both of theirs. */
    @ParameterizedTest
    @CsvSource({"RIDES, 88100541", "WOBBLE, 88100670"})
    void noFitOpensAGroupForRidersWithAHigherPrioritysRoom(FuzzMix mix, long seed) {
        assertThat(new FuzzedSite(mix, seed, false, null).play()).isNotEmpty();
    }

    /** The other planner keeps no survey, and runs the full solve on every record. */
    @Test
    void theShortCutsChangeNoDecision() {
        assertThat(Seeds.findings(FIRST, (SEEDS + 9) / 10, seed -> {
                    List<SiteRecord> quick = new FuzzedSite(FuzzMix.DEFAULT, seed, false, null).play();
                    List<SiteRecord> full = new FuzzedSite(FuzzMix.DEFAULT, seed, true, null).play();
                    for (int i = 0; i < quick.size(); i++) {
                        assertThat(quick.get(i).getChangesList())
                                .containsExactlyInAnyOrderElementsOf(full.get(i).getChangesList());
                        assertThat(quick.get(i).getRefusalsList())
                                .isEqualTo(full.get(i).getRefusalsList());
                    }
                }))
                .isEmpty();
    }
}
