package tv.tiercast.api.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import tv.tiercast.api.model.Profile;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.RevokedName;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.keys.Certificates;

/**
 * TLS for a client that trusts one cluster's controllers, less those that its profile knows to be revoked. A handshake
 * fails before any token is sent. It uses the JDK alone, so that commands start quickly.
 */
final class Trust implements X509TrustManager {
    /** Finds what is to vouch for a server's chain. */
    private interface Authority {
        X509TrustManager of(X509Certificate[] chain) throws CertificateException;
    }

    private final Authority authority;
    private final RevocationList distrusted;

    private Trust(Authority authority, RevocationList distrusted) {
        this.authority = authority;
        this.distrusted = distrusted;
    }

    static void preload() {
        only(Profile.getDefaultInstance()).createSSLEngine();
    }

    static SSLContext only(Profile profile) {
        try {
            X509TrustManager listed = trusting(CertificateFactory.getInstance("X.509")
                    .generateCertificates(
                            new ByteArrayInputStream(profile.getCa().getBytes(StandardCharsets.US_ASCII))));
            return new Trust(chain -> listed, profile.getDistrusted()).context();
        } catch (CertificateException e) {
            throw new BadInputException("the profile's 'ca' is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** The server shows its authority, which must have this fingerprint and must have signed the server's certificate. */
    static SSLContext pinning(byte[] fingerprint) {
        Authority pinned = chain -> {
            X509Certificate shown = chain[chain.length - 1];
            if (!Arrays.equals(Certificates.fingerprint(shown), fingerprint)) {
                throw new CertificateException("its authority is not the one that the token names");
            }
            return trusting(List.of(shown));
        };
        return new Trust(pinned, RevocationList.getDefaultInstance()).context();
    }

    private static X509TrustManager trusting(Collection<? extends Certificate> authorities) {
        try {
            KeyStore trusted = KeyStore.getInstance("JKS");
            trusted.load(null, null);
            for (Certificate ca : authorities) {
                trusted.setCertificateEntry("ca" + trusted.size(), ca);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(trusted);
            return (X509TrustManager) trust.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this JDK cannot check certificates", e);
        }
    }

    private SSLContext context() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[] {this}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot do TLS 1.3", e);
        }
    }

    /** The JDK checks the host name afterwards. */
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.of(chain).checkServerTrusted(chain, authType);
        if (Certificates.issuerOf(chain[0]) != null) {
            throw new CertificateException("an enrolled site's certificate is not a controller's");
        }
        Identity server;
        try {
            server = Certificates.identityOf(chain[0]);
        } catch (BadInputException noNode) {
            return; // a proxy, whose authority the operator has put into the profile
        }
        if (server.role() != Identity.Role.CONTROLLER) {
            throw new CertificateException(server.certificate() + " is not a controller");
        }
        for (RevokedName revoked : distrusted.getRevokedList()) {
            if (revoked.getName().equals(server.name())
                    && server.issued().toEpochMilli() < revoked.getIssuedBeforeWallMs()) {
                throw new CertificateException(server.certificate() + " is revoked");
            }
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("this end is no server");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
