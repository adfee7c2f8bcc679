package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** For tests that write a network file, and the files that it names. */
abstract class NetworkFolder {
    static final Path INPUTS = Path.of("src/test/resources/inputs").toAbsolutePath();
    static final String SITE = "sites: [{site: 0, uplink_mbps: 100}]\n";

    final List<String> warnings = new ArrayList<>();

    @TempDir
    Path folder;

    Path write(String name, String text) {
        try {
            return Files.writeString(folder.resolve(name), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    NetworkConfig read(String yaml) {
        return NetworkFile.read(write("network.yaml", yaml), warnings::add);
    }

    NetworkConfig input(String name) {
        return NetworkFile.read(INPUTS.resolve(name + ".yaml"), warnings::add);
    }

    void refused(String yaml, String cause) {
        assertThatThrownBy(() -> read(yaml))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }

    /** A network of one channel with these keys. */
    static String channel(String keys) {
        return SITE + "channels:\n- {number: 999, name: a, " + keys + "}\n";
    }

    static List<Integer> rates(NetworkConfig network) {
        return network.getChannels(0).getTiersList().stream()
                .map(TierConfig::getKbps)
                .toList();
    }
}
