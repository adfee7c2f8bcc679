package tv.tiercast.cli.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.runtime.real.WebSettings;

/** The flags that say how players' tickets are protected on their way to an agent or a relay. */
final class PlayerTlsOptions {
    // Hides tickets on the way, and lets HTTPS pages reach the agent. It is off since only the operator has a
    // certificate that browsers trust. Turn it on unless a proxy ends TLS.
    // See journal/web-players-and-their-proxy.md.
    @Option(names = "--tls-cert", paramLabel = "PEM", description = "Serve web players over TLS, with this chain.")
    private @Nullable Path tlsCertificate;

    // Lets a proxy on another machine end TLS. It is off since anyone on the way could read a ticket's secret. Turn it
    // on only where nobody else can. See journal/bugs/ticket-secret-in-the-clear.md.
    @Option(
            names = "--plain-http",
            description =
                    "Serve web players without TLS off loopback too, as a proxy or a trusted network protects them.")
    private boolean plainHttp;

    @Option(names = "--tls-key", paramLabel = "PEM", description = "The key of --tls-cert, in PKCS #8.")
    private @Nullable Path tlsKey;

    boolean isGiven() {
        return plainHttp || tlsCertificate != null || tlsKey != null;
    }

    WebSettings settings() {
        return new WebSettings(tlsCertificate, tlsKey, plainHttp);
    }
}
