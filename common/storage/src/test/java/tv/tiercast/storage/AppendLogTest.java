package tv.tiercast.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

class AppendLogTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 150));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void crashesKeepAPrefixWithEveryConfirmedRecord(long seed) throws IOException {
        Rig rig = new Rig(seed);
        for (int life = 0; life < 5; life++) {
            rig.open();
            assertThat(rig.found.size()).isGreaterThanOrEqualTo(rig.confirmed);
            rig.assertFoundIsPrefix();
            rig.written.subList(rig.found.size(), rig.written.size()).clear();
            rig.append(rig.random.nextInt(40));
            rig.machine.kill();
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void damageIsReportedOrCostsNothing(long seed) throws IOException {
        Rig rig = new Rig(seed);
        rig.open();
        rig.append(60);
        rig.settle();
        rig.append(1);
        rig.settle();
        List<String> files = rig.disk.list();
        try (DiskFile file = rig.disk.open(files.get(rig.random.nextInt(files.size())))) {
            byte[] noise = new byte[1 + rig.random.nextInt(8)];
            rig.random.nextBytes(noise);
            file.write(rig.random.nextLong(file.size() + 1), ByteBuffer.wrap(noise));
            file.sync();
        }
        rig.settle();
        rig.machine.kill();
        try {
            rig.open();
            assertThat(rig.found).hasSize(61);
        } catch (DamagedFileException e) {
            assertThat(e).hasMessageContaining("test-v1-");
        }
        rig.assertFoundIsPrefix();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noiseYieldsNoRecord(long seed) throws IOException {
        Rig rig = new Rig(seed);
        ByteBuffer noise = ByteBuffer.allocate(400);
        while (noise.hasRemaining()) {
            int[] words = {0xD74C4F47, 0, rig.random.nextInt(64), rig.random.nextInt()};
            noise.putInt(words[rig.random.nextInt(words.length)]);
        }
        rig.plant("test-v1-000000000001.log", noise.flip());
        rig.open();
        assertThat(rig.found).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBadByteInTheLastConfirmedWriteIsDamage(boolean restarted) throws IOException {
        Rig rig = new Rig(1);
        rig.open();
        rig.append(1);
        rig.settle();
        if (restarted) {
            rig.machine.powerLoss();
            rig.open();
        }
        for (String name : rig.disk.list()) {
            try (DiskFile file = rig.disk.open(name)) {
                if (file.size() > 0) {
                    file.write(Batch.HEADER_BYTES, ByteBuffer.wrap(new byte[] {1}));
                    file.sync();
                }
            }
        }
        rig.settle();
        rig.machine.kill();
        assertThatThrownBy(rig::open).isInstanceOf(DamagedFileException.class);
    }

    /** The power loss can take the seal behind that write, whose damage then passes for a torn write. */
    @Test
    void aBadByteInTheLastWriteBeforeAPowerLossIsNeverReadAsARecord() throws IOException {
        for (long seed = 0; seed < 20; seed++) {
            Rig rig = new Rig(seed);
            rig.open();
            rig.append(1);
            rig.world.runUntil("the confirmation", Duration.ofSeconds(1), () -> rig.confirmed == 1);
            rig.machine.powerLoss();
            Disk disk = rig.machine.boot().disk(Path.of("data"));
            for (String name : disk.list()) {
                try (DiskFile file = disk.open(name)) {
                    if (file.size() > 0) {
                        file.write(Batch.HEADER_BYTES, ByteBuffer.wrap(new byte[] {1}));
                        file.sync();
                    }
                }
            }
            rig.settle();
            rig.machine.kill();

            assertThat(catchThrowable(rig::open))
                    .as("seed %d", seed)
                    .satisfiesAnyOf(
                            refusal -> assertThat(refusal).isNull(),
                            refusal -> assertThat(refusal).isInstanceOf(DamagedFileException.class));
            assertThat(rig.found).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void aWriteTakesOneSyncEvenWhereAFileEnds() throws IOException {
        Rig rig = new Rig(1);
        rig.open();
        rig.machine.disk().setSyncTime(Duration.ofMillis(100));
        for (int i = 0; i < 200; i++) {
            rig.world.runFor(Duration.ofSeconds(1));
            rig.log.append(new byte[20_000]);
            rig.world.runFor(Duration.ofMillis(155)); // a simulated sync takes up to one and a half times its length

            assertThat(rig.log.isWaitingForDisk()).isFalse();
        }
        assertThat(rig.disk.list()).hasSizeGreaterThan(5);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aLogWhoseRecordsAreAllDroppedKeepsItsPosition(long seed) throws IOException {
        Rig rig = new Rig(seed);
        rig.open();
        rig.settle();
        for (int i = 0; i <= seed % 5; i++) {
            rig.log.append(new byte[20_000]);
            rig.settle();
        }
        long end = rig.log.end();
        rig.log.dropBefore(end);
        rig.settle();
        rig.machine.powerLoss();
        rig.open();

        assertThat(rig.log.end()).isEqualTo(end);
    }

    @Test
    void droppingFreesWholeFilesAndKeepsLaterRecords() throws IOException {
        Rig rig = new Rig(1);
        rig.open();
        rig.append(200);
        long position = rig.log.end();
        rig.append(20);
        rig.settle();
        rig.log.dropBefore(position);
        rig.settle();
        rig.machine.kill();
        rig.open();
        assertThat(rig.log.start()).isPositive().isLessThanOrEqualTo(position);
        assertThat(rig.found)
                .hasSizeLessThan(220)
                .endsWith(rig.written.subList(200, 220).toArray(ByteBuffer[]::new));
    }

    @Test
    void aMissingFileInTheMiddleIsDamage() throws IOException {
        Rig rig = new Rig(2);
        rig.open();
        rig.append(200);
        rig.settle();
        rig.disk.delete(rig.disk.list().get(1));
        rig.disk.syncFolder();
        rig.settle();
        rig.machine.kill();
        assertThatThrownBy(rig::open).isInstanceOf(DamagedFileException.class).hasMessageContaining("follows");
    }

    @Test
    void aLaterFormatIsRefused() throws IOException {
        Rig rig = new Rig(3);
        rig.plant("test-v2-1.log", ByteBuffer.allocate(1));
        assertThatThrownBy(rig::open).hasMessageContaining("log format 2");
    }

    @Test
    void aFullDiskStopsTheNodeAndConfirmsNothingMore() throws IOException {
        Rig rig = new Rig(4);
        rig.machine.tolerateFailure();
        rig.open();
        rig.machine.disk().fill(100);
        rig.append(100);
        assertThat(rig.machine.failure().orElseThrow()).hasMessageContaining("cannot write the test log");
        rig.machine.disk().unfill();
        rig.open();
        assertThat(rig.found.size()).isGreaterThanOrEqualTo(rig.confirmed);
    }

    private static final class Rig {
        final World world;
        final Machine machine;
        final SplittableRandom random;
        final List<ByteBuffer> written = new ArrayList<>();
        final List<ByteBuffer> found = new ArrayList<>();
        int confirmed;
        Disk disk;
        Loop loop;
        AppendLog log;

        Rig(long seed) {
            world = new World(seed);
            machine = world.machine("node");
            random = world.random();
        }

        void open() throws IOException {
            Platform platform = machine.boot();
            disk = platform.disk(Path.of("data"));
            loop = platform.newLoop("test");
            found.clear();
            log = AppendLog.open(platform, disk, "test", (position, record) -> found.add(record));
        }

        void plant(String name, ByteBuffer bytes) throws IOException {
            Disk folder = machine.boot().disk(Path.of("data"));
            try (DiskFile file = folder.open(name)) {
                file.write(0, bytes);
                file.sync();
            }
            folder.syncFolder();
            settle();
            machine.kill();
        }

        void append(int records) {
            for (int each = 0; each < records && machine.isRunning(); each++) {
                byte[] record = new byte[random.nextInt(6_000)];
                random.nextBytes(record);
                written.add(ByteBuffer.wrap(record));
                int count = written.size();
                log.append(record);
                log.afterSync(loop, () -> {
                    assertThat(count).isGreaterThan(confirmed);
                    confirmed = count;
                });
                world.runFor(Duration.ofNanos(random.nextInt(700_000)));
            }
        }

        void settle() {
            world.runFor(Duration.ofMillis(100));
        }

        void assertFoundIsPrefix() {
            assertThat(found).isEqualTo(written.subList(0, found.size()));
        }
    }
}
