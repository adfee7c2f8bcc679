package tv.tiercast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.runtime.Address;

/** The example for HAProxy, in front of two made-up agents whose checks can be lost. */
@Tag("browser")
class ProxyExampleIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void lostChecksDropNobodyAndATakeoverStillMovesEveryone(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                MadeUpAgent first = new MadeUpAgent();
                MadeUpAgent second = new MadeUpAgent()) {
            Address proxy = cluster.freeAddress();
            first.owner = true;
            start(cluster.tiercast, proxy.toString(), first.address(), second.address());

            CompletableFuture<HttpResponse<String>> waiting = call(proxy, "wait");
            HttpExchange held = first.waiting.take();
            first.checksToLose.set(2);
            int answered = first.checksAnswered.get();
            LocalCluster.eventually(() -> assertThat(first.checksAnswered.get()).isGreaterThan(answered + 2));
            MadeUpAgent.answer(held, 200, "still here");
            assertThat(waiting.join().body()).isEqualTo("still here");

            CompletableFuture<HttpResponse<String>> stranded = call(proxy, "wait");
            first.waiting.take();
            first.checksToLose.set(Integer.MAX_VALUE);
            first.owner = false;
            second.owner = true;
            LocalCluster.eventually(
                    () -> assertThat(call(proxy, "name").join().body()).isEqualTo(second.address()));
            LocalCluster.eventually(() -> assertThat(stranded).isDone());
        }
    }

    @Test
    void aWaitThatItsPlayerGivesUpEndsAtTheAgentToo(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                MadeUpAgent second = new MadeUpAgent();
                ServerSocket first = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Socket> held = new CompletableFuture<>();
            new Thread(() -> passChecksAndHoldACall(first, held)).start();
            Address proxy = cluster.freeAddress();
            start(cluster.tiercast, proxy.toString(), "127.0.0.1:" + first.getLocalPort(), second.address());
            try (Socket player = new Socket(InetAddress.getLoopbackAddress(), proxy.port())) {
                player.getOutputStream().write("GET /site-0/v1/wait HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));
                held.get(PATIENCE.toSeconds(), SECONDS);
            }

            try (Socket call = held.join()) {
                call.setSoTimeout(20_000); // the proxy itself gives up after 60 s
                Throwable ending = catchThrowable(call.getInputStream()::readAllBytes); // a reset will do
                assertThat(ending instanceof SocketTimeoutException)
                        .as("still open")
                        .isFalse();
            }
        }
    }

    private static void passChecksAndHoldACall(ServerSocket agent, CompletableFuture<Socket> held) {
        while (!agent.isClosed()) {
            try {
                Socket caller = agent.accept();
                byte[] request = new byte[4_096];
                if (new String(request, 0, Math.max(0, caller.getInputStream().read(request)), UTF_8)
                        .contains("/wait")) {
                    held.complete(caller);
                } else {
                    try (caller) {
                        caller.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
                    }
                }
            } catch (IOException e) {
                held.completeExceptionally(e);
            }
        }
    }

    /** Returns once the proxy knows that the second agent is the standby. */
    static void start(Distribution programs, String players, String first, String second) throws Exception {
        programs.startProgram(List.of(
                        "env",
                        "PATH=" + System.getenv("PATH") + ":/usr/sbin",
                        "PLAYERS=" + players,
                        "AGENT_1=" + first,
                        "AGENT_2=" + second,
                        "haproxy",
                        "-f",
                        Distribution.ROOT.resolve("examples/proxy/haproxy.cfg").toString()))
                .says("site-0/second is DOWN");
    }

    private CompletableFuture<HttpResponse<String>> call(Address proxy, String name) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + proxy + "/site-0/v1/" + name))
                .POST(HttpRequest.BodyPublishers.noBody())
                .timeout(PATIENCE)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    }

    private static final class MadeUpAgent implements AutoCloseable {
        final BlockingQueue<HttpExchange> waiting = new LinkedBlockingQueue<>();
        final AtomicInteger checksToLose = new AtomicInteger();
        final AtomicInteger checksAnswered = new AtomicInteger();
        volatile boolean owner;

        private final HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

        MadeUpAgent() throws IOException {
            server.createContext("/v1/wait", waiting::add);
            server.createContext("/v1/name", call -> answer(call, owner ? 200 : 503, address()));
            server.createContext("/v1/ready/0", check -> {
                if (checksToLose.getAndUpdate(left -> Math.max(0, left - 1)) == 0) {
                    answer(check, owner ? 200 : 503, "{}");
                    checksAnswered.incrementAndGet();
                }
            });
            server.start();
        }

        static void answer(HttpExchange call, int status, String text) throws IOException {
            try (call) {
                call.sendResponseHeaders(status, text.length());
                call.getResponseBody().write(text.getBytes(UTF_8));
            }
        }

        String address() {
            return "127.0.0.1:" + server.getAddress().getPort();
        }

        @Override
        public void close() {
            server.stop(0);
        }
    }
}
