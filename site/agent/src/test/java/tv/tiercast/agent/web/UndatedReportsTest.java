package tv.tiercast.agent.web;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import org.junit.jupiter.api.Test;

class UndatedReportsTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final SocketPings pings = new SocketPings(channel);

    @Test
    void aSocketsReportIsAsOldAsTheLastPingThatWasAnsweredBeforeIt() {
        pings.ping();
        long firstPingedNanos = System.nanoTime();
        answerPing();

        assertThat(sentNanos()).isLessThanOrEqualTo(firstPingedNanos);
        assertThat(sentNanos()).as("one that queued behind it").isLessThanOrEqualTo(firstPingedNanos);
        answerPing();
        assertThat(sentNanos()).isGreaterThan(firstPingedNanos);
    }

    @Test
    void theTimeOnTheWayAddsToTheStatedAge() {
        Call late =
                PlayerJson.report(PlayerJson.parse("{\"age_ms\": 500}")).sentAfter(System.nanoTime() - 8_000_000_000L);

        assertThat(requireNonNull(late.reading()).ageNowMs()).isGreaterThanOrEqualTo(8_500);
    }

    private void answerPing() {
        pings.onPong(channel.<PingWebSocketFrame>readOutbound().content());
    }

    private long sentNanos() {
        return requireNonNull(pings.date(PlayerJson.report(PlayerJson.object())).reading())
                .sentNanos();
    }
}
