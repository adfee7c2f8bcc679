package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.NetworkConfig;

class PackageSectionTest {
    private static final String NETWORK = "sites: [{site: 0, uplink_mbps: 100}]\ncatalog: built-in\npackages:\n";

    @TempDir
    Path folder;

    @Test
    void channelsAreListedByNameNumberOrRangeAndOutlastAnExport() throws Exception {
        String seventh = BuiltIn.network(7).getChannels(6).getName();
        NetworkConfig network = read(NETWORK + "  Basic: [399-500, 2, 1-2, " + seventh + "]\n");
        assertThat(network.getPackages(0).getName()).isEqualTo("basic");
        assertThat(network.getPackages(0).getChannelsList()).containsExactly(1, 2, 7, 399, 400);
        assertThat(read(NetworkExport.toYaml(network)).getPackagesList()).isEqualTo(network.getPackagesList());
        assertThat(NetworkDiff.between(network, read(NETWORK + "  basic: [1-3, 399-400]\n  news: 9\n")))
                .containsExactly("+ package basic, channel 3", "- package basic, channel 7", "+ package news");
    }

    @Test
    void mistakesAreNamed() {
        assertThatThrownBy(() -> read(NETWORK + "  basic: [401]\n")).hasMessageContainingAll("network.yaml:4", "401");
        assertThatThrownBy(() -> read(NETWORK + "  basic: [9-1]\n")).hasMessageContaining("9-1");
        assertThatThrownBy(() -> read(NETWORK + "  all sport: [1]\n"))
                .hasMessageContainingAll("network.yaml:4", "all sport");
        assertThatThrownBy(() -> read(NETWORK + "  a: [1]\n  A: [2]\n")).hasMessageContaining("twice");
    }

    private NetworkConfig read(String text) throws Exception {
        return NetworkFile.read(Files.writeString(folder.resolve("network.yaml"), text));
    }
}
