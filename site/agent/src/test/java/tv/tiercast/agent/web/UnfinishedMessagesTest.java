package tv.tiercast.agent.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnfinishedMessagesTest {
    private static final int MESSAGE_BYTES = 1_000;

    private final UnfinishedMessages unfinished = new UnfinishedMessages(2_000);
    private final List<EmbeddedChannel> channels = Stream.generate(() -> new EmbeddedChannel(
                    unfinished.counter(), new FixedLengthFrameDecoder(MESSAGE_BYTES), unfinished.releaser()))
            .limit(4)
            .toList();

    @Test
    void theUploadsThatBeganFirstMakeRoom() {
        channels.forEach(channel -> upload(channel, 900));

        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(false, false, true, true);
    }

    @Test
    void wholeMessagesAndClosedConnectionsCostNothing() {
        upload(channels.get(0), 900);
        upload(channels.get(1), 900);
        channels.get(1).close().syncUninterruptibly();
        for (int i = 0; i < 10; i++) {
            upload(channels.get(2), 500);
        }
        upload(channels.get(3), 900);

        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
    }

    private static void upload(EmbeddedChannel channel, int bytes) {
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    }
}
