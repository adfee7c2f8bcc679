package tv.tiercast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.standby.FormerKeys;
import tv.tiercast.protocol.standby.Silences;
import tv.tiercast.protocol.standby.StrandedMembers;
import tv.tiercast.protocol.standby.TicketMarks;
import tv.tiercast.protocol.standby.TicketPriorities;

/** An agent's note is several messages end to end, and each is parsed from the whole of it. */
class ForwarderNoteTest {
    @Test
    void noTwoOfItsPartsShareAFieldNumber() {
        assertThat(Stream.of(
                                SiteKeys.getDescriptor(),
                                TicketPriorities.getDescriptor(),
                                Silences.getDescriptor(),
                                TicketMarks.getDescriptor(),
                                StrandedMembers.getDescriptor(),
                                FormerKeys.getDescriptor())
                        .flatMap(part -> part.getFields().stream())
                        .map(FieldDescriptor::getNumber))
                .doesNotHaveDuplicates();
    }
}
