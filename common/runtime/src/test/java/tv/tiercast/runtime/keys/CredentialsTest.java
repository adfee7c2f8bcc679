package tv.tiercast.runtime.keys;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;

class CredentialsTest {
    private static final Identity EDGE = new Identity(Identity.Role.AGENT, "edge", SiteSet.ALL);

    @TempDir
    Path folder;

    private Pki pki;
    private Path own;
    private Credentials running;
    private Identity first;

    @BeforeEach
    void start() {
        pki = Pki.create(folder.resolve("ca"));
        own = folder.resolve("own");
        pki.issue(EDGE, List.of(), 1, own);
        running = Credentials.load(own);
        first = running.identity();
    }

    @Test
    void aRenewalIsTakenUpThoughItsFirstReadFailed() throws IOException {
        pki.issue(EDGE, List.of(), 2, own);
        Path key = own.resolve(Credentials.KEY);
        String whole = Files.readString(key);
        FileTime date = Files.getLastModifiedTime(key);
        Files.setLastModifiedTime(Files.writeString(key, whole.substring(0, 40)), date);
        assertThat(running.identity()).isEqualTo(first);

        Files.setLastModifiedTime(Files.writeString(key, whole), date);
        assertThat(running.identity().expires()).isAfter(first.expires());
    }

    @Test
    void keysThatCouldOpenNoLinkDoNotReplaceThoseThatWork() throws IOException {
        Pki.create(folder.resolve("other")).issue(EDGE, List.of(), 2, own);
        Files.copy(pki.authorityFile(), own.resolve(Credentials.AUTHORITY), REPLACE_EXISTING);
        assertThat(running.identity()).isEqualTo(first);
    }
}
