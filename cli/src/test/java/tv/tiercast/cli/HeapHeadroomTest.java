package tv.tiercast.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HeapHeadroomTest {
    private static final long MIB = 1 << 20;

    @TempDir
    Path folder;

    @Test
    void itKeepsAheadOfTheHeapWithinItsLimit() throws IOException {
        Path file = folder.resolve("heap");
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            out.write(ByteBuffer.allocate(1), 160 * MIB - 1);
        }
        HeapHeadroom headroom = new HeapHeadroom();
        try (FileChannel heap = FileChannel.open(file)) {
            assertThat(headroom.supply(heap, 8 * MIB)).isEqualTo(72 * MIB);
            AtomicLong expected = new AtomicLong(76 * MIB);
            headroom.expect(expected::get);
            assertThat(headroom.supply(heap, 8 * MIB)).isEqualTo(76 * MIB);
            expected.set(1_000 * MIB);
            assertThat(headroom.supply(heap, 8 * MIB)).isEqualTo(80 * MIB);
            assertThat(headroom.supply(heap, 128 * MIB)).isEqualTo(160 * MIB);
        }
    }

    /** It relies on how the JVM keeps its heap, so a JDK that does that differently must fail here. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelSuppliesPagesThatARealHeapHasNotAskedFor() throws Exception {
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xms16m",
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("out").toFile())
                .start();
        assertThat(probe.waitFor(Duration.ofMinutes(1).toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        assertThat(Files.readString(folder.resolve("out"))).contains("before false, after true");
    }

    static final class Probe {
        public static void main(String[] args) throws IOException {
            try (FileChannel heap = FileChannel.open(HeapHeadroom.heapFile().orElseThrow())) {
                long heapBytes = Runtime.getRuntime().totalMemory();
                var ahead = heap.map(FileChannel.MapMode.READ_ONLY, heapBytes + 48 * MIB, 8 * MIB);
                boolean before = ahead.isLoaded();
                new HeapHeadroom().supply(heap, heapBytes);
                System.out.println("before " + before + ", after " + ahead.isLoaded());
            }
        }
    }
}
