package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.chain.ChainJudge.Case;

/** The real rules of owner, replica and forwarder under random faults. {@link ChainCampaign} plays other seeds. */
class ChainFuzzTest {
    private static final int SEEDS = 300;

    @Test
    void noFaultBreaksAPromise() {
        Map<Case, Integer> cases = new ConcurrentSkipListMap<>();

        for (ChainMix mix : ChainMix.values()) {
            assertThat(ChainCampaign.findings(mix, 0, SEEDS, cases))
                    .as("%s", mix)
                    .isEmpty();
        }

        assertThat(cases).containsOnlyKeys(Case.values());
    }

    @ParameterizedTest
    @CsvSource({"580", "1707"})
    void anOpeningDeliversAStoredChangeOfChannelThatALostFallbackHadShadowed(long seed) {
        assertThat(new FuzzedChain(ChainMix.LONE, seed).play()).containsKey(Case.OPENING_FROM_TABLE);
    }

    @ParameterizedTest
    @CsvSource({
        "REFUSES_WHAT_WAS_PLANNED, a refused request took effect",
        "TELLS_WHAT_IS_PLANNED, told before it was delivered",
        "NEVER_ENDS_ITS_LEASE, a site that is out of touch cut early"
    })
    void aPlantedFaultIsFound(ModelSite.PlantedFault fault, String finding) {
        Map<Long, String> findings = Seeds.findings(0, SEEDS / 3, seed -> {
            FuzzedChain chain = new FuzzedChain(ChainMix.RIVALS, seed);
            chain.site.plantedFault = fault;
            chain.play();
        });

        assertThat(findings.values()).anyMatch(found -> found.startsWith(finding));
    }
}
