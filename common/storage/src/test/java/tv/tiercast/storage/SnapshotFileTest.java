package tv.tiercast.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

class SnapshotFileTest {
    private static final Path FOLDER = Path.of("data");
    private static final List<ByteBuffer> CHUNKS =
            List.of(ByteBuffer.wrap(new byte[] {1, 2, 3}), ByteBuffer.allocate(0));

    @Test
    void everyFlippedByteAndEveryTruncationIsNoticed(@TempDir Path folder) throws IOException {
        try (Platform platform = RealPlatform.withoutLinks()) {
            Disk disk = platform.disk(folder);
            assertThat(SnapshotFile.read(disk, "state")).isEmpty();
            SnapshotFile.write(disk, "state", CHUNKS);
            assertThat(SnapshotFile.read(disk, "state").orElseThrow())
                    .containsExactly(new byte[] {1, 2, 3}, new byte[0]);
            byte[] good = Files.readAllBytes(folder.resolve("state"));
            for (int at = 0; at < good.length; at++) {
                byte[] flipped = good.clone();
                flipped[at] ^= 1;
                for (byte[] bad : List.of(flipped, Arrays.copyOf(good, at))) {
                    Files.write(folder.resolve("state"), bad);
                    assertThatThrownBy(() -> SnapshotFile.read(disk, "state")).isInstanceOf(DamagedFileException.class);
                }
            }
        }
    }

    @Test
    void aLaterFormatIsRefusedAndNotTakenForDamage(@TempDir Path folder) throws IOException {
        ByteBuffer file = ByteBuffer.allocate(12).putInt(0xD7534E50).putInt(3);
        CRC32C crc = new CRC32C();
        crc.update(file.array(), 0, 8);
        Files.write(folder.resolve("state"), file.putInt((int) crc.getValue()).array());
        try (Platform platform = RealPlatform.withoutLinks()) {
            assertThatThrownBy(() -> SnapshotFile.read(platform.disk(folder), "state"))
                    .isNotInstanceOf(DamagedFileException.class)
                    .hasMessageContaining("snapshot format 3");
        }
    }

    @Test
    void aCrashLeavesTheOldContentsOrTheNew() throws IOException {
        Set<Integer> chunkCounts = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            World world = new World(seed);
            Machine machine = world.machine("node");
            Platform platform = machine.boot();
            Disk disk = platform.disk(FOLDER);
            platform.newLoop("disk").execute(() -> write(disk, CHUNKS));
            world.runFor(Duration.ofMillis(50));
            platform.newLoop("disk").execute(() -> write(disk, CHUNKS.subList(0, 1)));
            world.runFor(Duration.ofNanos(seed * 10_000L));
            machine.powerLoss();
            chunkCounts.add(SnapshotFile.read(machine.boot().disk(FOLDER), "state")
                    .orElseThrow()
                    .size());
        }
        assertThat(chunkCounts).containsExactlyInAnyOrder(1, 2);
    }

    private static void write(Disk disk, List<ByteBuffer> chunks) {
        try {
            SnapshotFile.write(disk, "state", chunks);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
