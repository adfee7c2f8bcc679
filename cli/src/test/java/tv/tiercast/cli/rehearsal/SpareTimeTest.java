package tv.tiercast.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareTimeTest {
    private long waitedNanos;
    private final SpareTime spare = new SpareTime(() -> waitedNanos);

    @Test
    void aRestFollowsOnlyNewWaitsAndIsBounded() {
        assertThat(spare.restMs()).isZero();

        waitedNanos += 5_000_000;
        assertThat(spare.restMs()).isEqualTo(100);
        assertThat(spare.restMs()).isZero();

        waitedNanos += 60_000_000_000L;
        assertThat(spare.restMs()).isEqualTo(2_000);
    }

    @Test
    void aMachineIsFullIfAMomentsWorkWaitsForACore() {
        assertThat(spare.findsMachineFull()).isFalse();
        assertThat(new SpareTime(() -> waitedNanos += 8_000_000).findsMachineFull())
                .isTrue();
    }
}
