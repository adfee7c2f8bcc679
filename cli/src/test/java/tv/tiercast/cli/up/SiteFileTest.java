package tv.tiercast.cli.up;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

class SiteFileTest {
    private static final String WHOLE = """
            address: s7
            forwarder: {bridge: br0, uplink: up0, leave_ms: 0, pass: [239.9.9.8, 239.9.9.9]}
            agent: {listen: "0.0.0.0:7510", http: yes, java_options: -Xms1g}
            relay: {channels: "our boxes.m3u"}
            monitor: {snmp: switch.yaml}
            """;

    @TempDir
    Path folder;

    @Test
    void theNodesOfAMainMachineFindEachOther() throws IOException {
        List<NodeLaunch> nodes = read("\uFEFF" + WHOLE.replace("\n", "\r\n"));

        assertThat(nodes).map(NodeLaunch::name).containsExactly("forwarder", "agent", "relay-a", "relay-b", "monitor");
        assertThat(nodes.get(0).arguments())
                .contains(
                        "--listen=0.0.0.0:7600",
                        "--data=/var/lib/tiercast/forwarder",
                        "--leave-ms=0",
                        "--pass=239.9.9.8",
                        "--pass=239.9.9.9");
        assertThat(nodes.get(1).arguments())
                .contains("--keys=/var/lib/tiercast/keys/agent", "--controller=c0:7101", "--forwarder=127.0.0.1:7600")
                .contains("--listen=0.0.0.0:7510", "--advertise=s7:7510", "--http=true");
        assertThat(nodes.get(1).javaOptions()).isEqualTo("-Xms1g");
        assertThat(nodes.get(2).arguments())
                .contains("--bridge=br0", "--agent=127.0.0.1:7510", "--channels=" + folder.resolve("our boxes.m3u"));
        assertThat(nodes.get(4).arguments()).contains("--interface=up0/in", "--snmp=" + folder.resolve("switch.yaml"));
    }

    @Test
    void aMachineThatGoesByANumberListensThereAlone() throws IOException {
        assertThat(read("{address: 10.0.7.1, forwarder: {}}"))
                .flatMap(NodeLaunch::arguments)
                .contains("--listen=10.0.7.1:7600", "--forwarder=10.0.7.1:7600", "--listen=10.0.7.1:7500");
    }

    @Test
    void aDriverIsFoundFromTheFilesFolderUnlessItIsABareName() throws IOException {
        assertThat(read("{address: s7, forwarder: {driver: drivers/x.py}}")
                        .get(0)
                        .arguments())
                .contains("--driver=" + folder.resolve("drivers/x.py"));
        assertThat(read("{address: s7, forwarder: {driver: python3}}").get(0).arguments())
                .contains("--driver=python3");
    }

    @ParameterizedTest
    @CsvSource({"s7,s7:7600", "s7:7610,s7:7610", "fd00::7,[fd00::7]:7600", "[fd00::7]:7610,[fd00::7]:7610"})
    void aStandbyRunsOnlyAnAgent(String main, String forwarder) throws IOException {
        List<NodeLaunch> nodes = read("{address: b7, standby_for: '" + main + "'}");

        assertThat(nodes).hasSize(1);
        assertThat(nodes.get(0).arguments()).contains("agent", "--role=standby", "--forwarder=" + forwarder);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{forwarder: {}}                                | 'address' is missing",
                "{address: 's7:7500', forwarder: {}}            | is not a host",
                "{address: s7}                                  | give either 'forwarder'",
                "{address: s7, forwarder: {}, standby_for: s8}  | give either 'forwarder'",
                "{address: b7, standby_for: s7, relay: {}}      | the forwarder's machine",
                "{address: s7, forwarder: {brigde: br0}}        | unknown key 'brigde'",
                "{address: s7, forwarder: {rejoin: true}}       | unknown key 'rejoin'",
                "{address: s7, forwarder: {leave_ms: soon}}     | --leave-ms",
                "{address: s7, forwarder: {bridge: [br0, br1]}} | must be a single value",
                "{address: s7, forwarder: {}, relay: {}}        | --bridge"
            })
    void aMistakeIsNamedWithItsLine(String text, String complaint) {
        assertThatThrownBy(() -> read(text))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("site.yaml:1", complaint);
    }

    @ParameterizedTest
    @ValueSource(longs = {900, 2_048, 8_192, 262_144})
    void theHeapsTogetherLeaveRoomInTheMachine(long mib) throws IOException {
        List<NodeLaunch> nodes = read(WHOLE);
        HeapShares heaps = new HeapShares(mib, nodes);

        assertThat(nodes.stream().mapToLong(node -> heaps.limitMib(node.kind())).sum())
                .isLessThan(mib - 500);
        assertThat(heaps.limitMib(NodeKind.RELAY)).isBetween(Math.min(4_096, (mib - 900) / 3), 4_096L);
    }

    private List<NodeLaunch> read(String text) throws IOException {
        return new SiteFile(Files.writeString(folder.resolve("site.yaml"), text))
                .launches(List.of(Address.parse("c0:7101")));
    }
}
