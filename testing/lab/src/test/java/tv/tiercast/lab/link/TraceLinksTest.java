package tv.tiercast.lab.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.BadInputException;

class TraceLinksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0\t1.0\n0.5\t3.0\n1.0\t4.0\n1.5\t4.0\n",
                """
        [{"duration_ms": 500, "bandwidth_kbps": 1000, "latency_ms": 20}, {"duration_ms": 500, "bandwidth_kbps": 3000},
         {"duration_ms": 1000, "bandwidth_kbps": 4000}]""",
                "\uFEFFtime_s,bandwidth_kbps,loss_percent\r\n100,2000,0\r\n101,4000,0\r\n\r\n",
                "Office line;;\nBandwidth (kbps);Time (s);Note\n2 000;100,5;\n;;\n4000;101,5;busy\n"
            })
    void everyFormatIsAveragedOverSecondsAndLoops(String text) throws IOException {
        Tape tape = TraceFile.read(Files.writeString(folder.resolve("trace"), text));

        assertThat(IntStream.range(-1, 3).map(tape::kbps)).containsExactly(4000, 2000, 4000, 2000);
    }

    @Test
    void csvCarriesLoss() throws IOException {
        Path file = Files.writeString(folder.resolve("a.csv"), "time_s,bandwidth_kbps,loss_percent\n0,900,1.5\n");

        assertThat(TraceFile.read(file).lossPpm(0)).isEqualTo(15_000);
    }

    @Test
    void viewersDrawFromTheTracesOfAFolderOrPattern() throws IOException {
        Files.writeString(folder.resolve("LICENSE.txt"), "words");
        Files.writeString(folder.resolve("office.txt"), "0\t1\n");
        Files.writeString(folder.resolve("campus.txt"), "0\t2\n");

        assertThat(drawnRates(folder)).containsExactlyInAnyOrder(1000, 2000);
        assertThat(drawnRates(folder.resolve("off*"))).containsExactly(1000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0 1;1 fast                                      | bad:2: Mbit/s must be a number
            0 1;1 -2                                        | bad:2: Mbit/s must be a number
            5 1;4 1                                         | bad:2: the time goes backwards
            0 1;;2                                          | bad:3: expected seconds<TAB>Mbit/s
            time_s,rate;0,1                                 | bad:1: the header has no column bandwidth_kbps
            time_s,bandwidth_kbps,loss_percent;0,1,101      | bad:2: loss_percent must be a number from 0 to 100
            [;{"duration_ms": 5}]                           | bad:2: bandwidth_kbps must be a number
            [;{"duration_ms": 5, "bandwidth_kbps": 1}       | bad:2: Unexpected end-of-input
            []                                              | bad: holds no samples
            """)
    void errorsNameFileAndLine(String lines, String message) throws IOException {
        Files.writeString(folder.resolve("bad"), lines.replace(';', '\n'));

        assertThatThrownBy(() -> TraceLinks.load(folder))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aTraceThatIsTooLargeOrTooLongOrHasAnEndlessNumberIsRefused() throws IOException {
        Path file = folder.resolve("trace");
        String digits = "9".repeat(3_000_000);
        for (String text :
                List.of("0 " + digits, "time_s,bandwidth_kbps\n0," + digits, "[{\"duration_ms\": " + digits + "}]")) {
            assertThatThrownBy(() -> TraceFile.read(Files.writeString(file, text)))
                    .isInstanceOf(BadInputException.class)
                    .message()
                    .startsWith(file + ":")
                    .hasSizeLessThan(400);
        }
        assertThatThrownBy(() -> TraceFile.read(Files.writeString(file, "0 1\n604801 1")))
                .hasMessageEndingWith("is longer than 604800 s");
        try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength((64 << 20) + 1);
        }
        assertThatThrownBy(() -> TraceFile.read(file)).hasMessageEndingWith("is larger than 64 MiB");
    }

    private static Stream<Integer> drawnRates(Path path) {
        TraceLinks links = TraceLinks.load(path);
        SplittableRandom random = new SplittableRandom(1);
        return Stream.generate(() -> links.draw(random).bandwidthKbps(0))
                .limit(50)
                .distinct();
    }
}
