package tv.tiercast.runtime.keys;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import tv.tiercast.runtime.Identity;

/** A certificate that has yet to be signed. */
final class CertificateDraft {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509v3CertificateBuilder builder;

    CertificateDraft(X500Principal signer, X500Principal subject, PublicKey key, Instant issued, Instant expires) {
        builder = new JcaX509v3CertificateBuilder(
                signer,
                new BigInteger(120, RANDOM),
                Date.from(issued.minus(Certificates.CLOCK_ALLOWANCE)),
                Date.from(expires),
                subject,
                key);
        with(Extension.subjectKeyIdentifier, false, identifiers().createSubjectKeyIdentifier(key));
    }

    static CertificateDraft under(
            X509Certificate signer, String subject, PublicKey key, Instant issued, Instant expires) {
        return new CertificateDraft(signer.getSubjectX500Principal(), new X500Principal(subject), key, issued, expires)
                .with(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers().createAuthorityKeyIdentifier(signer.getPublicKey()));
    }

    CertificateDraft ofAuthority(int authoritiesBelow) {
        return with(Extension.basicConstraints, true, new BasicConstraints(authoritiesBelow))
                .with(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }

    CertificateDraft ofNode(Identity node, List<GeneralName> otherNames) {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        GeneralName[] names = Stream.concat(Stream.of(uri(Certificates.uriOf(node))), otherNames.stream())
                .toArray(GeneralName[]::new);
        return with(Extension.basicConstraints, true, new BasicConstraints(false))
                .with(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .with(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .with(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }

    static GeneralName uri(String text) {
        return new GeneralName(GeneralName.uniformResourceIdentifier, text);
    }

    CertificateDraft with(ASN1ObjectIdentifier extension, boolean critical, ASN1Encodable value) {
        try {
            builder.addExtension(extension, critical, value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As PEM. */
    String signedWith(PrivateKey key) {
        try {
            return Certificates.pem(
                    "CERTIFICATE",
                    builder.build(new JcaContentSignerBuilder(KeyPairs.SIGNATURE).build(key))
                            .getEncoded());
        } catch (OperatorCreationException | IOException e) {
            throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
        }
    }

    private static JcaX509ExtensionUtils identifiers() {
        try {
            return new JcaX509ExtensionUtils();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK cannot name keys", e);
        }
    }
}
