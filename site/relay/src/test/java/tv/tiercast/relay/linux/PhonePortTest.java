package tv.tiercast.relay.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.relay.RelayProcess;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.real.RealPlatform;
import tv.tiercast.runtime.real.WebSettings;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class PhonePortTest {
    private static final String TICKET = new SiteKey(0, MasterKeys.generate(1, () -> 1))
            .issue(7, Priority.BASIC, 0)
            .toText();

    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final byte[] segment = new byte[20 << 20];
    private PhonePort door;
    private int port;
    private volatile Consumer<PhoneCall> onCall = this::echo;

    @BeforeEach
    void open() throws Exception {
        new Random(1).nextBytes(segment);
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
            assertThatThrownBy(() -> new PhonePort(platform, Address.loopback(port), WebSettings.PLAIN))
                    .hasMessageContaining("cannot serve HTTP");
        }
        door = new PhonePort(platform, Address.loopback(port), WebSettings.PLAIN);
        door.open(call -> onCall.accept(call));
        connect().close();
    }

    @AfterEach
    void close() {
        platform.close();
    }

    @ParameterizedTest
    @CsvSource({
        "GET /channels/5.ts?ticket=$,                 200, TS 5 phone http://relay:80",
        "GET /channels/5.m3u8?device=TV&ticket=$,     200, HLS_START 5 tv",
        "HEAD /channels/5.m3u8?ticket=$,              200, date: ",
        "GET /channels/9.ts?ticket=$,                 307, location: /channels/9.ts?ticket=tc1.",
        "GET /channels.m3u,                           400, add ?ticket=",
        "GET /channels.m3u?ticket=tc1.x,              400, not a version 1 ticket",
        "GET /channels.m3u?ticket=%zz,                400, wrong escape",
        "GET /channels/0.ts?ticket=$,                 404, ask for /channels.m3u",
        "GET /channels/99999999999.ts?ticket=$,       404, ask for /channels.m3u",
        "DELETE /channels/5.ts?ticket=$,              405, only GET",
        "OPTIONS /channels/5.m3u8?ticket=$,           204, access-control-allow-headers: *",
        "GET http://north:81/channels/5.ts?ticket=$,  200, TS 5 phone http://north:81",
        "GET / /,                                     400, malformed"
    })
    void aRequestIsReadOrRefusedWithItsCause(String line, int status, String text) throws Exception {
        try (Socket phone = ask(line)) {
            assertThat(new String(phone.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 " + status)
                    .contains(text);
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTP/1.0, 1", "HTTP/1.1|Host: relay, 1", "HTTP/1.1|Host: relay, 2"})
    void aClientThatClosesItsSendingSideGetsItsWholeAnswer(String head, int pipelined) throws Exception {
        try (Socket phone = connect()) {
            String request = "GET /channels/5/1.ts?ticket=" + TICKET + " " + head.replace("|", "\r\n") + "\r\n\r\n";
            phone.getOutputStream().write(request.repeat(pipelined).getBytes(UTF_8));
            phone.shutdownOutput();
            assertThat(phone.getInputStream().readAllBytes().length).isGreaterThan(segment.length);
        }
    }

    @Test
    void aReaderThatHasStoppedHoldsUpNoOther() throws Exception {
        try (Socket stopped = ask("GET /channels/5/1.ts?ticket=$")) {
            HttpClient other =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
            URI url = URI.create("http://127.0.0.1:" + port + "/channels/5/2.ts?ticket=" + TICKET);
            for (int i = 0; i < 2; i++) {
                assertThat(other.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofByteArray())
                                .body())
                        .isEqualTo(segment);
            }
            assertThat(stopped.getInputStream().readAllBytes().length).isGreaterThan(segment.length);
        }
    }

    @Test
    void aCallThatHasWaitedToBeAcceptedIsDatedByTheKernel() throws Exception {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<Long> idleNanos = new CompletableFuture<>();
        onCall = call -> {
            if (paused.complete(null)) {
                pause.join();
            } else {
                idleNanos.complete(
                        call.connection().calledNanos() - call.connection().idleSinceNanos());
            }
        };
        ask("GET /channels/5.ts?ticket=$").close();
        paused.get();
        ask("GET /channels/6.ts?ticket=$").close();
        Thread.sleep(600);
        pause.complete(null);

        assertThat(idleNanos.get()).isGreaterThan(200_000_000);
    }

    @Test
    void ticketsDoNotCrossANetworkInTheClearUnasked() {
        assertThatThrownBy(() -> new PhonePort(platform, new Address("0.0.0.0", port), WebSettings.PLAIN))
                .hasMessageContaining("--tls-cert");
    }

    @Test
    void aHungRelayIsEndedButNoOtherProcessWithItsId() throws Exception {
        Process hung = new ProcessBuilder("cat").start();
        Process other = new ProcessBuilder("cat").start();
        RelayProcess earlier = RelayProcesses.find(other.pid()).orElseThrow().toBuilder()
                .setBirth(door.holder().getBirth())
                .build();

        door.evict(earlier);
        door.evict(RelayProcesses.find(hung.pid()).orElseThrow());

        assertThat(hung.waitFor()).isEqualTo(128 + 9);
        other.getOutputStream().close();
        assertThat(other.waitFor()).isZero();
    }

    private void echo(PhoneCall call) {
        if (call.channel() == 9) {
            call.connection().askAgain();
            return;
        }
        String read = call.kind() + " " + call.channel() + " " + call.device() + " " + call.origin();
        call.connection()
                .answer(
                        "text/plain",
                        call.segment() > 0 ? ByteString.copyFrom(segment) : ByteString.copyFromUtf8(read));
    }

    private Socket ask(String line) throws IOException, InterruptedException {
        Socket phone = connect();
        String request = line.replace("$", TICKET) + " HTTP/1.1\r\nHost: relay:80\r\nConnection: close\r\n\r\n";
        phone.getOutputStream().write(request.getBytes(UTF_8));
        return phone;
    }

    private Socket connect() throws IOException, InterruptedException {
        while (true) {
            try {
                return new Socket(InetAddress.getLoopbackAddress(), port);
            } catch (ConnectException notYetOpen) {
                Thread.sleep(10);
            }
        }
    }
}
