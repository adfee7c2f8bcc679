package tv.tiercast.relay.phone;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;

class HlsOutletTest {
    private final List<String> answers = new ArrayList<>();
    private final HlsOutlet outlet = new HlsOutlet(5, () -> 0);

    @Test
    void aFirstPlaylistWaitsForThreeSegmentsAndTagsAJumpOfTheTimes() {
        outlet.sendPlaylist(call());
        outlet.endSegment(2_000, false);
        outlet.endSegment(2_000, true);
        outlet.sendDue(0);
        assertThat(answers).isEmpty();

        outlet.endSegment(2_000, false);
        outlet.sendDue(0);
        assertThat(answers)
                .singleElement()
                .asString()
                .matches("(?s).*\n5\\.ts.*\n6\\.ts\\S*\n#EXT-X-DISCONTINUITY\n.*\n7\\.ts.*");
    }

    private PhoneCall call() {
        Ticket ticket = new SiteKey(0, MasterKeys.generate(1, () -> 1)).issue(7, Priority.BASIC, 0);
        PhoneConnection answered = (PhoneConnection) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PhoneConnection.class},
                (proxy, method, given) -> answers.add(((ByteString) given[1]).toStringUtf8()));
        return new PhoneCall(PhoneCall.Kind.HLS_PLAYLIST, 2, 0, ticket, "phone", "https://relay", answered);
    }
}
