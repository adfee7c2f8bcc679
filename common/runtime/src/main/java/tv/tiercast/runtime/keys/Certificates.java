package tv.tiercast.runtime.keys;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;

/**
 * Reads PEM files, and the identity in a certificate: an alternative name that is the URI {@code
 * tiercast:ROLE:NAME:SITES}.
 */
public final class Certificates {
    /** A certificate is valid from this long before it was issued. */
    static final Duration CLOCK_ALLOWANCE = Duration.ofDays(1);

    private static final String SCHEME = "tiercast:";

    private Certificates() {}

    static String uriOf(Identity identity) {
        return SCHEME + identity.role().name().toLowerCase(Locale.ROOT) + ":" + identity.name() + ":"
                + identity.sites();
    }

    @SuppressWarnings("JavaUtilDate")
    public static Identity identityOf(X509Certificate certificate) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            for (List<?> name : names == null ? List.<List<?>>of() : names) {
                if (name.get(1) instanceof String uri && uri.startsWith(SCHEME)) {
                    String[] parts = uri.split(":", 4);
                    Identity.Role role = Identity.Role.valueOf(parts[1].toUpperCase(Locale.ROOT));
                    return new Identity(
                            role,
                            parts[2],
                            SiteSet.parse(parts[3]),
                            certificate.getSerialNumber().toString(16),
                            certificate.getNotBefore().toInstant().plus(CLOCK_ALLOWANCE),
                            certificate.getNotAfter().toInstant());
                }
            }
        } catch (CertificateParsingException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new BadInputException("the certificate's tiercast:ROLE:NAME:SITES name is malformed", e);
        }
        throw new BadInputException(
                "the certificate of " + certificate.getSubjectX500Principal() + " names no Tiercast role");
    }

    /** Why a connection has failed. The libraries' own words for a certificate's fault hide it, or blame good keys. */
    public static String explain(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        String words = cause.getMessage() == null ? cause.toString() : cause.getMessage();
        String clock = "), by this machine's clock, which says " + LocalDate.now(ZoneOffset.UTC);
        if (cause instanceof CertificateNotYetValidException) {
            return "the other end's certificate is not yet valid (" + words + clock;
        }
        if (cause instanceof CertificateExpiredException) {
            return "the other end's certificate has expired (" + words + clock;
        }
        return Ascii.toLowerCase(words).contains("certificate_expired")
                ? "the other end finds our certificate out of date, so it has expired or that machine's clock is wrong"
                : words;
    }

    /** At least one certificate. */
    static List<X509Certificate> read(Path pem) {
        try (InputStream in = Files.newInputStream(pem)) {
            List<X509Certificate> all = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (all.isEmpty()) {
                throw new BadInputException(pem + ": holds no certificate");
            }
            return all;
        } catch (IOException | GeneralSecurityException e) {
            throw unreadable(pem, "a PEM certificate", e);
        }
    }

    static PrivateKey readKey(Path pem) {
        try {
            byte[] der = Base64.getMimeDecoder().decode(Files.readString(pem).replaceAll("-----[A-Z ]+-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unreadable(pem, "a PKCS #8 EC key", e);
        }
    }

    private static BadInputException unreadable(Path file, String kind, Exception cause) {
        String why = cause instanceof NoSuchFileException ? "no such file" : "cannot be read as " + kind + ": " + cause;
        return new BadInputException(file + ": " + why, cause);
    }
}
