package tv.tiercast.simulator;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

class SimDiskTest {
    private static final Path FOLDER = Path.of("data");

    @Test
    void aWriteIsSafeOnlyOnceItsSyncHasReturned() throws IOException {
        Set<Long> sizesWhenUnconfirmed = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            World world = new World(seed);
            Machine machine = world.machine("m");
            machine.disk().setSyncTime(ofMillis(10));
            Platform platform = machine.boot();
            DiskFile file = create(platform.disk(FOLDER));
            Loop main = platform.newLoop("main");
            AtomicBoolean confirmed = new AtomicBoolean();
            platform.newLoop("disk").execute(() -> {
                append(file);
                main.execute(() -> confirmed.set(true));
            });
            world.runFor(ofMillis(10));
            machine.powerLoss();
            world.runFor(ofMillis(10));

            long size = machine.boot().disk(FOLDER).open("log").size();
            if (confirmed.get()) {
                assertThat(size).isEqualTo(4);
            } else {
                sizesWhenUnconfirmed.add(size);
            }
        }
        assertThat(sizesWhenUnconfirmed).contains(0L, 2L, 4L);
    }

    @Test
    void aDiskCanBeOldEmptyCorruptOrFull() throws IOException {
        Machine machine = new World(1).machine("m");
        DiskFile file = create(machine.boot().disk(FOLDER));
        append(file);
        SimDisk.Copy old = machine.disk().copy();
        machine.disk().fill(1);
        assertThatThrownBy(() -> append(file)).hasMessageContaining("No space left");

        machine.kill();
        machine.disk().restore(old);
        assertThat(machine.disk().corruptByte(name -> true)).isTrue();
        DiskFile restored = machine.boot().disk(FOLDER).open("log");
        ByteBuffer read = ByteBuffer.allocate((int) restored.size());
        restored.read(0, read);
        assertThat(read.array()).hasSize(4).isNotEqualTo(new byte[4]);

        machine.kill();
        machine.disk().erase();
        assertThat(machine.boot().disk(FOLDER).list()).isEmpty();
    }

    private static DiskFile create(Disk disk) throws IOException {
        DiskFile file = disk.open("log");
        disk.syncFolder();
        return file;
    }

    private static void append(DiskFile file) {
        try {
            file.write(file.size(), ByteBuffer.allocate(4));
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
