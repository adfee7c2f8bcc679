package tv.tiercast.replication.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulsePaceTest {
    private final PulsePace pace = new PulsePace(0);
    private long nowMs;

    @Test
    void stallsThatAreFarApartCostNoPulse() {
        for (int spell = 0; spell < 3; spell++) {
            assertThat(pulsesAfterAStall(200)).isEqualTo(40);
        }
    }

    @Test
    void shortSpellsGetOnePulseEachUntilOneLasts() {
        assertThat(pulsesAfterAStall(40)).isEqualTo(8);
        assertThat(pulsesAfterAStall(40)).isEqualTo(1);
        assertThat(pulsesAfterAStall(40)).isEqualTo(1);
        assertThat(pulsesAfterAStall(200)).isEqualTo(31);
    }

    private int pulsesAfterAStall(long spellMs) {
        nowMs += 400;
        int pulses = 0;
        for (long endMs = nowMs + spellMs; nowMs < endMs; nowMs += FailureDetector.TICK_MS) {
            pulses += pace.isDueAtTick(nowMs) ? 1 : 0;
        }
        return pulses;
    }
}
