package tv.tiercast.runtime.real;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.LiveFiles;

/** The certificate that web players are shown. Replaced files are taken up for new connections, once they belong together. */
public final class WebCertificate {
    private final LiveFiles<SslContext> files;

    WebCertificate(Path chain, Path key) {
        files = LiveFiles.read(
                "web certificate", List.of(chain, key), () -> read(chain, key), earlier -> read(chain, key));
    }

    LiveFiles<SslContext> files() {
        return files;
    }

    /** Any thread may call it. */
    public SslHandler newHandler(ByteBufAllocator allocator) {
        return files.get().newHandler(allocator);
    }

    private static SslContext read(Path chain, Path key) {
        try {
            SslContext context =
                    SslContextBuilder.forServer(chain.toFile(), key.toFile()).build();
            shakeHands(context);
            return context;
        } catch (IOException | IllegalArgumentException | DecoderException e) {
            throw new BadInputException(
                    "cannot use " + chain + " and " + key
                            + " for TLS, as they are unreadable or do not belong together: " + e,
                    e);
        }
    }

    /** Throws if the key is not the certificate's, whatever its kind. Whom players trust is not ours to know. */
    private static void shakeHands(SslContext server) throws SSLException {
        SslContext anyPlayer = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
        EmbeddedChannel player = new EmbeddedChannel(anyPlayer.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel agent = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!player.outboundMessages().isEmpty()) {
                agent.writeInbound(player.<Object>readOutbound());
                while (!agent.outboundMessages().isEmpty()) {
                    player.writeInbound(agent.<Object>readOutbound());
                }
            }
        } finally {
            player.finishAndReleaseAll();
            agent.finishAndReleaseAll();
        }
    }
}
