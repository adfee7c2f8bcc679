package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.real.WebSettings;

/** A real agent's web port, and one player that calls it. */
abstract class WebPlayerRig {
    static final ObjectMapper JSON = new ObjectMapper();
    static final String TUNE = "{'channel': 5, 'device': 'tv'}";

    @TempDir
    Path folder;

    WebSite site;
    HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    String origin;
    String ticket;

    record Reply(int status, JsonNode body, String location) {}

    @BeforeEach
    void start() {
        site = new WebSite(folder);
        origin = "http://" + site.startAgent(WebSettings.PLAIN);
        ticket = site.ticket(1);
    }

    @AfterEach
    void stop() {
        site.close();
    }

    Reply awaitReply(String path, Predicate<Reply> wanted) {
        for (int tries = 0; ; tries++) {
            Reply reply = call(path, null);
            if (wanted.test(reply)) {
                return reply;
            }
            assertThat(tries).as("tries, the last of which got %s", reply).isLessThan(600);
            LockSupport.parkNanos(50_000_000);
        }
    }

    WebSocket connect(BlockingQueue<String> inbox) {
        return client.newWebSocketBuilder()
                .buildAsync(URI.create(origin.replace("http", "ws") + "/v1/socket"), new WebSocket.Listener() {
                    @Override
                    public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
                        inbox.add(text.toString());
                        return WebSocket.Listener.super.onText(from, text, last);
                    }
                })
                .join();
    }

    static void say(WebSocket socket, String singleQuoted) {
        socket.sendText(json(singleQuoted), true).join();
    }

    static String awaitText(BlockingQueue<String> inbox, String wanted) throws InterruptedException {
        String text = "";
        while (!text.contains(wanted)) {
            text = inbox.poll(30, SECONDS);
            assertThat(text).as("a message with " + wanted).isNotNull();
        }
        return text;
    }

    static void expect(int status, String cause, Reply reply) {
        assertThat(reply.body().get("error").asText()).contains(cause);
        assertThat(reply.status()).isEqualTo(status);
    }

    /** Repeats a request, as a player must, for as long as it is pending. */
    Reply settled(String path, String body, String... headers) {
        Reply reply = send(path, body, headers).join();
        for (int tries = 0; reply.status() == 202 && tries < 20; tries++) {
            String named = parse(json(body)).set("id", reply.body().get("id")).toString();
            reply = send(path, named, headers).join();
        }
        return reply;
    }

    Reply call(String path, String body) {
        return send(path, body).join();
    }

    /** The pool may hold a connection that was idle during the viewer's last request, but this rig opens few. */
    CompletableFuture<Reply> send(String path, String body, String... headers) {
        CompletableFuture<Reply> reply = sendOnce(path, body, headers);
        for (int again = 0; again < 3; again++) {
            reply = reply.thenCompose(last -> last.location().equals(path)
                    ? sendOnce(path, body, headers)
                    : CompletableFuture.completedFuture(last));
        }
        return reply;
    }

    private CompletableFuture<Reply> sendOnce(String path, String body, String... headers) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(origin + path)).header("Authorization", "Bearer " + ticket);
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(json(body)));
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new Reply(
                        response.statusCode(),
                        parse(response.body()),
                        response.headers().firstValue("Location").orElse("")));
    }

    static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }

    static ObjectNode parse(String text) {
        try {
            return (ObjectNode) JSON.readTree(text);
        } catch (IOException e) {
            throw new AssertionError(text, e);
        }
    }
}
