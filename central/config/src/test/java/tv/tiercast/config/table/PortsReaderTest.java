package tv.tiercast.config.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.BadInputException;

class PortsReaderTest {
    private static final Map<Integer, String> SITES = Map.of(0, "", 7, "harbour", 8, "hill");

    private final List<String> notes = new ArrayList<>();

    @Test
    void aSpreadsheetsExportPacksAsACleanOneDoes() {
        assertThat(pack(
                        "Lines;;;\r\n\r\nPort;Name;SITE;Viewer\r\np2;Ada;harbour;1 002,00\r\np1;;7,0;1001\r\n p1 ;;007;1001\r\np9;;;\r\np1;;0;5\r\n",
                        ""))
                .isEqualTo(pack("site,viewer,port\n0,5,p1\n7,1001,p1\n7,1002,p2\n", ""))
                .containsOnlyKeys(0, 7);
        assertThat(String.join("\n", notes)).contains("ignored columns: 'name'", "without a viewer or a port: 7");
    }

    @Test
    void oneSiteIsTakenWithOrWithoutTheColumn() {
        assertThat(pack("viewer,port\n1,p1\n", "harbour"))
                .isEqualTo(pack("site,viewer,port\n7,1,p1\n8,1,p2\n", "7"))
                .containsOnlyKeys(7);
        assertThat(pack("viewer,port\n", "7")).isEqualTo(Map.of(7, PackedPorts.pack(List.of())));
    }

    @Test
    void boxesAndPackagesSurviveThePacking() {
        ByteString packed = Iterables.getOnlyElement(pack(
                        "viewer,port,igmp_device,priority,line_mbps,line_packages\n4,p1,TV,premium,12.5,Sport basic\n",
                        "7")
                .values());
        assertThat(PackedPorts.unpack(packed))
                .containsExactly(PortRow.newBuilder()
                        .setViewer(4)
                        .setPort("p1")
                        .setIgmpDevice("tv")
                        .setPriority(Priority.PREMIUM)
                        .setLineKbps(12_500)
                        .addLinePackages("basic")
                        .addLinePackages("sport")
                        .build());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            viewer,port~1,p1                       | ``    | ports.csv:1: the header has no column site
            site,viewer,port~7,1,                  | ``    | gives no viewer a port
            site,viewer,port~9,1,p1                | ``    | ports.csv:2: the network has no site '9'
            site,viewer,port~7,1,p1~,2,p2          | ``    | ports.csv:3: site is empty
            site,viewer,port~7,1,p1~harbour,1,p2   | ``    | ports.csv:3: viewer 1 is listed twice
            site,viewer,port~7,1,(relay)           | ``    | ports.csv:2: '(relay)' cannot name a port
            site,viewer,port~7,9007199254740992,p1 | ``    | ports.csv:2: a viewer is a number from 1
            sites,viewer,port~8,1,p1               | 7     | is nearly site
            viewer,port~1,p1                       | docks | no site 'docks'
            """)
    void errorsNameTheLine(String lines, String only, String error) {
        assertThatThrownBy(() -> pack(lines.replace('~', '\n'), only))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(error);
    }

    @Test
    void aDatabasesNullsAreEmptyCells() {
        String table = "site,viewer,port,line_packages,igmp_device\n7,1,p1,?,?\n7,2,?,?,?\n7,?,p3,?,?\n";

        assertThat(pack(table.replace("?", "NULL"), "")).isEqualTo(pack(table.replace("?", ""), ""));
    }

    @Test
    void aSiteWhoseRowsAllLackAPortGetsAnEmptyTable() {
        assertThat(pack("site,viewer,port\n7,1,\n8,2,p2\n", "")).containsEntry(7, PackedPorts.pack(List.of()));
    }

    @Test
    void theLargestSiteFitsWhateverItsViewersNumbers() {
        StringBuilder text = new StringBuilder("viewer,port\n");
        Random random = new Random(1);
        for (int row = 0; row < PackedPorts.MAX_ROWS; row++) {
            text.append(random.nextLong(1, Ticket.MAX_VIEWER))
                    .append(",line")
                    .append(random.nextInt(50_000))
                    .append('\n');
        }
        assertThat(PackedPorts.unpack(
                        Iterables.getOnlyElement(pack(text.toString(), "7").values())))
                .hasSize(PackedPorts.MAX_ROWS);
        assertThatThrownBy(() -> pack(text + "1,p1\n", "7")).hasMessageContaining("more than 100000 viewers");
    }

    @Test
    void aBoxBehindAnAccessNodeIsKnownByItsAddressInOneHome() {
        String first = "viewer,port,igmp_device,igmp_address\n1,olt/a,tv,10.0.0.1\n";
        assertThat(PackedPorts.unpack(Iterables.getOnlyElement(
                        pack(first + "2,olt/a,tv,10.0.0.2\n3,olt2/b,tv,10.0.0.1\n4,olt/c,,\n", "7")
                                .values())))
                .extracting(PortRow::getIgmpAddress)
                .containsExactly(0x0A000001, 0x0A000002, 0x0A000001, 0);
        Map.of(
                        "2,olt/b,tv,10.0.0.1",
                        "in two homes, olt/a and olt/b",
                        "2,olt/b,tv,",
                        "needs an igmp_address",
                        "2,olt,tv,",
                        "must all have a home",
                        "2,line2,tv,10.0.0.2",
                        "needs a port such as",
                        "2,olt/b,tv,10.0.2",
                        "one of IPv4")
                .forEach((row, problem) ->
                        assertThatThrownBy(() -> pack(first + row, "7")).hasMessageContainingAll("3", problem));
    }

    private Map<Integer, ByteString> pack(String text, String only) {
        return PortsReader.pack(Path.of("ports.csv"), text, SITES, only, notes::add);
    }
}
