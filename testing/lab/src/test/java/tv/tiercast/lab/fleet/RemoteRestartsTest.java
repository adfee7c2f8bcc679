package tv.tiercast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.lab.conduct.Node;

class RemoteRestartsTest {
    @Test
    void thePortOfAKilledProcessIsNoSignOfANewOne() {
        RemoteRestarts restarts = new RemoteRestarts();
        restarts.onKill(Node.controller(1));

        assertThat(restarts.isBack(Node.controller(0), true)).isTrue();
        assertThat(Stream.of(true, true, false, true).map(listens -> restarts.isBack(Node.controller(1), listens)))
                .containsExactly(false, false, false, true);
    }
}
