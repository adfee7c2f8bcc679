package tv.tiercast.runtime.keys;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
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
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;

/** The cluster's certificate authority: {@code ca.pem} and {@code ca-key.pem} in one folder. */
public final class Pki {
    static final String SIGNATURE = "SHA256withECDSA";

    private static final String AUTHORITY_KEY = "ca-key.pem";
    private static final int AUTHORITY_DAYS = 3650;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;
    private final PrivateKey key;
    private final X509Certificate certificate;

    private Pki(Path folder) {
        this.folder = folder;
        this.key = Certificates.readKey(folder.resolve(AUTHORITY_KEY));
        this.certificate = Certificates.read(authorityFile()).get(0);
    }

    public static Pki open(Path folder) {
        return new Pki(folder);
    }

    /** Makes a new authority. It never replaces one. */
    public static Pki create(Path folder) {
        if (Files.exists(folder.resolve(AUTHORITY_KEY))) {
            throw new BadInputException(folder + " already holds an authority; choose another folder");
        }
        try {
            KeyPair pair = newKeyPair();
            X500Principal name = new X500Principal("CN=Tiercast authority " + Long.toHexString(RANDOM.nextLong()));
            X509v3CertificateBuilder builder = builder(name, name, pair, AUTHORITY_DAYS)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            SecretFiles.write(folder.resolve(Credentials.AUTHORITY), sign(builder, pair.getPrivate()));
            SecretFiles.write(folder.resolve(AUTHORITY_KEY), pem(pair.getPrivate()));
            return new Pki(folder);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path authorityFile() {
        return folder.resolve(Credentials.AUTHORITY);
    }

    /**
     * Writes a node's {@link Credentials} into {@code out}.
     *
     * @param hosts the names and addresses under which HTTPS clients reach the node
     */
    public void issue(Identity identity, List<String> hosts, int days, Path out) {
        if (!identity.name().matches("[A-Za-z0-9._-]{1,64}")) {
            throw new BadInputException("'" + identity.name() + "' is not 1 to 64 letters, digits, '.', '_' or '-'");
        }
        if (days < 1 || days > AUTHORITY_DAYS) {
            throw new BadInputException("a certificate lasts 1 to " + AUTHORITY_DAYS + " days, not " + days);
        }
        List<GeneralName> names = new ArrayList<>();
        names.add(new GeneralName(GeneralName.uniformResourceIdentifier, Certificates.uriOf(identity)));
        for (String host : hosts) {
            String bare = new Address(host, 0).host();
            names.add(new GeneralName(
                    InetAddresses.isInetAddress(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare));
        }
        try {
            KeyPair pair = newKeyPair();
            X500Principal subject = new X500Principal("CN=" + identity.name());
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder builder = builder(certificate.getSubjectX500Principal(), subject, pair, days)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(names.toArray(GeneralName[]::new)));
            SecretFiles.writeAll(
                    out,
                    ImmutableMap.of(
                            Credentials.AUTHORITY, Files.readString(authorityFile()),
                            Credentials.KEY, pem(pair.getPrivate()),
                            Credentials.CERTIFICATE, sign(builder, key)));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Signs the word that none of a node's certificates from before this time is to be trusted. */
    public Revocation revoke(String name, Instant issuedBefore) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE);
            signature.initSign(key);
            signature.update(Revocation.statement(name, issuedBefore));
            return new Revocation(name, issuedBefore, Base64.getEncoder().encodeToString(signature.sign()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot sign with P-256", e);
        }
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    @SuppressWarnings("JavaUtilDate")
    private static X509v3CertificateBuilder builder(X500Principal issuer, X500Principal subject, KeyPair pair, int days)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        Date from = Date.from(now.minus(Certificates.CLOCK_ALLOWANCE));
        Date until = Date.from(now.plus(Duration.ofDays(days)));
        return new JcaX509v3CertificateBuilder(
                        issuer, new BigInteger(120, RANDOM), from, until, subject, pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static String sign(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException, IOException {
        return pem(
                "CERTIFICATE",
                builder.build(new JcaContentSignerBuilder(SIGNATURE).build(key)).getEncoded());
    }

    private static String pem(PrivateKey key) throws IOException {
        return pem("PRIVATE KEY", key.getEncoded());
    }

    private static String pem(String type, byte[] der) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, der));
        }
        return text.toString();
    }
}
