package tv.tiercast.runtime.keys;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.LiveFiles;

/**
 * A node's folder of keys: {@code ca.pem} (every trusted authority), {@code cert.pem} and {@code
 * key.pem}. Replaced files are taken up with no restart.
 */
public final class Credentials {
    public static final String AUTHORITY = "ca.pem";
    static final String CERTIFICATE = "cert.pem";
    public static final String KEY = "key.pem";

    /**
     * The files' contents at one moment.
     *
     * @param chain the node's certificate, and then that of the {@link SiteIssuer} if one signed it
     */
    public record Material(PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
        public X509Certificate certificate() {
            return chain.get(0);
        }

        /** The chain with its authority at the end, for a client that knows only the authority's fingerprint. */
        public List<X509Certificate> wholeChain() {
            X500Principal signer = chain.get(chain.size() - 1).getIssuerX500Principal();
            return Stream.concat(
                            chain.stream(),
                            authorities.stream()
                                    .filter(authority ->
                                            authority.getSubjectX500Principal().equals(signer))
                                    .limit(1))
                    .toList();
        }
    }

    private final LiveFiles<Material> files;

    private Credentials(Path folder) {
        files = LiveFiles.read(
                "keys",
                Stream.of(AUTHORITY, CERTIFICATE, KEY).map(folder::resolve).toList(),
                () -> read(folder),
                earlier -> requireUsable(folder, read(folder)));
    }

    public static Credentials load(Path folder) {
        return new Credentials(folder);
    }

    /** A folder's certificate, whether or not its key is there. */
    public static X509Certificate certificateIn(Path folder) {
        return Certificates.read(folder.resolve(CERTIFICATE)).get(0);
    }

    /** Writes a folder for a key that was made on this machine. The texts are PEM. */
    public static void save(Path folder, PrivateKey key, String chain, String authority) {
        requireUsable(folder, matched(folder, key, Certificates.parse(chain), Certificates.parse(authority)));
        SecretFiles.writeAll(
                folder, ImmutableMap.of(AUTHORITY, authority, KEY, Certificates.pem(key), CERTIFICATE, chain));
    }

    /** Replaces one file, so no crash can part a key from its certificate. The node can read it whoever has written it. */
    public static void saveRenewal(Path folder, Material old, String chain) {
        requireUsable(folder, matched(folder, old.key(), Certificates.parse(chain), old.authorities()));
        SecretFiles.write(folder.resolve(CERTIFICATE), chain, true);
    }

    /** For a client with no certificate of its own. */
    public static SSLContext trusting(Path authorityPem) {
        return context(null, Certificates.read(authorityPem));
    }

    /** The newest files that belong together. Until such can be read, the earlier ones; each call tries again. */
    public Material material() {
        files.refresh();
        return files.get();
    }

    public LiveFiles<Material> files() {
        return files;
    }

    public Identity identity() {
        return Certificates.identityOf(material().certificate());
    }

    public Instant notAfter() {
        return identity().expires();
    }

    /** For an HTTPS server. It holds the present {@link #material}: make a new one when that changes. */
    public SSLContext sslContext() {
        Material keys = material();
        return context(keys, keys.authorities());
    }

    /** Open links are made anew under new keys, so keys that could open none must not replace those that work. */
    private static Material requireUsable(Path folder, Material keys) {
        try {
            validate(keys.chain(), keys.authorities());
        } catch (GeneralSecurityException e) {
            throw new BadInputException(folder.resolve(CERTIFICATE) + " is not valid: " + e.getMessage(), e);
        }
        Certificates.identityOf(keys.certificate());
        return keys;
    }

    static void validate(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws GeneralSecurityException {
        PKIXParameters anchors = new PKIXParameters(authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
        anchors.setRevocationEnabled(false);
        CertPathValidator.getInstance("PKIX")
                .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), anchors);
    }

    private static Material read(Path folder) {
        return matched(
                folder,
                Certificates.readKey(folder.resolve(KEY)),
                Certificates.read(folder.resolve(CERTIFICATE)),
                Certificates.read(folder.resolve(AUTHORITY)));
    }

    private static Material matched(
            Path folder, PrivateKey key, List<X509Certificate> certificates, List<X509Certificate> authorities) {
        X509Certificate own = certificates.get(0);
        if (!KeyPairs.match(key, own.getPublicKey())) {
            throw new BadInputException(folder + ": " + KEY + " is not the key of " + CERTIFICATE);
        }
        return new Material(key, Certificates.issuerOf(own) == null ? List.of(own) : certificates, authorities);
    }

    private static SSLContext context(@Nullable Material own, List<X509Certificate> authorities) {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (int i = 0; i < authorities.size(); i++) {
                store.setCertificateEntry("authority-" + i, authorities.get(i));
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            KeyManager[] keyManagers = new KeyManager[0];
            if (own != null) {
                store.setKeyEntry(
                        "node", own.key(), new char[0], own.wholeChain().toArray(X509Certificate[]::new));
                KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
                keys.init(store, new char[0]);
                keyManagers = keys.getKeyManagers();
            }
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keyManagers, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this JDK cannot do TLS 1.3", e);
        }
    }
}
