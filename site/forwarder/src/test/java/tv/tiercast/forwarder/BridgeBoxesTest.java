package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.BridgeBoxes;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.site.SiteKeys;

class BridgeBoxesTest {
    private PortMap table = tableOf(4, viewer -> "line" + viewer % 2);
    private Set<String> ports = Set.of("line1", "spare");
    private final BridgeBoxes boxes = new BridgeBoxes(() -> table, () -> new HashSet<>(ports));

    @Test
    void theTableIsReadAgainOnlyWhenItOrThePortsHaveChanged() {
        assertThat(boxes.get())
                .isSameAs(boxes.get())
                .extracting(BoxScreen::viewer)
                .containsExactly(1L, 3L);

        ports = Set.of("line0");
        assertThat(boxes.get()).extracting(BoxScreen::viewer).containsExactly(2L, 4L);

        table = tableOf(1, viewer -> "line0");
        assertThat(boxes.get()).extracting(BoxScreen::viewer).containsExactly(1L);
    }

    @Test
    void noTableMakesTheForwarderSignWithoutBound() {
        table = tableOf(BoxTickets.MOST_BOXES + 1, viewer -> "line1");
        SiteKeys.Builder keys = SiteKeys.newBuilder();
        keys.addKeysBuilder().setId(1).setSecret(ByteString.copyFrom(new byte[32]));

        BoxTickets tickets = new BoxTickets(0, boxes, keys.build()::toByteString);

        assertThat(tickets.current().orElseThrow().getRowsCount()).isEqualTo(BoxTickets.MOST_BOXES);
    }

    private static PortMap tableOf(int viewers, IntFunction<String> port) {
        return PortMap.of(IntStream.rangeClosed(1, viewers)
                .mapToObj(viewer -> PortRow.newBuilder()
                        .setViewer(viewer)
                        .setPort(port.apply(viewer))
                        .setIgmpDevice("tv")
                        .setPriority(Priority.STANDARD)
                        .build())
                .toList());
    }
}
