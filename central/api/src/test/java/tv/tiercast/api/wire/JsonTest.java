package tv.tiercast.api.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Backup;
import tv.tiercast.config.network.NetworkCheck;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.BadInputException;

class JsonTest {
    private static final NetworkConfig NETWORK = NetworkFile.read(Path.of("../../examples/network/network.yaml"));

    @Test
    void countersAreNumbersKeysAreHexAndBothReadBack() {
        SiteSnapshot ledger = SiteSnapshot.newBuilder()
                .setVersion(5_000_000_000L)
                .addRequestKey(-2)
                .build();
        String json = new String(JsonWriter.compact(ledger), StandardCharsets.UTF_8);
        assertThat(json).contains("\"version\":5000000000", "\"request_key\":[\"fffffffffffffffe\"]");
        assertThat(JsonReader.read("x", json, SiteSnapshot.newBuilder()).build())
                .isEqualTo(ledger);
    }

    @Test
    void aLargeBackupReadsBackAndOneThatWouldNotReplacesNothing(@TempDir Path folder) {
        Path file = folder.resolve("backup.json");
        Backup large = Backup.newBuilder()
                .setFormat(JsonFiles.FORMAT)
                .setSettings(ByteString.copyFrom(new byte[16 << 20]))
                .build();
        JsonFiles.write(file, large);

        assertThatThrownBy(() ->
                        JsonFiles.write(file, large.toBuilder().setShards(3).build(), 16))
                .hasMessageContaining("larger than the 16 MiB");
        assertThat(JsonFiles.read(file, Backup.newBuilder()).build().equals(large))
                .isTrue();
    }

    @Test
    void anAddressIsAlsoShownAsTextAndMayBeGivenAsText() {
        TierConfig tier = JsonReader.read(
                        "x",
                        "{\"address\": \"rtp://192.0.2.1@232.1.1.1:5004\", \"source\": \"\"}",
                        TierConfig.newBuilder())
                .build();
        String json = new String(JsonWriter.compact(tier), StandardCharsets.UTF_8);
        assertThat(json)
                .contains(
                        "\"address\":" + 0xE801_0101_138CL,
                        "\"address_text\":\"232.1.1.1:5004\"",
                        "\"source\":\"192.0.2.1\"");
        assertThat(JsonReader.read("x", json, TierConfig.newBuilder()).build()).isEqualTo(tier);
    }

    @Test
    void anEditOfTheAddressTextAloneIsRefused() {
        String json = "{\"address\": %s, \"address_text\": \"239.9.9.9:5004\"}";
        assertThatThrownBy(() -> JsonReader.read("x", json.formatted(0xE801_0101_138CL), TierConfig.newBuilder()))
                .hasMessageContaining("the address '232.1.1.1:5004' and the address_text '239.9.9.9:5004'");
        assertThat(JsonReader.read("x", json.formatted("\"232.1.1.1:5004\""), TierConfig.newBuilder())
                        .getAddress())
                .isEqualTo(0xE801_0101_138CL);
    }

    @Test
    void aFileOrAValueThatIsTooLongIsRefused(@TempDir Path folder) throws IOException {
        Path huge = folder.resolve("backup.json");
        try (RandomAccessFile sparse = new RandomAccessFile(huge.toFile(), "rw")) {
            sparse.setLength((256 << 20) + 1);
        }
        assertThatThrownBy(() -> JsonFiles.read(huge, Backup.newBuilder()))
                .hasMessage(huge + ": is larger than 256 MiB");
        assertThatThrownBy(() ->
                        JsonReader.read("x", "{\"kbps\": " + "9".repeat(3_000_000) + "}", TierConfig.newBuilder()))
                .isInstanceOf(BadInputException.class)
                .message()
                .hasSizeLessThan(300);
    }

    @Test
    void anErrorNamesTheLineAndThePath() {
        String json = "{\"channels\": [{\n\"tiers\": [{}, {\n\"kbps\": 1.5}]}]}";
        assertThatThrownBy(() -> JsonReader.read("body", json, NetworkConfig.newBuilder()))
                .hasMessageStartingWith("body:3: 'channels[0].tiers[1].kbps' must be a whole number");
    }

    @Test
    void aMangledConfigurationIsEitherReadAndCheckedOrRefusedWithACause() {
        String json = JsonWriter.pretty(NETWORK);
        assertThat(JsonReader.read("x", json, NetworkConfig.newBuilder()).build())
                .isEqualTo(NETWORK);
        List<String> scraps =
                List.of("", "{", "}", "[", "]", "\"", ",", "null", "-", "9999999999", "e99", "0", "\\u0000");
        Random random = new Random(1);
        int refused = 0;
        for (int i = 0; i < 5000; i++) {
            int at = random.nextInt(json.length());
            String mangled = new StringBuilder(json)
                    .replace(at, at + random.nextInt(4), scraps.get(random.nextInt(scraps.size())))
                    .toString();
            try {
                NetworkCheck.check(JsonReader.read("x", mangled, NetworkConfig.newBuilder())
                        .build());
            } catch (BadInputException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(2000, 4999);
    }
}
