package tv.tiercast.cli.up;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinuxProcessesTest {
    @ParameterizedTest
    @CsvSource({"S (sleeping), 1, false", "Z (zombie), 12, false", "Z (zombie), 2, false", "Z (zombie), 1, true"})
    void aProcessHasEndedOnlyWithItsLastThread(String state, int threads, boolean ended) {
        String status = "Name:\tjava\nState:\t" + state + "\nTgid:\t456\nThreads:\t" + threads + "\nSigQ:\t0/1\n";

        assertThat(LinuxProcesses.hasEnded(status)).isEqualTo(ended);
    }
}
