package tv.tiercast.runtime.keys;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;

/**
 * An authority under the cluster's, with which one controller signs enrolled sites' certificates. No node believes it of
 * a controller, and no HTTPS client of a host. It is made, renewed and revoked with that controller's own certificate.
 */
public final class SiteIssuer {
    /** The longest life of a certificate that it signs. It outlasts its controller's certificate by as much. */
    public static final Duration LONGEST_LIFE = Duration.ofDays(90);

    static final String CERTIFICATE = "issuer.pem";
    static final String KEY = "issuer-key.pem";

    private final PrivateKey key;
    private final X509Certificate certificate;
    private final Identity.Issuer name;

    private SiteIssuer(Path folder) {
        key = Certificates.readKey(folder.resolve(KEY));
        certificate = Certificates.read(folder.resolve(CERTIFICATE)).get(0);
        if (!KeyPairs.match(key, certificate.getPublicKey())) {
            throw new BadInputException(folder + ": " + KEY + " is not the key of " + CERTIFICATE);
        }
        Identity.Issuer named = Certificates.issuerNamed(certificate.getSubjectX500Principal());
        if (named == null) {
            throw new BadInputException(folder.resolve(CERTIFICATE) + " is not the certificate of an issuer for sites");
        }
        name = named;
    }

    public static SiteIssuer open(Path controllerKeys) {
        return new SiteIssuer(controllerKeys);
    }

    /** A new one's files, by name. The dates are those of the controller's certificate. */
    static Map<String, String> make(
            Identity.Issuer issuer, Instant expires, X509Certificate authority, PrivateKey authorityKey) {
        KeyPair pair = KeyPairs.generate();
        NameConstraints noHosts = new NameConstraints(
                new GeneralSubtree[] {new GeneralSubtree(new GeneralName(GeneralName.dNSName, "invalid"))},
                new GeneralSubtree[] {everyAddressOf(4), everyAddressOf(16)});
        String signed = CertificateDraft.under(
                        authority,
                        Certificates.subjectOf(issuer),
                        pair.getPublic(),
                        issuer.since(),
                        expires.plus(LONGEST_LIFE))
                .ofAuthority(0)
                .with(Extension.nameConstraints, true, noHosts)
                .signedWith(authorityKey);
        return ImmutableMap.of(KEY, Certificates.pem(pair.getPrivate()), CERTIFICATE, signed);
    }

    public Identity.Issuer name() {
        return name;
    }

    /** The text of the node's {@code cert.pem}, with the dates that {@link Identity} describes. */
    public String sign(Identity node, PublicKey nodeKey, Instant issued, Instant overdue, Instant expires) {
        // A common name would be taken for a host's, which the issuer may not sign.
        return CertificateDraft.under(certificate, "OU=" + node.name(), nodeKey, issued, expires)
                        .ofNode(node, List.of(CertificateDraft.uri(Certificates.OVERDUE + overdue.getEpochSecond())))
                        .signedWith(key)
                + pem();
    }

    public String pem() {
        return Certificates.pem(certificate);
    }

    /** Signs a statement, in a form that cannot pass for a certificate. */
    public byte[] vouchFor(byte[] statement) {
        return KeyPairs.sign(key, marked(statement));
    }

    /** The valid issuer under these authorities that has vouched for the statement, or null. */
    public static Identity.@Nullable Issuer voucherOf(
            byte[] statement, byte[] signature, String issuerPem, List<X509Certificate> authorities) {
        X509Certificate issuer = Certificates.parse(issuerPem).get(0);
        try {
            Credentials.validate(List.of(issuer), authorities);
        } catch (GeneralSecurityException e) {
            return null;
        }
        return KeyPairs.hasSigned(issuer.getPublicKey(), marked(statement), signature)
                ? Certificates.issuerNamed(issuer.getSubjectX500Principal())
                : null;
    }

    private static byte[] marked(byte[] statement) {
        return Bytes.concat("tiercast-statement-1 ".getBytes(StandardCharsets.US_ASCII), statement);
    }

    /** An address and a mask, both all zeros. */
    private static GeneralSubtree everyAddressOf(int bytes) {
        return new GeneralSubtree(new GeneralName(GeneralName.iPAddress, new DEROctetString(new byte[2 * bytes])));
    }
}
