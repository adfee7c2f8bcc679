package tv.tiercast.runtime.keys;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.SiteSet;

/**
 * Reads PEM files, and the identity in a certificate: an alternative name that is the URI {@code
 * tiercast:ROLE:NAME:SITES}.
 */
public final class Certificates {
    /** A certificate is valid from this long before it was issued. */
    static final Duration CLOCK_ALLOWANCE = Duration.ofDays(1);

    /** A second alternative name, with a time in Unix seconds, on a certificate that renews by itself. */
    static final String OVERDUE = "tiercast-overdue:";

    private static final String SCHEME = "tiercast:";
    private static final String ISSUER = "ou=tiercast issuer ";
    private static final Pattern ISSUERS_SUBJECT = Pattern.compile(ISSUER + "(\\S+) (\\d{1,12})");

    private Certificates() {}

    static String uriOf(Identity identity) {
        return SCHEME + identity.role().name().toLowerCase(Locale.ROOT) + ":" + identity.name() + ":"
                + identity.sites();
    }

    static String subjectOf(Identity.Issuer issuer) {
        return ISSUER + issuer.controller() + " " + issuer.since().getEpochSecond();
    }

    /** The {@link SiteIssuer} that signed it, if one did. No chain is valid unless this name is its signer's, in canonical form. */
    public static Identity.@Nullable Issuer issuerOf(X509Certificate certificate) {
        return issuerNamed(certificate.getIssuerX500Principal());
    }

    static Identity.@Nullable Issuer issuerNamed(X500Principal subject) {
        Matcher name = ISSUERS_SUBJECT.matcher(subject.getName(X500Principal.CANONICAL));
        return name.matches() ? new Identity.Issuer(name.group(1), second(name.group(2))) : null;
    }

    @SuppressWarnings("JavaUtilDate")
    public static Identity identityOf(X509Certificate certificate) {
        Identity identity;
        try {
            String node = nameAfter(SCHEME, certificate);
            if (node == null) {
                throw new BadInputException(
                        "the certificate of " + certificate.getSubjectX500Principal() + " names no Tiercast role");
            }
            String[] parts = node.split(":", 3);
            String overdue = nameAfter(OVERDUE, certificate);
            Instant expires = certificate.getNotAfter().toInstant();
            identity = new Identity(
                    Identity.Role.valueOf(parts[0].toUpperCase(Locale.ROOT)),
                    parts[1],
                    SiteSet.parse(parts[2]),
                    certificate.getSerialNumber().toString(16),
                    certificate.getNotBefore().toInstant().plus(CLOCK_ALLOWANCE),
                    overdue == null ? expires.minus(LinkGuard.EXPIRY_WARNING) : second(overdue),
                    expires,
                    issuerOf(certificate));
        } catch (CertificateParsingException
                | IllegalArgumentException
                | IndexOutOfBoundsException
                | DateTimeException e) {
            throw new BadInputException("the certificate's tiercast:ROLE:NAME:SITES name is malformed", e);
        }
        if (identity.role() == Identity.Role.CONTROLLER && identity.issuer() != null) {
            throw new BadInputException(
                    identity.certificate() + " is signed by an issuer that may sign only for sites");
        }
        return identity;
    }

    private static @Nullable String nameAfter(String scheme, X509Certificate certificate)
            throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        for (List<?> name : names == null ? List.<List<?>>of() : names) {
            if (name.get(1) instanceof String uri && uri.startsWith(scheme)) {
                return uri.substring(scheme.length());
            }
        }
        return null;
    }

    private static Instant second(String number) {
        return Instant.ofEpochSecond(Long.parseLong(number));
    }

    /** Its SHA-256. */
    public static byte[] fingerprint(X509Certificate certificate) {
        return Hashing.sha256().hashBytes(der(certificate)).asBytes();
    }

    public static String pem(X509Certificate certificate) {
        return pem("CERTIFICATE", der(certificate));
    }

    static String pem(PrivateKey key) {
        return pem("PRIVATE KEY", key.getEncoded());
    }

    static String pem(String type, byte[] der) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
    }

    private static byte[] der(X509Certificate certificate) {
        try {
            return certificate.getEncoded();
        } catch (CertificateException e) {
            throw new IllegalStateException("a certificate that was read cannot be written", e);
        }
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
            List<X509Certificate> all = decode(in);
            if (all.isEmpty()) {
                throw new BadInputException(pem + ": holds no certificate");
            }
            return all;
        } catch (IOException | GeneralSecurityException e) {
            throw unreadable(pem, "a PEM certificate", e);
        }
    }

    /** At least one certificate. */
    public static List<X509Certificate> parse(String pem) {
        try {
            List<X509Certificate> all = decode(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));
            if (all.isEmpty()) {
                throw new BadInputException("a PEM certificate is missing");
            }
            return all;
        } catch (CertificateException e) {
            throw new BadInputException("not a PEM certificate: " + e.getMessage(), e);
        }
    }

    private static List<X509Certificate> decode(InputStream in) throws CertificateException {
        return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                .map(X509Certificate.class::cast)
                .toList();
    }

    static PrivateKey readKey(Path pem) {
        try {
            byte[] der = Base64.getMimeDecoder().decode(Files.readString(pem).replaceAll("-----[A-Z ]+-----", ""));
            return KeyPairs.privateKey(der);
        } catch (IOException | BadInputException | IllegalArgumentException e) {
            throw unreadable(pem, "a PKCS #8 EC key", e);
        }
    }

    private static BadInputException unreadable(Path file, String kind, Exception cause) {
        String why = cause instanceof NoSuchFileException ? "no such file" : "cannot be read as " + kind + ": " + cause;
        return new BadInputException(file + ": " + why, cause);
    }
}
