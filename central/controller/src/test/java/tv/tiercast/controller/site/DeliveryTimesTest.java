package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.ledger.Reason;

class DeliveryTimesTest {
    private final DeliveryTimes times = new DeliveryTimes();

    @Test
    void aFallbackIsListedOnceAndAtTheTimeThatTheSiteMadeIt() {
        times.onHeldUp(2);
        times.onFallbackTaken(3, 15_000);
        times.onInstalled(4, () -> 56_000);
        List<ViewerEvent> story = List.of(
                move(1, 1_000, 4_000, Reason.REQUESTED).setAsked(true).build(),
                move(2, 20_000, 800, Reason.BUDGET).build(),
                move(3, 56_000, 800, Reason.BUDGET).build(),
                move(4, 57_000, 800, Reason.REQUESTED).setAsked(true).build());

        assertThat(times.asDelivered(story))
                .extracting(ViewerEvent::getVersion, ViewerEvent::getWallMs)
                .containsExactly(tuple(1L, 1_000L), tuple(2L, 15_000L), tuple(4L, 57_000L));
    }

    @Test
    void whatTheControllersAddedToAFallbackKeepsItsOwnTime() {
        times.onFallbackTaken(3, 15_000);
        List<ViewerEvent> story =
                List.of(move(3, 56_000, 2_500, Reason.RECOVERY).build());
        assertThat(times.asDelivered(story)).isEqualTo(story);
    }

    private static ViewerEvent.Builder move(long version, long wallMs, int kbps, Reason reason) {
        return ViewerEvent.newBuilder()
                .setVersion(version)
                .setWallMs(wallMs)
                .setChannel(1)
                .setKbps(kbps)
                .setReason(reason);
    }
}
