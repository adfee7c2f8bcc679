package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RealDiskTest {
    @Test
    void theFilesThatANodeMakesOrFindsAreClosedToOtherUsers(@TempDir Path folder) throws IOException {
        for (String name : List.of("old", "torn", "foreign")) {
            Files.setPosixFilePermissions(
                    Files.createFile(folder.resolve(name)), PosixFilePermissions.fromString("rw-r--r--"));
        }
        try (RealDisk disk = new RealDisk(folder)) {
            disk.open("new").close();
            disk.open("old").close();
            disk.rename("torn", "torn.damaged");
        }
        for (String name : List.of("new", "old", "torn.damaged")) {
            assertThat(modeOf(folder.resolve(name))).as(name).isEqualTo("rw-------");
        }
        assertThat(modeOf(folder.resolve("foreign"))).isEqualTo("rw-r--r--");
    }

    private static String modeOf(Path file) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    }
}
