package tv.tiercast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadyFileTest {
    @Test
    void aNoteThatTheDiskRefusedIsWrittenOnceItCanBe(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("run/agent");
        Thread retrying = ReadyFile.writeSoon(file).orElseThrow();

        Files.createDirectory(folder.resolve("run"));
        retrying.join(60_000);

        assertThat(ReadyFile.names(file, ProcessHandle.current().pid())).isTrue();
    }
}
