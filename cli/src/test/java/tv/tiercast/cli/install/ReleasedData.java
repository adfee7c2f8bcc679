package tv.tiercast.cli.install;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import tv.tiercast.cli.Distribution;

/** What tools/save-release-data.sh had an earlier release write. */
final class ReleasedData {
    private ReleasedData() {}

    /** Only the dates of the nodes' certificates are changed, so that they never run out. */
    static void unpack(String version, Path home) throws IOException, OperatorCreationException {
        Path archive = Distribution.ROOT.resolve("cli/src/test/resources/releases/" + version + ".zip");
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            for (Path file : filesIn(zip.getPath("/"))) {
                Path copy = home.resolve(file.toString().substring(1));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
        PrivateKey authority =
                new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) read(home.resolve("keys/ca/ca-key.pem")));
        for (Path file : filesIn(home.resolve("keys"))) {
            if (file.endsWith("cert.pem")) {
                redate(file, authority);
            }
        }
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }

    @SuppressWarnings("JavaUtilDate")
    private static void redate(Path file, PrivateKey authority) throws IOException, OperatorCreationException {
        X509CertificateHolder old = (X509CertificateHolder) read(file);
        X509v3CertificateBuilder builder = new X509v3CertificateBuilder(
                old.getIssuer(),
                old.getSerialNumber(),
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(365))),
                old.getSubject(),
                old.getSubjectPublicKeyInfo());
        for (var id : old.getExtensions().getExtensionOIDs()) {
            builder.addExtension(old.getExtension(id));
        }
        try (Writer text = Files.newBufferedWriter(file);
                JcaPEMWriter pem = new JcaPEMWriter(text)) {
            pem.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authority)));
        }
    }

    private static Object read(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }
}
