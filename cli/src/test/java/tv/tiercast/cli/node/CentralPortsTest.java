package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.runtime.BadInputException;

class CentralPortsTest {
    @TempDir
    Path data;

    @Test
    void aForwarderGivesUpItsFileOnlyForTablesThatKeepHalfOfItsViewers() throws Exception {
        Path copy = Files.writeString(data.resolve(PortTable.COPY), "viewer,port\n1,p1\n2,p2\n3,p3\n");
        CentralPorts ports = new CentralPorts(data, BridgeOptions::requireBridgePort);
        ports.take(0, rows(1, "p1"));
        assertThatThrownBy(ports::onLoaded).hasMessageContainingAll("only 1 of the 3", copy.toString());
        ports.take(1, rows(2, "p2"));
        ports.onLoaded();
        assertThat(copy).doesNotExist();
    }

    @Test
    void aNameThatNoInterfaceCanHaveLeavesTheEarlierTable() {
        CentralPorts ports = new CentralPorts(data, BridgeOptions::requireBridgePort);
        ports.take(0, rows(1, "p1"));
        for (String name : List.of("ge-0/0/1", "Gi0/1", "1/1/1", "xe-0/0/0:1.100", "olt1/", "GigabitEthernet0/home1")) {
            assertThatThrownBy(() -> ports.take(0, rows(1, name)))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("cannot name an interface");
        }
        assertThat(ports.of(0).ports()).isEqualTo(Map.of(1L, "p1"));
        assertThat(ports.of(1).ports()).isEmpty();
    }

    @Test
    void aHomeIsBehindTheInterfaceThatItsPortBeginsWith() {
        CentralPorts ports = new CentralPorts(data, BridgeOptions::requireBridgePort);
        ports.take(0, rows(1, "olt1/3/home17"));
        assertThat(ports.of(0).interfaces()).isEqualTo(Map.of(1L, "olt1"));
    }

    private static List<PortRow> rows(long viewer, String port) {
        return List.of(PortRow.newBuilder().setViewer(viewer).setPort(port).build());
    }
}
