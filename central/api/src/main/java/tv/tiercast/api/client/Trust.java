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
    private final X509TrustManager authority;
    private final RevocationList distrusted;

    private Trust(X509TrustManager authority, RevocationList distrusted) {
        this.authority = authority;
        this.distrusted = distrusted;
    }

    static void preload() {
        only(Profile.getDefaultInstance()).createSSLEngine();
    }

    static SSLContext only(Profile profile) {
        try {
            KeyStore trusted = KeyStore.getInstance("JKS");
            trusted.load(null, null);
            for (Certificate ca : CertificateFactory.getInstance("X.509")
                    .generateCertificates(
                            new ByteArrayInputStream(profile.getCa().getBytes(StandardCharsets.US_ASCII)))) {
                trusted.setCertificateEntry("ca" + trusted.size(), ca);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            Trust manager = new Trust((X509TrustManager) trust.getTrustManagers()[0], profile.getDistrusted());
            context.init(null, new TrustManager[] {manager}, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new BadInputException("the profile's 'ca' is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    /** The JDK checks the host name afterwards. */
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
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
        return authority.getAcceptedIssuers();
    }
}
