package tv.tiercast.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Backstage;
import tv.tiercast.runtime.CutStage;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;

class ShadowSiteTest {
    @TempDir
    Path folder;

    /** A forwarder's certificate for other sites, which could play none of the parts on a real network. */
    private Credentials credentials() {
        Identity identity = new Identity(Identity.Role.FORWARDER, "edge", SiteSet.parse("7"));
        Pki.create(folder.resolve("ca")).issue(identity, List.of(), 1, folder.resolve("edge"));
        return Credentials.load(folder.resolve("edge"));
    }

    @Test
    void itsViewersHearOfCutsAndNobodyElseDoes() {
        List<CutStage> announced = new CopyOnWriteArrayList<>();
        CutStage.listen((stage, site) -> announced.add(stage));
        try {
            assertThat(ShadowSite.play(credentials(), 6, false).cutsHeard()).isGreaterThan(ShadowViewers.COUNT);
        } finally {
            CutStage.listen((stage, site) -> {});
        }

        assertThat(announced).isEmpty();
    }

    @Test
    void itLeavesNoThreadBehind() throws InterruptedException {
        Credentials credentials = credentials();
        ShadowSite.play(credentials, 1, false);
        Set<Thread> before = Thread.getAllStackTraces().keySet();

        ShadowSite.play(credentials, 1, false);

        for (Thread thread : Sets.difference(Thread.getAllStackTraces().keySet(), before)) {
            // An idle thread for looking up names ends by itself, after a minute.
            if (!thread.getName().startsWith("lookup")) {
                thread.join(10_000);
                assertThat(thread.isAlive()).as(thread.getName()).isFalse();
            }
        }
    }

    @Test
    void onlyThreadsThatWereStartedBackstageAreKeptOutOfTheLog() throws InterruptedException {
        PrintStream before = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            Thread real = new Thread(() -> System.err.print("real "));
            Backstage backstage = Backstage.enter();
            Thread shadow = new Thread(() -> System.err.print("shadow "));
            System.err.print("director ");
            backstage.close();
            for (Thread thread : List.of(real, shadow)) {
                thread.start();
                thread.join();
            }
            System.err.print("afterwards");
        } finally {
            System.setErr(before);
        }

        assertThat(log.toString(UTF_8)).isEqualTo("real afterwards");
    }
}
