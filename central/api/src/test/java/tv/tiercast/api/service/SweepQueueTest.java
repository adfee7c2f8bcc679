package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SweepQueueTest {
    private final SweepQueue sweeps = new SweepQueue(Duration.ZERO);

    @Test
    void aSweepThatFindsNoRoomIsCalledBusyAndLosesNone() {
        assertThatThrownBy(() -> sweeps.run(400, () -> sweeps.run(400, () -> sweeps.run(400, () -> "third"))))
                .hasMessageContaining("busy");

        assertThat(sweeps.<String>run(1024, () -> "whole")).isEqualTo("whole");
    }
}
