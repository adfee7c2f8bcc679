package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.ViewerStop;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.viewer.Answer;

/** Stories in which a site does more, or less, than the operator has asked of it. */
class OperatorsOrdersTest {
    @Test
    void onlyAStoppedViewerMayLoseItsSessionAndItMust() {
        Holding.Builder gone = Story.holds(4, 0, 0, Reason.STOPPED);
        assertThat(stopping(4).at(3).delivers(gone).waitsUntil(12).broken()).isEmpty();
        assertThat(stopping(1).at(3).delivers(gone).waitsUntil(12).broken()).containsOnly("never_dropped", "durable");
    }

    @Test
    void aTicketWithoutPackagesIsEntitledToAll() {
        assertThat(Story.twoViewers()
                        .at(3)
                        .asks(4, 1)
                        .hears(4, Answer.Outcome.REFUSED, Reason.NOT_ENTITLED)
                        .broken())
                .containsOnly("never_dropped");
    }

    @Test
    void aStoppedViewerMayNotComeBackForAWhile() {
        assertThat(stopping(4)
                        .at(3)
                        .delivers(Story.holds(4, 0, 0, Reason.STOPPED))
                        .waitsUntil(9)
                        .joins(4, 2, 4_500)
                        .at(10)
                        .delivers(Story.holds(4, 0, 0, Reason.STOPPED))
                        .waitsUntil(16)
                        .broken())
                .containsOnly("durable");
    }

    @Test
    void handoffsMayUseTheRoomOfAPlannedCutOnlyUntilItStarts() {
        assertThat(handingOffUnderACutThatStartsAt(10)).isEmpty();
        assertThat(handingOffUnderACutThatStartsAt(3)).containsOnly("handoff");
    }

    private static List<String> handingOffUnderACutThatStartsAt(int startS) {
        return Story.twoViewers()
                .plans(6_000, startS)
                .at(2.9)
                .budget(6_000)
                .delivers(Story.holds(4, 2, 400, Reason.BUDGET).addHandoffKbps(4_500))
                .at(3.7)
                .delivers()
                .broken();
    }

    private static Story stopping(long viewer) {
        ViewerStop.Builder stop = ViewerStop.newBuilder().setViewer(viewer);
        return Story.twoViewers()
                .at(2)
                .run(RunEvent.newBuilder().setStop(stop))
                .run(RunEvent.newBuilder().setStop(stop.setConfirmed(true)));
    }
}
