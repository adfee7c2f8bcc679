package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ApiConnectionsTest {
    private final List<String> closed = new ArrayList<>();
    private final ApiConnections<String> connections = new ApiConnections<>(3, closed::add);

    @BeforeEach
    void theOperatorHasCalledBefore() {
        call("office", "operator");
    }

    @Test
    void aFloodFromManyAddressesClosesNoNewConnectionFromOneThatHasShownAToken() {
        connections.onOpened("cut", "office");
        flood();
        assertThat(closed).hasSize(7).doesNotContain("cut");
    }

    @Test
    void aTokenThatIsUsedFromManyAddressesHasNoOtherOnesForgotten() {
        for (int i = 0; i < 10; i++) {
            call("host" + i, "leaked");
        }
        connections.onOpened("cut", "office");
        flood();
        flood();
        assertThat(closed).isNotEmpty().doesNotContain("cut");
    }

    private void call(String address, String token) {
        connections.onOpened("call", address);
        connections.onToken("call", address, token);
        connections.onClosed("call");
    }

    private void flood() {
        int round = closed.size();
        for (int i = 0; i < 10; i++) {
            connections.onOpened("idle" + round + "-" + i, "host" + i);
        }
    }
}
