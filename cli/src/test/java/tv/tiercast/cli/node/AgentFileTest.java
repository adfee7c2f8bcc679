package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.real.WebSettings;

class AgentFileTest {
    private static final String GOOD = """
            keys: keys/agent-1
            controllers: [ctl1:7001, ctl2:7001]
            http: true
            lanes:
              - {sites: 0-299/2, listen: "0.0.0.0:7500", advertise: "a:7500", forwarder: "f:7400"}
              - sites: 1-299/2
                listen: 7501
                forwarder: f:7400
                routes: {"ctl2:7001": "gateway:7002"}
            """;

    @TempDir
    Path folder;

    @Test
    void readsLanesAndRoutes() throws IOException {
        AgentFile file = read(GOOD);
        assertThat(file.keys()).isEqualTo(folder.resolve("keys/agent-1"));
        assertThat(file.web()).isEqualTo(WebSettings.PLAIN);
        assertThat(file.settings()
                        .lanes()
                        .get(1)
                        .route(file.settings().controllers().get(1)))
                .isEqualTo(Address.parse("gateway:7002"));
    }

    @Test
    void plainHttpOffLoopbackNeedsTheOperatorsWord() throws IOException {
        assertThatThrownBy(read(GOOD)::requireSafeWeb)
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("0.0.0.0:7500", "in the clear", "plain_http");
        read(GOOD.replace("0.0.0.0:7500", "127.0.0.1:7500")).requireSafeWeb();
        read(GOOD.replace("http: true", "tls_cert: cert.pem\ntls_key: key.pem")).requireSafeWeb();
        AgentFile vouched = read(GOOD.replace("http: true", "plain_http: true"));
        vouched.requireSafeWeb();
        assertThat(vouched.web()).isNotNull();
    }

    @Test
    void errorsNameTheLine() {
        expectError("1-299/2", "2-5", ":5:", "site 2 is in two lanes");
        expectError("listen: 7501", "lisen: 7501", ":7:", "lisen");
        expectError("listen: 7501", "listen: 0.0.0.0:7501", ":7:", "advertise");
        expectError("gateway:7002", "gateway", ":9:", "host:port");
        expectError("http: true", "tls_cert: cert.pem", ":1:", "tls_key");
    }

    private void expectError(String good, String bad, String... parts) {
        assertThatThrownBy(() -> read(GOOD.replace(good, bad)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(parts);
    }

    private AgentFile read(String text) throws IOException {
        return AgentFile.read(Files.writeString(folder.resolve("agent.yaml"), text));
    }
}
