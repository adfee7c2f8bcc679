package tv.tiercast.runtime.keys;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.GeneralName;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;

/** The cluster's certificate authority: {@code ca.pem} and {@code ca-key.pem} in one folder. */
public final class Pki {
    /** Its name in the operator's folder of keys. */
    public static final String FOLDER = "ca";

    static final String AUTHORITY_KEY = "ca-key.pem";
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
        KeyPair pair = KeyPairs.generate();
        X500Principal name = new X500Principal("CN=Tiercast authority " + Long.toHexString(RANDOM.nextLong()));
        Instant now = Instant.now();
        CertificateDraft draft =
                new CertificateDraft(name, name, pair.getPublic(), now, now.plus(Duration.ofDays(AUTHORITY_DAYS)));
        SecretFiles.write(
                folder.resolve(Credentials.AUTHORITY), draft.ofAuthority(1).signedWith(pair.getPrivate()));
        SecretFiles.write(folder.resolve(AUTHORITY_KEY), Certificates.pem(pair.getPrivate()));
        return new Pki(folder);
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
        issue(identity, hosts, days, false, out);
    }

    /** The same, and for a controller that {@code enrolsSites} also a {@link SiteIssuer}. */
    public void issue(Identity identity, List<String> hosts, int days, boolean enrolsSites, Path out) {
        if (!identity.name().matches("[A-Za-z0-9._-]{1,64}")) {
            throw new BadInputException("'" + identity.name() + "' is not 1 to 64 letters, digits, '.', '_' or '-'");
        }
        if (days < 1 || days > AUTHORITY_DAYS) {
            throw new BadInputException("a certificate lasts 1 to " + AUTHORITY_DAYS + " days, not " + days);
        }
        List<GeneralName> names = new ArrayList<>();
        for (String host : hosts) {
            String bare = new Address(host, 0).host();
            names.add(new GeneralName(
                    InetAddresses.isInetAddress(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare));
        }
        KeyPair pair = KeyPairs.generate();
        Instant now = Instant.now();
        Instant expires = now.plus(Duration.ofDays(days));
        CertificateDraft draft =
                CertificateDraft.under(certificate, "CN=" + identity.name(), pair.getPublic(), now, expires);
        ImmutableMap.Builder<String, String> files = ImmutableMap.builder();
        try {
            files.put(Credentials.AUTHORITY, Files.readString(authorityFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        files.put(Credentials.KEY, Certificates.pem(pair.getPrivate()));
        if (enrolsSites) {
            files.putAll(SiteIssuer.make(new Identity.Issuer(identity.name(), now), expires, certificate, key));
        }
        files.put(Credentials.CERTIFICATE, draft.ofNode(identity, names).signedWith(key));
        SecretFiles.writeAll(out, files.buildOrThrow());
    }

    /** Signs the word that none of a node's certificates from before this time is to be trusted. */
    public Revocation revoke(String name, Instant issuedBefore) {
        byte[] signature = KeyPairs.sign(key, Revocation.statement(name, issuedBefore));
        return new Revocation(name, issuedBefore, Base64.getEncoder().encodeToString(signature));
    }
}
