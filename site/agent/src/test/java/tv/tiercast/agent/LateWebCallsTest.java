package tv.tiercast.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.WebSocket;
import java.util.Scanner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** A call without an id is made on an old connection, as if TCP had held it up, after a tune on a newer one. */
class LateWebCallsTest extends WebPlayerRig {
    private static final String HANDSHAKE = """
            GET /v1/socket HTTP/1.1
            Host: a
            Connection: Upgrade
            Upgrade: websocket
            Sec-WebSocket-Version: 13
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==

            """;

    @Test
    void aLeaveThatMayHaveBeenOvertakenMustBeRepeated() throws IOException {
        assertThat(leaveLate("")).contains("307");
        assertThat(call("/v1/assignment", null).body().at("/assignment/channel").asInt())
                .isEqualTo(5);
    }

    @Test
    void soMustOneThatCameThroughAProxy() throws IOException {
        assertThat(leaveLate("Via: 1.1 proxy\r\n")).contains("202");
        assertThat(call("/v1/assignment", null).body().at("/assignment/channel").asInt())
                .isEqualTo(5);
    }

    @Test
    void soMustOneOnASocket() throws InterruptedException {
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        WebSocket old = connect(inbox);
        say(old, "{'type': 'hello', 'ticket': '" + ticket + "'}");
        String clock = parse(awaitText(inbox, "welcome")).get("clock").asText();
        // A dated report ends the pings, whose answers would show that the leave is new.
        say(old, "{'type': 'report', 'bandwidth_kbps': 9000, 'measured_ms': 1, 'clock': '" + clock + "'}");
        say(old, "{'type': 'hello', 'ticket': '" + ticket + "'}");
        awaitText(inbox, "welcome");
        assertThat(settled("/v1/tune", TUNE).status()).isEqualTo(200);

        say(old, "{'type': 'leave'}");

        assertThat(awaitText(inbox, "\"error\"")).contains("503", "overtaken");
    }

    @Test
    void soMustOneOnASocketThatAnswersNoPing() throws IOException, InterruptedException {
        URI agent = URI.create(origin);
        try (Socket old = new Socket(agent.getHost(), agent.getPort())) {
            old.setSoTimeout(30_000);
            Scanner heard = new Scanner(old.getInputStream(), ISO_8859_1);
            old.getOutputStream().write(HANDSHAKE.replace("\n", "\r\n").getBytes(US_ASCII));
            assertThat(heard.nextLine()).contains("101");
            sendFrame(old, "{'type': 'hello', 'ticket': '" + ticket + "'}");
            Thread.sleep(1_100); // by then the agent expects no pong
            assertThat(settled("/v1/tune", TUNE).status()).isEqualTo(200);

            sendFrame(old, "{'type': 'leave'}");

            assertThat(heard.findWithinHorizon("overtaken|\"left\"", 0)).isEqualTo("overtaken");
        }
    }

    /** The usual clients answer pings by themselves. */
    private static void sendFrame(Socket socket, String singleQuoted) throws IOException {
        EmbeddedChannel encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(true));
        encoder.writeOutbound(new TextWebSocketFrame(json(singleQuoted)));
        for (ByteBuf part = encoder.readOutbound(); part != null; part = encoder.readOutbound()) {
            part.readBytes(socket.getOutputStream(), part.readableBytes()).release();
        }
    }

    /** Returns the status line. */
    private String leaveLate(String headers) throws IOException {
        URI agent = URI.create(origin);
        try (Socket old = new Socket(agent.getHost(), agent.getPort())) {
            BufferedReader responses = new BufferedReader(new InputStreamReader(old.getInputStream(), US_ASCII));
            old.getOutputStream().write("OPTIONS /v1/leave HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
            assertThat(responses.readLine()).startsWith("HTTP/1.1 2");
            assertThat(settled("/v1/tune", TUNE).status()).isEqualTo(200);

            old.getOutputStream()
                    .write(("POST /v1/leave HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ticket + "\r\n" + headers
                                    + "Content-Length: 2\r\n\r\n{}")
                            .getBytes(US_ASCII));
            return responses
                    .lines()
                    .filter(line -> line.startsWith("HTTP/"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
