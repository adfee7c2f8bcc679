package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.linux.LinuxBridge;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.LiveFiles;

class PortTableTest {
    private static final String THREE = "viewer,port\n1,p1\n2,p2\n3,p3\n";

    @TempDir
    Path folder;

    @Test
    void aChangeIsTakenOnceItStandsStillAndABadOneNever() throws Exception {
        LiveFiles<PortMap> table = start("\uFEFFName;Port;Viewer\r\nAda;p1;9007199254740991\r\n");
        write("viewer,port\n9007199254740991,p2\n2,p1\n");
        table.look();
        assertThat(table.get().ports()).isEqualTo(Map.of(9_007_199_254_740_991L, "p1"));
        table.look();
        assertThat(table.get().ports()).isEqualTo(Map.of(9_007_199_254_740_991L, "p2", 2L, "p1"));

        replace(table, "viewer,port\n1,p1\nv2,p2\n");
        assertThat(table.get().ports()).hasSize(2);
        assertThat(table.refusal()).contains("ports.csv:3");
        replace(table, "viewer,port\n1,p1\n2,p1\n");
        assertThat(table.refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "viewer,port\n",
                "viewer,port\n1,p1\n",
                "viewer,port\n1,p1\n7,p2\n8,p3\n9,p4\n",
                "viewer,port\n1,\n2,\n3,\n",
                "viewer,port\n1,p1\n1,p2\n"
            })
    void aFailedExportTakesNoPortAwayEvenAtTheNextStart(String export) throws Exception {
        LiveFiles<PortMap> running = start(THREE);
        replace(running, export);

        for (LiveFiles<PortMap> table : List.of(running, start(export))) {
            assertThat(table.get().ports()).hasSize(3);
            assertThat(table.refusal()).contains("ports.csv");
        }
    }

    @Test
    void aMissingTableIsRefusedAndADamagedCopyIsReplaced() throws Exception {
        start(THREE);
        Files.writeString(copy(), "\0\0\0");
        assertThat(start("viewer,port\n1,p1\n").refusal()).isNull();

        Files.delete(folder.resolve("ports.csv"));
        LiveFiles<PortMap> table = open();
        assertThat(table.get().ports()).isEqualTo(Map.of(1L, "p1"));
        assertThat(table.refusal()).contains("ports.csv");
    }

    @Test
    void mostLinesGoOnceTheOperatorHasConfirmedIt() throws Exception {
        LiveFiles<PortMap> table = start(THREE);
        replace(table, "viewer,port\n");
        assertThat(table.refusal()).contains(copy().toString());

        Files.copy(folder.resolve("ports.csv"), copy(), StandardCopyOption.REPLACE_EXISTING);
        table.look();

        assertThat(table.get().ports()).isEmpty();
        assertThat(table.refusal()).isNull();
    }

    @Test
    void anExportMayHaveSpareLinesRepeatsAndASpreadsheetsNumbers() throws Exception {
        assertThat(start("viewer;port\n1001.0;p1\n1 002,00;p2\n1001;p1\n1003;\n;p4\n")
                        .get()
                        .ports())
                .isEqualTo(Map.of(1001L, "p1", 1002L, "p2"));
    }

    @Test
    void aRowWithAnIgmpDeviceIsABoxsScreen() throws Exception {
        PortMap rows = start(
                        "Viewer;Port;IGMP device;Priority;Line Mbit/s\n1;p1;TV;Premium;12,5\n2;p1;tv;;\n3;p2;;gold;fast\n")
                .get();

        assertThat(rows.boxes().values())
                .containsExactly(
                        new BoxScreen(1, "p1", "tv", Priority.PREMIUM, 12_500, 0),
                        new BoxScreen(2, "p1", "tv", Priority.STANDARD, 0, 0));
        assertThat(rows.ports()).isEqualTo(Map.of(1L, BoxScreen.RELAYED, 2L, BoxScreen.RELAYED, 3L, "p2"));
    }

    @Test
    void anExportsOtherColumnsMakeNoBoxes() throws Exception {
        assertThat(start("viewer,port,device,priority class\n1,p1,tv,gold\n")
                        .get()
                        .boxes()
                        .values())
                .isEmpty();
    }

    @Test
    void linesAreGroupedByTheirPackages() throws Exception {
        String heading = "viewer,port,igmp_device,Line packages,package\n";
        assertThatThrownBy(() -> start(heading + "1,p1,tv,basic,\n2,p1,tv,,\n"))
                .hasMessageContainingAll("ports.csv:3", "differ");
        assertThatThrownBy(() -> start(heading + "1,p1,,=basic,\n")).hasMessageContainingAll("ports.csv:2", "=basic");
        assertThat(start(heading + "9,p1,,Sport basic,x\n2,p2,,,x\n3,p3,tv,\"basic, sport\",x\n")
                        .get()
                        .packages())
                .containsExactly(LinePackages.newBuilder()
                        .addNames("basic")
                        .addNames("sport")
                        .addViewers(3)
                        .addViewers(9)
                        .build());
    }

    @Test
    void errorsInABoxsRowNameTheLine() {
        String heading = "viewer,port,igmp_device,priority,line_mbps\n";
        assertThatThrownBy(() -> start(heading + "1,p1,tv,gold,8\n")).hasMessageContainingAll("ports.csv:2", "gold");
        assertThatThrownBy(() -> start(heading + "1,p1,tv,basic,0\n"))
                .hasMessageContainingAll("ports.csv:2", "line_mbps");
        assertThatThrownBy(() -> start(heading + "1,p1,tv,,\n1,p1,,,\n"))
                .hasMessageContainingAll("ports.csv:3", "twice");
    }

    @Test
    void errorsNameTheLine() {
        assertThatThrownBy(() -> start("viewer,port\n1,p1\n1,p2\n")).hasMessageContainingAll("ports.csv:3", "twice");
        assertThatThrownBy(() -> start("viewer,port\n1,p 1\n")).hasMessageContainingAll("ports.csv:2", "interface");
        for (String viewer : List.of("v1", "0", "1.5", "1.000", "1.23457E+11", "9223372036854775808")) {
            assertThatThrownBy(() -> start("viewer,port\n" + viewer + ",p1\n"))
                    .hasMessageContainingAll("ports.csv:2", "'" + viewer + "'");
        }
    }

    @Test
    void aViewerThatNoTicketCanNameIsRefusedAndLeftOutOfAnOldCopy() throws Exception {
        String tooLong = "viewer,port,igmp_device\n1,p1,tv\n9007199254740992,p2,tv\n";
        LiveFiles<PortMap> running = start("viewer,port,igmp_device\n1,p1,tv\n");
        replace(running, tooLong);
        Files.writeString(copy(), tooLong);

        for (LiveFiles<PortMap> table : List.of(running, open())) {
            assertThat(table.get().ports()).containsOnlyKeys(1L);
            assertThat(table.refusal()).contains("ports.csv:3", "9007199254740992");
        }
    }

    private LiveFiles<PortMap> start(String text) throws Exception {
        write(text);
        return open();
    }

    private LiveFiles<PortMap> open() {
        return PortTable.open(
                folder.resolve("ports.csv"), folder.resolve("data"), Runnable::run, LinuxBridge::requireName);
    }

    private void replace(LiveFiles<?> table, String text) throws Exception {
        write(text);
        table.look();
        table.look();
    }

    private Path copy() {
        return folder.resolve("data").resolve(PortTable.COPY);
    }

    private void write(String text) throws Exception {
        Files.writeString(folder.resolve("ports.csv"), text);
    }
}
