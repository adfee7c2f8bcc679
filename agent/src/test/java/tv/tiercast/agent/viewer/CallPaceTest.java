package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class CallPaceTest {
    private static final long NEVER_MS = 1_000_000;

    private final CallPace pace = new CallPace();

    @Test
    void viewersThatComeAtOnceAreCalledAtFullPace() {
        assertThat(calledInASecond(20)).isBetween(4_900, 5_200);
    }

    @Test
    void aMachineThatAnswersSlowlyIsSentFewer() {
        assertThat(calledInASecond(400)).isBetween(1_500, 2_500);
    }

    @Test
    void viewersThatNeverComeDoNotStopTheRound() {
        assertThat(calledInASecond(NEVER_MS)).isBetween(1_000, 1_200);
    }

    @Test
    void anAgentThatIsStoppingWaitsForNobody() {
        pace.hurry();

        assertThat(calledInASecond(NEVER_MS)).isBetween(4_900, 5_200);
    }

    private int calledInASecond(long arrivesAfterMs) {
        ArrayDeque<Long> arrivals = new ArrayDeque<>();
        int called = 0;
        for (long nowMs = 1_000; nowMs <= 2_000; nowMs += 10) {
            while (!arrivals.isEmpty() && arrivals.element() <= nowMs) {
                arrivals.remove();
                pace.onArrival();
            }
            for (; pace.mayCall(nowMs); called++) {
                arrivals.add(nowMs + arrivesAfterMs);
            }
        }
        return called;
    }
}
