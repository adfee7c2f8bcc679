package tv.tiercast.api.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Credentials;

/** Calls that a controller reads only when their callers have hung up, as after a pause or a partition. */
class AbandonedCallTest {
    private static ThreeControllers cluster;

    /** It can hold back what is written, so that a request and the end of its stream arrive together. */
    private static final class HeldSocket extends Socket {
        private final ByteArrayOutputStream held = new ByteArrayOutputStream();
        private boolean holding;

        HeldSocket(Address to) throws IOException {
            super(to.host(), to.port());
            setSoTimeout(60_000);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int from, int length) throws IOException {
                    (holding ? held : out).write(bytes, from, length);
                }
            };
        }

        @Override
        public void shutdownOutput() throws IOException {
            super.getOutputStream().write(held.toByteArray());
            super.shutdownOutput();
        }
    }

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "PUT /v1/sites/0/priorities/7 | {\"revoked\": true}",
                "POST /v1/budgets | {\"budgets\": [{\"site\": 0, \"kbps\": 0}]}",
                "POST /v1/link-readings | {\"readings\": [{\"site\": 0, \"down\": true}]}",
                "POST /v1/tokens | {\"name\": \"late\", \"role\": \"operator\"}"
            })
    void aChangeIsNotCarriedOut(String call, String body) throws IOException {
        Address api = cluster.members.get(0).apiAddress();
        try (HeldSocket wire = new HeldSocket(api);
                SSLSocket tls = (SSLSocket)
                        Credentials.trusting(cluster.keys.controllerKeys(0).resolve(Credentials.AUTHORITY))
                                .getSocketFactory()
                                .createSocket(wire, api.host(), api.port(), true)) {
            tls.startHandshake();
            wire.holding = true;
            tls.getOutputStream().write(request(call, body));
            tls.shutdownOutput();
            assertThat(new String(tls.getInputStream().readAllBytes(), UTF_8)).doesNotContain("200 OK");
        }
        assertThat(cluster.get("/v1/sites/0/priorities").json().get("overrides"))
                .isEmpty();
        assertThat(cluster.get("/v1/sites/0").json().at("/budget/declarations")).isEmpty();
        assertThat(cluster.get("/v1/tokens").body()).doesNotContain("late");
    }

    @Test
    void aCallerThatHasSentItsNextRequestIsStillWaiting() throws Exception {
        try (Socket plain = new HeldSocket(cluster.members.get(0).apiAddress())) {
            plain.getOutputStream().write(request("PUT /v1/sites/1/priorities/7", "{\"revoked\": true}"));
            plain.getOutputStream().write(request("GET /v1/whoami", "", "Connection: close\r\n"));
            assertThat(new String(plain.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .doesNotContain("HTTP/1.1 4");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "budgets | 'budgets': [{'site': 2, 'kbps': 4000}] | 'budgets': [{'site': 2, 'kbps': 9000}] | superseded",
                "budgets | 'budgets': [{'site': 2, 'kbps': 4000}] | 'budgets': [{'site': 2, 'withdraw': true}] | superseded",
                "budgets | 'budgets': [{'site': 2, 'kbps': 4000}] | 'expires_in_s': 9, 'budgets': [{'site': 2, 'kbps': 4000}] | superseded",
                "budgets | 'budgets': [{'site': 2, 'kbps': 4000}] | 'budgets': [{'site': 2, 'kbps': 3000}] | pending",
                "link-readings | 'readings': [{'site': 2, 'down': true}] | 'readings': [{'site': 2, 'uplink_kbps': 9000}] | superseded"
            },
            quoteCharacter = '`')
    void aHeldUpCallWithoutASequenceEasesNoCutThatHasPassedItUntilItIsSentAgain(
            String path, String cut, String held, String state) throws Exception {
        byte[] late = request("POST /v1/" + path, "{" + held.replace('\'', '"') + "}");
        try (Socket plain = new HeldSocket(cluster.members.get(1).apiAddress())) {
            exchange(plain, request("GET /v1/whoami", ""));
            plain.getOutputStream().write(late, 0, 1);
            // The second is later than the held call by more than any delay between the controllers.
            for (int twice = 0; twice < 2; twice++) {
                long beganMs = System.currentTimeMillis();
                assertThat(cluster.call("POST", "/v1/" + path, "{" + cut + "}").body())
                        .contains("pending");
                ThreeControllers.await(() -> System.currentTimeMillis() > beganMs + 500);
            }

            assertThat(exchange(plain, Arrays.copyOfRange(late, 1, late.length)))
                    .contains(state);
            assertThat(exchange(plain, late)).contains("pending");
        }
    }

    @Test
    void aPlainCallerIsNeverTakenForALateOne() throws Exception {
        try (Socket kept = new HeldSocket(cluster.members.get(0).apiAddress())) {
            for (int kbps = 1000; kbps < 1030; kbps++) {
                byte[] raise = request("POST /v1/budgets", "{\"budgets\": [{\"site\": 1, \"kbps\": " + kbps + "}]}");
                try (Socket fresh = new HeldSocket(cluster.members.get(kbps % 3).apiAddress())) {
                    assertThat(exchange(kbps < 1015 ? kept : fresh, raise)).contains("pending");
                }
            }
        }
    }

    /** Returns the answer's body. */
    private static String exchange(Socket socket, byte[] request) throws IOException {
        socket.getOutputStream().write(request);
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) new DataInputStream(socket.getInputStream()).readByte());
        }
        int length = Integer.parseInt(head.toString().replaceAll("(?s).*Content-Length: (\\d+).*", "$1"));
        return new String(socket.getInputStream().readNBytes(length), UTF_8);
    }

    private static byte[] request(String call, String body, String... headers) {
        return (call + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                        + cluster.profile().contents().getToken() + "\r\n" + String.join("", headers)
                        + "Content-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
    }
}
