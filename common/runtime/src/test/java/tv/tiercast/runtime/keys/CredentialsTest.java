package tv.tiercast.runtime.keys;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;

class CredentialsTest {
    private static final Identity EDGE = new Identity(Identity.Role.AGENT, "edge", SiteSet.ALL);

    @TempDir
    Path folder;

    private Pki pki;
    private Path own;
    private Credentials running;
    private Identity first;

    @BeforeEach
    void start() {
        pki = Pki.create(folder.resolve("ca"));
        own = folder.resolve("own");
        pki.issue(EDGE, List.of(), 1, own);
        running = Credentials.load(own);
        first = running.identity();
    }

    /** Up to 0.5.0 it allowed no authority below it, which binds nobody who trusts it directly. */
    @Test
    void anEarlierReleasesAuthorityCanHaveIssuers() {
        KeyPair root = KeyPairs.generate();
        X500Principal name = new X500Principal("CN=Tiercast authority");
        Instant now = Instant.now();
        Instant end = now.plusSeconds(3600);
        String authority = new CertificateDraft(name, name, root.getPublic(), now, end)
                .ofAuthority(0)
                .signedWith(root.getPrivate());
        SecretFiles.write(pki.authorityFile(), authority);
        SecretFiles.write(folder.resolve("ca/ca-key.pem"), Certificates.pem(root.getPrivate()));
        Path controller = folder.resolve("controller-0");
        Pki.open(folder.resolve("ca"))
                .issue(
                        new Identity(Identity.Role.CONTROLLER, "controller-0", SiteSet.ALL),
                        List.of(),
                        1,
                        true,
                        controller);

        KeyPair node = KeyPairs.generate();
        Credentials.save(
                own,
                node.getPrivate(),
                SiteIssuer.open(controller).sign(EDGE, node.getPublic(), now, end, end),
                authority);

        assertThat(running.identity().issuer().controller()).isEqualTo("controller-0");
    }

    @Test
    void aRenewalIsTakenUpThoughItsFirstReadFailed() throws IOException {
        pki.issue(EDGE, List.of(), 2, own);
        Path key = own.resolve(Credentials.KEY);
        String whole = Files.readString(key);
        FileTime date = Files.getLastModifiedTime(key);
        Files.setLastModifiedTime(Files.writeString(key, whole.substring(0, 40)), date);
        assertThat(running.identity()).isEqualTo(first);
        assertThat(running.files().refusal()).contains("key.pem");

        Files.setLastModifiedTime(Files.writeString(key, whole), date);
        assertThat(running.identity().expires()).isAfter(first.expires());
        assertThat(running.files().refusal()).isNull();
    }

    @Test
    void aHandshakeThatFailsOverDatesNamesTheClock() {
        Throwable early =
                catchThrowable(() -> running.material().certificate().checkValidity(Date.from(Instant.EPOCH)));
        Throwable wrapped = new DecoderException(
                new SSLException("General OpenSslEngine problem", new CertificateException(early)));

        assertThat(Certificates.explain(wrapped)).contains("not yet valid", "this machine's clock");
        assertThat(Certificates.explain(new SSLException("SSLV3_ALERT_CERTIFICATE_EXPIRED")))
                .contains("that machine's clock");
    }

    @Test
    void keysThatCouldOpenNoLinkDoNotReplaceThoseThatWork() throws IOException {
        Pki.create(folder.resolve("other")).issue(EDGE, List.of(), 2, own);
        Files.copy(pki.authorityFile(), own.resolve(Credentials.AUTHORITY), REPLACE_EXISTING);
        assertThat(running.identity()).isEqualTo(first);
    }
}
