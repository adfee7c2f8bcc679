package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.viewer.Request;

class WaitingRequestsTest {
    private final WaitingRequests waiting = new WaitingRequests();

    @BeforeEach
    void fill() {
        List.of(ask(1, 5, BASIC), ask(2, 5, BASIC), ask(3, 5, CRITICAL), ask(4, 0, BASIC))
                .forEach(waiting::add);
    }

    @Test
    void higherPrioritiesAndLeavesGoFirst() {
        List<Long> order = new ArrayList<>();

        waiting.removeIf(ask -> order.add(ask.id), () -> true);

        assertThat(order).containsExactly(3L, 4L, 1L, 2L);
        assertThat(waiting.isEmpty()).isTrue();
    }

    @Test
    void thoseBehindTheLastThatCanGoAreNotLookedAt() {
        List<Long> seen = new ArrayList<>();

        waiting.removeIf(ask -> seen.add(ask.id) && ask.isLeave(), () -> seen.size() < 2);

        assertThat(seen).containsExactly(3L, 4L);
        assertThat(waiting.size()).isEqualTo(3);
    }

    @Test
    void onlyALowerPriorityGivesUpItsPlaceAndNeverALeave() {
        assertThat(waiting.pollBelow(ask(5, 5, BASIC))).isNull();
        assertThat(waiting.pollBelow(ask(5, 5, STANDARD)).id).isEqualTo(2);
        assertThat(waiting.pollBelow(ask(6, 5, CRITICAL)).id).isEqualTo(1);
        assertThat(waiting.pollBelow(ask(7, 5, CRITICAL))).isNull();
        assertThat(waiting.size()).isEqualTo(2);
    }

    private static PendingRequest ask(long id, int channel, Priority priority) {
        return new PendingRequest(
                new Session(1, 0, new Keyring(0, () -> 0), unused -> {}),
                Request.newBuilder().setId(id).setChannel(channel).build(),
                priority,
                0);
    }
}
