package tv.tiercast.runtime.real;

import java.net.InetAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/**
 * How an agent or a relay serves web players. With both PEM files it speaks TLS, and with neither plain HTTP.
 *
 * @param certificate a chain that players trust, so usually not from the cluster's own authority
 * @param shielded a proxy or a trusted network protects plain HTTP, which carries the secrets of tickets
 */
public record WebSettings(
        @Nullable Path certificate, @Nullable Path key, boolean shielded) {
    public static final WebSettings PLAIN = new WebSettings(null, null, false);

    public WebSettings {
        if ((certificate == null) != (key == null)) {
            throw new BadInputException("TLS for players needs both a certificate and its key");
        }
    }

    /** Throws if tickets would reach this address in the clear, over a network that nobody has vouched for. */
    public void requireSafeAt(Address listen) {
        InetAddress host = listen.resolveToListen().getAddress();
        if (certificate == null && !shielded && host != null && !host.isLoopbackAddress()) {
            throw new BadInputException("web players would send their tickets' secrets to " + listen
                    + " in the clear; give --tls-cert and --tls-key, or --plain-http if a proxy or a trusted network"
                    + " protects that port (in a file: tls_cert and tls_key, or plain_http: true)");
        }
    }

    /** Null for plain HTTP. The platform follows changes to the files. */
    public @Nullable WebCertificate loadTls(RealPlatform platform) {
        if (certificate == null || key == null) {
            return null;
        }
        WebCertificate loaded = new WebCertificate(certificate, key);
        platform.follow(loaded.files());
        return loaded;
    }
}
