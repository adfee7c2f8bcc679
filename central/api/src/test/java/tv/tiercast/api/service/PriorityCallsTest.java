package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.PriorityOutcome.State;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.protocol.ledger.Priority;

class PriorityCallsTest {
    @Test
    void aCommittedPriorityIsInForceOnlyOnceTheForwarderHasIt() {
        ViewerTrace.Builder trace = ViewerTrace.newBuilder().setNumber(9);
        trace.getPlaceBuilder().setPriority(Priority.CRITICAL);
        trace.getSiteBuilder().setConnected(true).setInstalledVersion(8);
        assertThat(PriorityCalls.stateOf(trace.build(), Priority.CRITICAL)).isEqualTo(State.PENDING);

        trace.getSiteBuilder().setInstalledVersion(9);
        assertThat(PriorityCalls.stateOf(trace.build(), Priority.CRITICAL)).isEqualTo(State.IN_FORCE);
        assertThat(PriorityCalls.stateOf(trace.build(), Priority.BASIC)).isEqualTo(State.PENDING);
    }
}
