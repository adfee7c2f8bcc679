package tv.tiercast.forwarder;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.protocol.ExpiryConcern;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.real.RealPlatform;

class SiteCertificatesTest {
    @TempDir
    Path folder;

    private final List<RealPlatform> platforms = new ArrayList<>();

    @AfterEach
    void stop() {
        platforms.forEach(RealPlatform::close);
    }

    @Test
    @Timeout(120)
    void aRevokedAgentGetsInUntilAnotherTellsTheForwarderAndThenStaysOutAfterARestart() throws Exception {
        Pki pki = Pki.create(folder.resolve("ca"));
        ForwarderSettings settings =
                new ForwarderSettings(Address.loopback(0), folder.resolve("data"), SiteSet.parse("0"));
        RealPlatform first = node(pki, Role.FORWARDER, "forwarder");
        Address address = new ForwarderNode(first, settings).address();
        RealPlatform stolen = node(pki, Role.AGENT, "stolen");
        String revocation = pki.revoke("stolen", Instant.now().plusSeconds(1)).toText();
        Caller thief = new Caller(stolen, address);
        Caller honest = new Caller(node(pki, Role.AGENT, "honest"), address);
        assertThat(List.of(thief.next(), honest.next())).containsOnly("open");

        honest.link.send(
                ToForwarder.newBuilder().addRevocations(revocation).build().toByteArray());
        assertThat(thief.next()).isEqualTo("closed");
        while (!Files.exists(folder.resolve("data/revocations"))) {
            Thread.sleep(10);
        }
        first.close();

        address = new ForwarderNode(node(pki, Role.FORWARDER, "forwarder"), settings).address();
        assertThat(new Caller(stolen, address).next()).isEqualTo("failed");
    }

    @Test
    void theAlarmNamesTheCertificateAndTurnsCriticalNearItsEnd() {
        Instant end = Instant.parse("2030-01-31T00:00:00Z");
        List<Identity> expiring = List.of(new Identity(Role.MONITOR, "probe", SiteSet.ALL, "ab12", Instant.EPOCH, end));
        assertThat(ExpiryConcern.of(expiring, end.minus(Duration.ofDays(4))))
                .singleElement()
                .matches(alarm ->
                        !alarm.getCritical() && alarm.getDetail().startsWith("monitor probe (certificate ab12"));
        assertThat(ExpiryConcern.of(expiring, end.plusSeconds(1)))
                .singleElement()
                .matches(alarm -> alarm.getCritical() && alarm.getDetail().endsWith("expired at " + end));
    }

    private RealPlatform node(Pki pki, Role role, String name) {
        pki.issue(new Identity(role, name, SiteSet.ALL), List.of(), 1, folder.resolve(name));
        RealPlatform platform = RealPlatform.start(Credentials.load(folder.resolve(name)));
        platforms.add(platform);
        return platform;
    }

    private static final class Caller implements LinkHandler {
        private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
        volatile Link link;

        Caller(RealPlatform platform, Address forwarder) {
            platform.network().dial(forwarder, platform.newLoop("caller"), this);
        }

        /** Waits for less than the silence after which a forwarder closes any link. */
        String next() throws InterruptedException {
            return events.poll(20, SECONDS);
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
            events.add("open");
        }

        @Override
        public void onFrame(Link from, byte[] frame) {}

        @Override
        public void onClose(Link gone) {
            events.add("closed");
        }

        @Override
        public void onDialFailed(String cause) {
            events.add("failed");
        }
    }
}
