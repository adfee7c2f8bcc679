package tv.tiercast.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tv.tiercast.forwarder.linux.KernelLinks.State;

@EnabledOnOs(OS.LINUX)
class InterfaceGaugeTest {
    @Test
    void aSpeedThatBecomesUnknownStandsUntilTheInterfaceIsAnother() {
        InterfaceGauge gauge = new InterfaceGauge("eth0/unshaped");
        gauge.read(new State(7, true, OptionalLong.of(100_000), false));

        assertThat(gauge.read(new State(7, true, OptionalLong.empty(), false)))
                .matches(reading -> reading.kbps() == 100_000 && reading.inDoubt());
        assertThat(gauge.read(new State(8, true, OptionalLong.empty(), false)))
                .matches(reading -> reading.kbps() == CapacityGauge.UNLIMITED && !reading.inDoubt());
    }
}
