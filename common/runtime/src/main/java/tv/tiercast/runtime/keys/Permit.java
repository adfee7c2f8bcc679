package tv.tiercast.runtime.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Shows that a caller holds the authority's key, or a controller's own, at about this time. Such a caller can do anything
 * already, so a controller need not know whether its token was revoked.
 */
public final class Permit {
    public static final String HEADER = "Tiercast-Permit";

    /** Either way, since it also allows for the two clocks. */
    public static final Duration LASTS = Duration.ofMinutes(10);

    private static final Pattern TEXT = Pattern.compile("(\\d{1,12})-((?:[0-9a-f]{2}){1,128})");

    private Permit() {}

    /** Signs with the key in the operator's folder or in a node's. Empty if the folder has none that we may read. */
    public static Optional<String> signedIn(Path folder, Instant now) {
        long atS = now.getEpochSecond();
        return Stream.of(folder.resolve(Pki.FOLDER).resolve(Pki.AUTHORITY_KEY), folder.resolve(Credentials.KEY))
                .filter(key -> Files.isReadable(key) && Files.exists(key.resolveSibling(Credentials.AUTHORITY)))
                .findFirst()
                .map(key ->
                        atS + "-" + HexFormat.of().formatHex(KeyPairs.sign(Certificates.readKey(key), statement(atS))));
    }

    /** Whether the folder's key is a node's, which only that node takes. */
    public static boolean isOfANode(Path folder) {
        return Files.isReadable(folder.resolve(Credentials.KEY));
    }

    public static boolean isValid(String permit, List<X509Certificate> signers, Instant now) {
        Matcher parts = TEXT.matcher(permit);
        if (!parts.matches()) {
            return false;
        }
        long atS = Long.parseLong(parts.group(1));
        byte[] signature = HexFormat.of().parseHex(parts.group(2));
        return Math.abs(now.getEpochSecond() - atS) <= LASTS.toSeconds()
                && signers.stream()
                        .anyMatch(signer -> KeyPairs.hasSigned(signer.getPublicKey(), statement(atS), signature));
    }

    private static byte[] statement(long atS) {
        return ("tiercast-permit-1 " + atS).getBytes(US_ASCII);
    }
}
