package tv.tiercast.agent.web;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BadInputException;

/**
 * How an agent serves web players. With both PEM files it speaks TLS, and with neither plain HTTP.
 *
 * @param certificate a chain that players trust, so usually not from the cluster's own authority
 */
public record WebSettings(
        @Nullable Path certificate, @Nullable Path key) {
    public static final WebSettings PLAIN = new WebSettings(null, null);

    public WebSettings {
        if ((certificate == null) != (key == null)) {
            throw new BadInputException("TLS for players needs both a certificate and its key");
        }
    }

    @Nullable
    SslContext loadTls() {
        if (certificate == null || key == null) {
            return null;
        }
        try {
            return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new BadInputException("cannot use " + certificate + " and " + key + " for TLS: " + e.getMessage(), e);
        }
    }
}
