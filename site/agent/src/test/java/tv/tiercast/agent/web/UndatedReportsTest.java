package tv.tiercast.agent.web;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.real.Transport;

class UndatedReportsTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final SocketPings pings = new SocketPings(channel);

    UndatedReportsTest() {
        channel.freezeTime();
        channel.pipeline().addLast(pings);
    }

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

    @Test
    void aSilentSocketIsPingedEverySecondUntilItDatesAReport() {
        pings.ping();
        answerPing();
        passSecond();
        answerPing();
        assertThat(channel.inboundMessages()).as("signs that it is not idle").isEmpty();

        pings.date(PlayerJson.report(PlayerJson.parse("{\"clock\": \"1\", \"measured_ms\": 5}")));
        passSecond();
        assertThat(channel.outboundMessages()).isEmpty();
    }

    @Test
    void aSocketThatAnswersNoPingIsDatedFromItsOpening() {
        long openedNanos = System.nanoTime();
        pings.ping();

        assertThat(sentNanos()).isLessThanOrEqualTo(openedNanos);
    }

    @Test
    void aSocketIsPingedAgainOnceItsPlayerHasLeft() {
        pings.date(PlayerJson.report(PlayerJson.parse("{\"clock\": \"1\", \"measured_ms\": 5}")));
        pings.date(PlayerJson.leave(PlayerJson.object()));
        passSecond();

        assertThat(channel.outboundMessages()).hasSize(2);
    }

    @Test
    void aConnectionHasBeenOpenForAsLongAsItWaitedToBeAccepted() throws Exception {
        assumeThat(Epoll.isAvailable()).isTrue();
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, Transport.ioHandlers());
        CompletableFuture<Long> openForNanos = new CompletableFuture<>();
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        openForNanos.complete(Transport.openForNanos(accepted));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        try (Socket caller = new Socket()) {
            caller.connect(listener.localAddress());
            Thread.sleep(500);
            listener.read();

            assertThat(openForNanos.get(30, SECONDS)).isBetween(450_000_000L, 30_000_000_000L);
        } finally {
            loop.shutdownGracefully(0, 5, SECONDS).sync();
        }
    }

    private void passSecond() {
        channel.advanceTimeBy(1, SECONDS);
        channel.runScheduledPendingTasks();
    }

    private void answerPing() {
        channel.writeInbound(new PongWebSocketFrame(
                channel.<PingWebSocketFrame>readOutbound().content()));
    }

    private long sentNanos() {
        return requireNonNull(pings.date(PlayerJson.report(PlayerJson.object())).reading())
                .sentNanos();
    }
}
