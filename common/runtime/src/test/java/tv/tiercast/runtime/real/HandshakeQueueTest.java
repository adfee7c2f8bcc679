package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

class HandshakeQueueTest {
    private final Platform platform = RealPlatform.withoutLinks();
    private final Loop loop = platform.newLoop("links");
    private final HandshakeQueue queue = new HandshakeQueue(loop);
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @AfterEach
    void stop() {
        platform.close();
    }

    @Test
    void theNewestCallerGoesFirstAndOtherWorkRunsInBetween() throws InterruptedException {
        loop.execute(() -> List.of("a", "b", "c").forEach(name -> caller(name).writeInbound(bytes())));

        assertThat(next(6)).containsExactly("c", "after c", "b", "after b", "a", "after a");
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void aCallerThatHasGoneCostsNoHandshakeAndOneThatSendsMoreIsNotBuffered() throws InterruptedException {
        ByteBuf unread = bytes();
        loop.execute(() -> {
            caller("patient").writeInbound(bytes());
            EmbeddedChannel gone = caller("gone");
            gone.writeInbound(unread);
            gone.close();
            caller("long").writeInbound(bytes(), bytes());
        });

        assertThat(next(6).stream().filter(event -> !event.startsWith("after")))
                .containsExactly("long", "long", "patient");
        assertThat(unread.refCnt()).isZero();
    }

    private EmbeddedChannel caller(String name) {
        EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                events.add(name);
                loop.execute(() -> events.add("after " + name));
            }
        });
        FirstBytes unused = new FirstBytes(channel, queue);
        return channel;
    }

    private static ByteBuf bytes() {
        return Unpooled.buffer().writeByte(1);
    }

    private List<String> next(int count) throws InterruptedException {
        List<String> taken = new ArrayList<>();
        while (taken.size() < count) {
            taken.add(events.poll(60, SECONDS));
        }
        return taken;
    }
}
