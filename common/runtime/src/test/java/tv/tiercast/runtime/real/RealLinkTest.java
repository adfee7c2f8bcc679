package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;

class RealLinkTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void aPrefaceBehindAFailedHandshakeOpensNoLink() throws NoSuchAlgorithmException {
        RealLoop loop = new RealLoop("test", (cause, error) -> events.add(cause));
        EmbeddedChannel channel = new EmbeddedChannel();
        SslHandler tls = new SslHandler(SSLContext.getDefault().createSSLEngine());
        channel.pipeline()
                .addLast(new RealLink(channel, tls, loop, new Recorder(), new LinkGuard(any -> false), cause -> {}));

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {'T', 'C', 'S', 'T', 1}));

        loop.stop().syncUninterruptibly();
        assertThat(events).isEmpty();
    }

    private final class Recorder implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            events.add("opened");
        }

        @Override
        public void onFrame(Link link, byte[] frame) {
            events.add("frame");
        }

        @Override
        public void onClose(Link link) {
            events.add("closed");
        }
    }
}
