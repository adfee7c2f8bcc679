package tv.tiercast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Address;

class ProcessStageTest {
    @Test
    void aKilledControllerWhosePortIsStillOpenIsNotBack(@TempDir Path home) throws Exception {
        try (Signals signals = new Signals();
                ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Child child = new Child("c", new ProcessBuilder("cat"), home.resolve("log"), signals, (who, status) -> {});
            Address address = Address.loopback(port.getLocalPort());
            child.start();
            assertThat(ProcessStage.listens(child, address)).isTrue();
            child.kill();
            assertThat(ProcessStage.listens(child, address)).isFalse();
        }
    }
}
