package tv.tiercast.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.BadInputException;

class HistoryTest {
    private final List<SiteEvent> events = IntStream.range(0, 20)
            .mapToObj(site -> SiteEvent.newBuilder()
                    .setAtUs(site - 10)
                    .setSite(site)
                    .setForwarderUp(false)
                    .build())
            .toList();

    @TempDir
    Path folder;

    @BeforeEach
    void write() {
        try (HistoryWriter<RunEvent> run = HistoryWriter.forRun(HistoryStore.inRunFolder(folder));
                HistoryWriter<SiteEvent> part = HistoryWriter.forPart(HistoryStore.inRunFolder(folder), "a")) {
            run.write(RunEvent.newBuilder().setHeader(RunHeader.newBuilder()).build());
            run.write(RunEvent.newBuilder().setWindow(Window.newBuilder()).build());
            events.forEach(part::write);
        }
    }

    @Test
    void readsBackWhatWasWritten() {
        assertThat(read()).isEqualTo(events);
    }

    @Test
    void aPartCutShortAnywhereIsRefused() throws IOException {
        byte[] whole = Files.readAllBytes(part());
        for (int length = 0; length < whole.length; length++) {
            Files.write(part(), Arrays.copyOf(whole, length));
            assertThatThrownBy(this::read)
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("part-a.history: it is cut short");
        }
    }

    @Test
    void anUnknownVersionIsRefused() throws IOException {
        byte[] bytes = Files.readAllBytes(part());
        bytes[4] = 9;
        Files.write(part(), bytes);
        assertThatThrownBy(this::read).isInstanceOf(BadInputException.class).hasMessageContaining("version 9");
    }

    private Path part() {
        return folder.resolve("history/part-a.history");
    }

    private List<SiteEvent> read() {
        History history = History.open(HistoryStore.inRunFolder(folder));
        List<SiteEvent> read = new ArrayList<>();
        history.parts().forEach(part -> history.readPart(part, read::add));
        return read;
    }
}
