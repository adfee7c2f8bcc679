package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.PriorityOutcome.State;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.PriorityOverrides;

class PriorityCallsTest {
    @Test
    void aCommittedPriorityIsInForceOnlyOnceTheForwarderHasIt() {
        ViewerTrace.Builder trace = ViewerTrace.newBuilder().setNumber(9);
        trace.getPlaceBuilder().setPriority(Priority.CRITICAL);
        trace.getSiteBuilder().setConnected(true).setInstalledVersion(8);
        assertThat(PriorityCalls.stateOf(found(trace, false), Priority.CRITICAL))
                .isEqualTo(State.PENDING);

        trace.getSiteBuilder().setInstalledVersion(9);
        assertThat(PriorityCalls.stateOf(found(trace, false), Priority.CRITICAL))
                .isEqualTo(State.IN_FORCE);
        assertThat(PriorityCalls.stateOf(found(trace, false), Priority.BASIC)).isEqualTo(State.PENDING);
    }

    /** The site has the keys without the override, but the viewer's last move is still the one that the override made. */
    @Test
    void aClearingIsPendingWhileTheViewerStillHasTheOverridesPriority() {
        ViewerTrace.Builder trace = ViewerTrace.newBuilder().setNumber(9);
        trace.addEventsBuilder().setVersion(5).setAsked(true);
        trace.addEventsBuilder().setVersion(9).setAsked(true).setNewPriority(true);
        trace.getPlaceBuilder().setPriority(Priority.CRITICAL);
        trace.getSiteBuilder().setConnected(true).setForwarderDown(true).setInstalledVersion(9);

        assertThat(PriorityCalls.stateOf(found(trace, true), null)).isEqualTo(State.PENDING);
        assertThat(PriorityCalls.stateOf(found(trace, false), null))
                .as("its ticket gives the same")
                .isEqualTo(State.IN_FORCE);
    }

    @Test
    void aRevocationIsPendingWhileAnEarlierRequestMayStillBeAdmitted() {
        Reply absent = Reply.newBuilder().setMisranked(true).build();
        assertThat(PriorityCalls.stateOf(absent, Priority.BASIC)).isEqualTo(State.PENDING);
        assertThat(PriorityCalls.stateOf(absent, PriorityOverrides.STOPPED)).isEqualTo(State.PENDING);

        ViewerTrace.Builder basic = ViewerTrace.newBuilder();
        basic.getPlaceBuilder().setPriority(Priority.BASIC);
        assertThat(PriorityCalls.stateOf(found(basic, true), Priority.BASIC)).isEqualTo(State.PENDING);
    }

    private static Reply found(ViewerTrace.Builder trace, boolean misranked) {
        return Reply.newBuilder().addViewers(trace).setMisranked(misranked).build();
    }

    @Test
    void theOverridesOfRemovedSitesTakeNoRoom() {
        Settings.Builder settings = Settings.newBuilder();
        for (int site = 0; site < 20; site++) {
            settings.getConfigBuilder().addSitesBuilder().setId(site);
            var columns = settings.addOverridesBuilder().setSite(site).getOverridesBuilder();
            for (int viewer = 1; viewer <= PriorityOverrides.MAX_PER_SITE; viewer++) {
                columns.addViewer(viewer).addPriority(Priority.BASIC);
            }
        }
        assertThatThrownBy(() -> PriorityCalls.requireRoom(settings.build(), PriorityOverrides.NONE))
                .hasMessageContaining("a cluster 100000");

        settings.getConfigBuilder().removeSites(0);
        assertThatNoException().isThrownBy(() -> PriorityCalls.requireRoom(settings.build(), PriorityOverrides.NONE));
    }
}
