package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.InetAddresses;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.wire.Endpoints;

class Ipv6ClusterTest {
    @Test
    void aClusterOfIpv6LiteralsIsOperatedEvenWithAProfileThatLacksBrackets(@TempDir Path folder) throws Exception {
        assumeTrue(
                NetworkInterface.getByInetAddress(InetAddresses.forString("::1")) != null, "this machine has no ::1");
        try (ThreeControllers cluster = new ThreeControllers(folder, "::1")) {
            Path old = Files.writeString(
                    folder.resolve("old.json"),
                    Files.readString(cluster.keys.profile()).replace("[::1]", "::1"));
            ClientProfile profile = ClientProfile.load(old);
            assertThat(profile.consoleUrl()).startsWith("http://[::1]:");
            try (OperatorClient client = new OperatorClient(profile)) {
                assertThat(client.call(Endpoints.STATUS).getControllersList())
                        .hasSize(3)
                        .allMatch(
                                controller -> controller.getAddresses().getApi().startsWith("[::1]:"));
            }
        }
    }
}
