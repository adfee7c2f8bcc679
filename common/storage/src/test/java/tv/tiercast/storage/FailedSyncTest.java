package tv.tiercast.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

class FailedSyncTest {
    private final World world = new World(1);
    private final Machine machine = world.machine("node").tolerateFailure();
    private final ForgetfulDisk disk = new ForgetfulDisk();
    private final List<Byte> found = new ArrayList<>();

    @Test
    void whatIsReadBackAfterAFailedSyncSurvivesAPowerLoss() throws IOException {
        AppendLog log = restart();
        append(log, 0);
        append(log, 1); // the log has now moved to its next file, so the sync that fails is a batch's
        disk.failing = true;
        append(log, 2);
        assertThat(machine.isRunning()).isFalse();

        disk.failing = false;
        append(restart(), 3);
        assertThat(found).containsExactly((byte) 0, (byte) 1, (byte) 2);

        machine.kill();
        disk.files.values().forEach(CachedFile::losePower);
        restart();
        assertThat(found).containsExactly((byte) 0, (byte) 1, (byte) 2, (byte) 3);
    }

    private AppendLog restart() throws IOException {
        Platform platform = machine.boot();
        found.clear();
        return AppendLog.open(platform, disk, "test", (position, record) -> found.add(record.get(0)));
    }

    private void append(AppendLog log, int value) {
        log.append(new byte[] {(byte) value});
        world.runFor(Duration.ofMillis(100));
    }

    /** Like Linux, it counts the bytes of a failed sync as clean, and goes on showing them. */
    private static final class ForgetfulDisk implements Disk {
        final Map<String, CachedFile> files = new TreeMap<>();
        boolean failing;

        @Override
        public DiskFile open(String name) {
            return files.computeIfAbsent(name, unused -> new CachedFile(this));
        }

        @Override
        public List<String> list() {
            return List.copyOf(files.keySet());
        }

        @Override
        public void rename(String from, String to) {
            files.put(to, files.remove(from));
        }

        @Override
        public void delete(String name) {
            files.remove(name);
        }

        @Override
        public void syncFolder() {}

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }
    }

    private static final class CachedFile implements DiskFile {
        private final ForgetfulDisk disk;
        private final BitSet dirty = new BitSet();
        private byte[] cached = {};
        private byte[] durable = {};

        CachedFile(ForgetfulDisk disk) {
            this.disk = disk;
        }

        void losePower() {
            cached = durable.clone();
        }

        @Override
        public long size() {
            return cached.length;
        }

        @Override
        public void read(long position, ByteBuffer into) {
            into.put(cached, (int) position, into.remaining());
        }

        @Override
        public void write(long position, ByteBuffer from) {
            int end = (int) position + from.remaining();
            truncate(Math.max(end, cached.length));
            dirty.set((int) position, end);
            from.get(cached, (int) position, from.remaining());
        }

        @Override
        public void truncate(long size) {
            cached = Arrays.copyOf(cached, (int) size);
        }

        @Override
        public void sync() throws IOException {
            BitSet written = dirty.get(0, cached.length);
            dirty.clear();
            if (disk.failing) {
                throw new IOException("Input/output error");
            }
            durable = Arrays.copyOf(durable, cached.length);
            written.stream().forEach(at -> durable[at] = cached[at]);
        }

        @Override
        public void close() {}
    }
}
