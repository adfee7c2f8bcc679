package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorFileTest {
    /** A hard link sees what the other side of a mount would. */
    @Test
    void theFileItselfIsKeptUpToDate(@TempDir Path folder) throws IOException {
        Path outside = Files.writeString(folder.resolve("outside"), "1800000000000-12345");
        CursorFile.save(Files.createLink(folder.resolve("cursor"), outside), "1800000000001-0");
        assertThat(CursorFile.open(outside)).isEqualTo("1800000000001-0");
    }
}
