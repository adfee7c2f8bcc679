package tv.tiercast.lab.stages;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.CutStage;

class StageTimesTest {
    @Test
    void joinsTheMarksOfAMachinesProcessesIntoCuts(@TempDir Path logs) throws IOException {
        Files.writeString(logs.resolve("viewers.log"), """
                stage MEASURED 1 1000
                stage MEASURED 2 1000
                a line about something else
                stage MEASURED 1 2000000
                stage MEASURED 1 4000000
                """);
        Files.writeString(logs.resolve("forwarder.log"), """
                stage DELIVERED 3 500
                stage DELIVERED 2 6000
                stage DELIVERED 1 4000
                stage DELIVERED 1 9000
                stage DELIVERED 1 4001500
                """);
        StageTimes times = new StageTimes();
        times.read(logs);

        StageTimes.Span fit = new StageTimes.Span("fit", CutStage.MEASURED, CutStage.DELIVERED, 0);
        assertThat(times.timesMs(fit, true)).containsExactly(3.0, 5.0);
        assertThat(times.timesMs(fit, false)).containsExactly(1.5);
    }
}
