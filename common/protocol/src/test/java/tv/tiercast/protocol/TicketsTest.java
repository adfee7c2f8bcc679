package tv.tiercast.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Hello;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.runtime.BadInputException;

class TicketsTest {
    private static final TicketKey MASTER = TicketKey.newBuilder()
            .setId(1)
            .setSecret(ByteString.copyFrom(new byte[32]))
            .build();
    private static final Ticket TICKET = SiteKey.derive(MASTER, 7).issue(42, Priority.STANDARD, 0);

    @Test
    void theManualsVectorsHold() {
        Hello.Builder hello = Hello.newBuilder().setClaims(TICKET.claimBytes()).setNonce(1);
        Report.Builder report = Report.newBuilder().setMeasuredMs(1_000_500).setBandwidthKbps(12_000);
        assertThat(TICKET.toText()).isEqualTo("tc1.CCoQBxgDKAE.0jq3kE95BVBbkdg1b1qJTQ");
        assertThat(sealed(FromViewer.newBuilder().setHello(hello)))
                .isEqualTo("1100000007000000000000002a1a130a08082a10071803280111010000000000000044aae59704f88cbe");
        assertThat(sealed(FromViewer.newBuilder().setClockId(9).setHeldNumber(3).setReport(report)))
                .isEqualTo("1100000007000000000000002a0909000000000000001003220708b4883d10e05de487cce695659e35");
    }

    @Test
    void aTicketReadsBackAndADamagedOneIsNamedAsSuch() {
        assertThat(Ticket.parse(" " + TICKET.toText() + "\n")).isEqualTo(TICKET);
        for (String bad :
                List.of("", "tc2.a.b", "tc1.!.!", "tc1..", TICKET.toText().substring(0, 25))) {
            assertThatThrownBy(() -> Ticket.parse(bad))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("ticket");
        }
    }

    @Test
    void aKeyFileReadsBackAndItsErrorsNameTheLine(@TempDir Path folder) throws IOException {
        Path file = folder.resolve(MasterKeys.FILE_NAME);
        List<TicketKey> keys = List.of(MASTER, MasterKeys.generate(2, () -> -5));
        MasterKeys.write(file, keys);
        assertThat(MasterKeys.read(file)).isEqualTo(keys);
        Files.writeString(file, Files.readString(file) + "3 abc\n");
        assertThatThrownBy(() -> MasterKeys.read(file)).hasMessageContaining(":4:");
    }

    @Test
    void aGroupAddressMustBeMulticastWithAPort() {
        assertThat(GroupAddress.parse("239.1.2.3:5004").toString()).isEqualTo("239.1.2.3:5004");
        for (String bad : List.of("10.0.0.1:5004", "239.1.2.3", "239.1.2.3:0", "tv.example:5004")) {
            assertThatThrownBy(() -> GroupAddress.parse(bad)).isInstanceOf(BadInputException.class);
        }
    }

    private static String sealed(FromViewer.Builder body) {
        byte[] buffer = new byte[Datagrams.MAX_BYTES];
        return HexFormat.of().formatHex(buffer, 0, Datagrams.write(buffer, 7, 42, body.build(), TICKET.key()));
    }
}
