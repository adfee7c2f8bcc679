package tv.tiercast.cli.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.TicketClaims;

class WatchLogTest {
    @Test
    void aNewNumberAloneIsNoChangeOfPriority() {
        StringWriter out = new StringWriter();
        Ticket ticket = new Ticket(
                TicketClaims.newBuilder().setPriority(Priority.BASIC).build(), ByteString.EMPTY, ByteString.EMPTY);
        WatchLog log = new WatchLog(new PrintWriter(out), false, ticket, List.of(), Measurement.NOTHING);
        Assignment.Builder place = Assignment.newBuilder()
                .setChannel(1)
                .setKbps(400)
                .setReason(Reason.REQUESTED)
                .setPriority(Priority.BASIC);

        log.onAssignment(place.setNumber(1).build());
        log.onAssignment(place.setNumber(1_024).build());
        log.onAssignment(place.setNumber(1_025).setPriority(Priority.PREMIUM).build());

        assertThat(out.toString().lines().map(line -> line.contains(Reasons.NEW_PRIORITY)))
                .containsExactly(false, false, true);
    }
}
