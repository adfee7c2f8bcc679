package tv.tiercast.runtime.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;

/**
 * The authority's word that a node's or a machine's certificates from before some second are void. It is signed, so any node may pass
 * it on and none can make one up. It goes by name, since the serial of a certificate that was since renewed is not kept.
 */
public record Revocation(String name, Instant issuedBefore, String signature) {
    /** The most names that a cluster can revoke. */
    public static final int MAX_NAMES = 5000;

    /** What a revoked controller signed for sites holds this much longer, in which they get other certificates. */
    public static final Duration SITES_GRACE = Duration.ofMinutes(15);

    private static final String PREFIX = "tiercast-revocation-1";
    private static final Pattern TEXT = Pattern.compile(PREFIX + " ([\\w.-]{1,64}) (\\d{1,12}) ([\\w+/=]{1,128})");

    /** Reads {@code tiercast-revocation-1 NAME UNIX_SECONDS SIGNATURE}, without checking the signature. */
    public static Revocation parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new BadInputException("not a revocation; 'tiercast access revoke-certificate' makes one");
        }
        return new Revocation(parts.group(1), Instant.ofEpochSecond(Long.parseLong(parts.group(2))), parts.group(3));
    }

    static byte[] statement(String name, Instant issuedBefore) {
        return (PREFIX + " " + name + " " + issuedBefore.getEpochSecond()).getBytes(US_ASCII);
    }

    public String toText() {
        return new String(statement(name, issuedBefore), US_ASCII) + " " + signature;
    }

    public boolean covers(Identity certificate) {
        return certificate.names().contains(name) && certificate.issued().isBefore(issuedBefore);
    }

    public boolean covers(Identity.Issuer issuer) {
        return name.equals(issuer.controller()) && issuer.since().isBefore(issuedBefore);
    }

    public boolean isSignedByOneOf(List<X509Certificate> authorities) {
        return authorities.stream().anyMatch(this::isSignedBy);
    }

    private boolean isSignedBy(X509Certificate authority) {
        try {
            return KeyPairs.hasSigned(
                    authority.getPublicKey(),
                    statement(name, issuedBefore),
                    Base64.getDecoder().decode(signature));
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
