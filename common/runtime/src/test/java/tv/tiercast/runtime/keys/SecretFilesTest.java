package tv.tiercast.runtime.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
    @TempDir
    Path root;

    @Test
    void syncsEveryFolderThatGainsAName() throws IOException {
        Path file = root.resolve("keys/ca/key.pem");
        Path syncs = root.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            SecretFiles.write(file, "secret");
            recording.dump(syncs);
        }

        assertThat(RecordingFile.readAllEvents(syncs))
                .extracting(sync -> sync.getString("path"))
                .contains(root.toString(), root + "/keys", root + "/keys/ca");
        assertThat(file).hasContent("secret");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aFailedWriteLeavesNoCopyOfTheSecret() throws IOException {
        Path taken = Files.createDirectory(root.resolve("backup"));

        assertThatThrownBy(() -> SecretFiles.write(taken, "secret")).isInstanceOf(UncheckedIOException.class);

        assertThat(root.toFile().list()).containsExactly("backup");
    }

    @Test
    void filesThatBelongTogetherAreWrittenAllOrNotAtAll() throws IOException {
        Path node = root.resolve("node");
        Map<String, String> secondFails = ImmutableMap.of("key", "second", "x".repeat(300), "a name too long");

        assertThatThrownBy(() -> SecretFiles.writeAll(node, secondFails)).isInstanceOf(UncheckedIOException.class);
        assertThat(node).doesNotExist();

        SecretFiles.writeAll(node, Map.of("key", "first"));
        assertThatThrownBy(() -> SecretFiles.writeAll(node, secondFails)).isInstanceOf(UncheckedIOException.class);
        assertThat(node.resolve("key")).hasContent("first");

        SecretFiles.writeAll(node, Map.of("key", "third"));
        assertThat(node.resolve("key")).hasContent("third");
        assertThat(root.toFile().list()).containsExactly("node");
        assertThat(node.toFile().list()).containsExactly("key");
    }
}
