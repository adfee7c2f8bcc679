package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.vitals.ViewerDamage;

class ViewerCallsTest {
    private static final int HEARD = LinkState.of(LinkState.NO_CEILING, 0);

    @Test
    void aStoredRequestMayHaveBeenAdmittedThoughItsSiteSeemsConnected() {
        Change join = Change.newBuilder()
                .setViewer(1)
                .setChannel(1)
                .setKbps(400)
                .setPriority(Priority.BASIC)
                .setDevice("tv")
                .build();
        Ledger confirmed = new Ledger(0);
        assertThat(ViewerCalls.mayBeHeld(join, confirmed, true)).isTrue();

        confirmed.apply(SiteRecord.newBuilder()
                .setVersion(1)
                .setBudget(Budgets.of(1000))
                .addChanges(join)
                .build());
        Change raise = join.toBuilder().setKbps(800).build();
        assertThat(ViewerCalls.mayBeHeld(join.toBuilder().setChannel(2).build(), confirmed, true))
                .isTrue();
        assertThat(ViewerCalls.mayBeHeld(raise, confirmed, true)).isFalse();
        assertThat(ViewerCalls.mayBeHeld(raise, confirmed, false)).isTrue();
    }

    @Test
    void aViewerIsShownWhereItIsHeardOrLastAskedAndNotWhereItWasLastMoved() {
        ViewerTrace.Builder left = joinedAt(1_000);
        left.addEventsBuilder().setVersion(2).setWallMs(9_000).setReason(Reason.BUDGET);
        ViewerTrace later = joinedAt(5_000).build();
        assertThat(ViewerCalls.LIKELIEST_LAST.compare(later, left.build())).isPositive();
        assertThat(ViewerCalls.LIKELIEST_LAST.compare(later, left.setLink(HEARD).build()))
                .as("it has come back")
                .isNegative();
    }

    @Test
    void aNewAgentCannotTellWhetherASilentViewerWasTold() {
        ViewerTrace.Builder trace = joinedAt(1_000);
        trace.getSiteBuilder().setConnected(true).getOwnerBuilder().setSinceWallMs(2_000);
        assertThat(Explanations.delivery(trace.build(), 1)).contains("unknown");
        assertThat(Explanations.delivery(trace.setUntold(true).build(), 1)).contains("unknown");

        assertThat(Explanations.delivery(trace.clone().setLink(HEARD).build(), 1))
                .contains("has not been told");
        assertThat(Explanations.delivery(
                        trace.clone().setLink(HEARD).setUntold(false).build(), 1))
                .isEmpty();
        trace.addEventsBuilder().setVersion(2).setWallMs(3_000);
        assertThat(Explanations.delivery(trace.build(), 2)).contains("has not been told");
    }

    @Test
    void damageIsToldAsGoingOnOnlyWhileItDoes() {
        ViewerDamage.Builder damage = ViewerDamage.newBuilder();
        assertThat(Explanations.damage(damage.build())).isEmpty();
        assertThat(Explanations.damage(damage.setSeconds(7).setAgoS(1).build()))
                .startsWith(" Its picture is damaged, and has been for 7 s in all: packets were lost before");
        assertThat(Explanations.damage(damage.setAgoS(2).build()))
                .startsWith(" Its picture was damaged for 7 s in all, last 2 s ago: packets were lost before");
    }

    private static ViewerTrace.Builder joinedAt(long wallMs) {
        ViewerTrace.Builder trace = ViewerTrace.newBuilder();
        trace.addEventsBuilder().setVersion(1).setWallMs(wallMs).setAsked(true).setReason(Reason.REQUESTED);
        return trace;
    }
}
