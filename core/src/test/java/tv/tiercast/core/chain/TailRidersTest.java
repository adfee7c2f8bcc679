package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;

class TailRidersTest {
    private final Chain chain = new Chain(new Ledger(0));
    private final TailRiders riders = new TailRiders();

    @Test
    void eachRiderCountsAsARecordUntilItIsDelivered() {
        riders.onPlanned(1, 200);
        riders.onPlanned(2, 58);
        assertThat(riders.room(chain)).isZero();

        chain.base().apply(Steps.skipping(0, 1));

        assertThat(riders.room(chain)).isEqualTo(VersionSpans.PLANNING - 57);
    }

    @Test
    void orUntilItIsVoided() {
        riders.onPlanned(1, 11);
        riders.onPlanned(2, 100);

        riders.onVoided(1);

        assertThat(riders.room(chain)).isEqualTo(VersionSpans.PLANNING - 10);
    }
}
