package tv.tiercast.agent.web;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.BadInputException;

/** The certificate that web players are shown. Replaced files are taken up for new connections, once they belong together. */
final class WebCertificate {
    private static final Logger LOG = LoggerFactory.getLogger(WebCertificate.class);

    /** Not the files' dates, which a copy may keep. */
    private record Contents(ByteString chain, ByteString key) {
        SslContext load() throws SSLException {
            return SslContextBuilder.forServer(chain.newInput(), key.newInput()).build();
        }
    }

    private final Path chain;
    private final Path key;
    private volatile SslContext context;
    private Contents lastTried;
    private String lastFailure = "";

    WebCertificate(Path chain, Path key) {
        this.chain = chain;
        this.key = key;
        try {
            lastTried = read();
            context = lastTried.load();
        } catch (IOException | IllegalArgumentException e) {
            throw new BadInputException("cannot use " + chain + " and " + key + " for TLS: " + e, e);
        }
    }

    /** Any thread may call it. */
    SslHandler newHandler(ByteBufAllocator allocator) {
        return context.newHandler(allocator);
    }

    /** It reads the files, so it belongs on a loop of its own. */
    void refresh() {
        try {
            Contents now = read();
            if (!now.equals(lastTried)) {
                lastTried = now;
                SslContext renewed = now.load();
                shakeHands(renewed);
                context = renewed;
                lastFailure = "";
                LOG.info("Showing web players the new certificate in {}", chain);
            }
        } catch (IOException | IllegalArgumentException | DecoderException e) {
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn(
                        "Keeping the earlier web certificate, as {} and {} are unreadable or do not belong together: {}",
                        chain,
                        key,
                        lastFailure);
            }
        }
    }

    private Contents read() throws IOException {
        return new Contents(
                ByteString.copyFrom(Files.readAllBytes(chain)), ByteString.copyFrom(Files.readAllBytes(key)));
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
