package tv.tiercast.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.vitals.LossSpell;

class LossSpellsTest {
    private final LossSpells spells = new LossSpells();
    private long nowMs;

    @Test
    void aLostPacketNowAndThenIsNoSpell() {
        for (int i = 0; i < 5; i++) {
            hear(Figures.of(1, 400, 26_000), 1_100);
            hear(Figures.of(1, 400, 0), 5_000);
        }

        assertThat(spells.remembered(nowMs)).isEmpty();
    }

    @Test
    void onlyTheHeavyPartOfASpellIsMarkedSo() {
        hear(Figures.of(7, 400, 2_000), 10_000);
        hear(Figures.of(7, 400, 50_000), 5_000);
        hear(Figures.of(7, 400, 2_000), 10_000);

        assertThat(spells.remembered(nowMs))
                .extracting(LossSpell::getHeavy, LossSpell::getFromMs, LossSpell::getUntilMs)
                .containsExactly(tuple(true, 10_100L, 15_000L), tuple(false, 100L, 25_000L));
    }

    @Test
    void aLossThatHasLastedLongEnoughToLowerAViewerIsListed() {
        hear(Figures.of(7, 400, 300_000), 1_900);

        assertThat(spells.remembered(nowMs)).anyMatch(LossSpell::getHeavy);
    }

    @Test
    void whenEveryChannelLosesTheHeavySpellsAreKept() {
        MeasuredLoss.Builder all = MeasuredLoss.newBuilder();
        for (int channel = 1; channel <= 400; channel++) {
            all.mergeFrom(Figures.of(channel, 400, 50_000));
        }

        hear(all.build(), 20_000);

        assertThat(spells.remembered(nowMs))
                .hasSize(512)
                .filteredOn(spell -> spell.getHeavy() && spell.getFromMs() == 100)
                .hasSize(400);
    }

    private void hear(MeasuredLoss loss, long forMs) {
        for (long untilMs = nowMs + forMs; nowMs < untilMs; ) {
            nowMs += 100;
            spells.onMeasured(loss, nowMs);
        }
    }
}
