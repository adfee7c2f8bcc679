package tv.tiercast.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ChannelConfig;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkGuard;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.Network.DatagramHandler;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.KeyPairs;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.keys.Revocation;
import tv.tiercast.runtime.keys.SiteIssuer;

class RealPlatformTest {
    @TempDir
    Path folder;

    private final List<RealPlatform> platforms = new ArrayList<>();
    private final Events server = new Events();
    private final Events client = new Events();

    @AfterEach
    void stop() {
        platforms.forEach(RealPlatform::close);
    }

    @Test
    void aLinkCarriesFramesAndIdentities() throws Exception {
        Pki pki = Pki.create(folder);
        Address address = listen(node(pki, "hub", "all"));
        RealPlatform dialer = node(pki, "edge", "0-8/2");
        dialer.network().dial(address, dialer.newLoop("dial"), client);

        assertThat(server.next()).isEqualTo("open edge 0-8/2");
        assertThat(client.next()).isEqualTo("open hub all");
        String large = "x".repeat(3 << 20);
        client.link.send(large.getBytes(UTF_8));
        client.link.send("last".getBytes(UTF_8));

        assertThat(server.next()).isEqualTo(large);
        assertThat(server.next()).isEqualTo("last");
        client.link.close();
        assertThat(server.next()).isEqualTo("closed");
    }

    @Test
    void aLinkBetweenControllersGivesWayOnlyToLossAndShowsItsBacklog() throws Exception {
        assumeTrue(Transport.EPOLL);
        Pki pki = Pki.create(folder);
        connect(
                node(pki, Identity.Role.CONTROLLER, "controller-0", "all"),
                node(pki, Identity.Role.CONTROLLER, "controller-1", "all"));

        ChannelConfig socket = ((RealLink) client.link).channel.config();

        assertThat(socket.getOption(Transport.CONGESTION_CONTROL)).isEqualTo(UTF_8.encode("reno"));
        assertThat(socket.getOption(EpollChannelOption.TCP_NOTSENT_LOWAT)).isEqualTo(Transport.MOST_UNSENT_BYTES);
    }

    @Test
    void aPacedPortTakesALargeFrameOnlyInPieces() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        Loop loop = hub.newLoop("links");
        Address address = hub.network()
                .listen(Address.loopback(0), () -> loop, hub.network().paced(server))
                .address();
        RealPlatform edge = node(pki, "edge", "1");
        edge.network().dial(address, edge.newLoop("dial"), edge.network().paced(client));
        assertThat(server.next()).startsWith("open");
        assertThat(client.next()).startsWith("open");
        String large = "x".repeat(3 << 20);

        client.link.send(large.getBytes(UTF_8));
        assertThat(server.next()).isEqualTo(large);

        client.link.carrier().send(large.getBytes(UTF_8));
        assertThat(server.next()).isEqualTo("closed");
    }

    @Test
    void aTaskWaitsForTheWriteOfALinkWhoseLoopIsBusy() throws Exception {
        Pki pki = Pki.create(folder);
        connect(node(pki, "hub", "all"), node(pki, "edge", "1"));
        CompletableFuture<Void> freed = new CompletableFuture<>();
        CompletableFuture<Long> queuedThen = new CompletableFuture<>();
        client.link.loop().execute(freed::join);

        client.link.send("x".repeat(16 << 20).getBytes(UTF_8));
        client.link.afterWriting(() -> queuedThen.complete(client.link.queuedBytes()));
        boolean ranEarly = queuedThen.isDone();
        freed.complete(null);

        assertThat(ranEarly).isFalse();
        assertThat(queuedThen.get(1, TimeUnit.MINUTES)).isZero();
    }

    @Test
    void aMovedLinkGoesOnWithItsNewHandler() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        RealPlatform dialer = node(pki, "edge", "1");
        dialer.network().dial(listen(hub), dialer.newLoop("dial"), client);
        assertThat(List.of(server.next(), client.next())).allMatch(event -> event.startsWith("open"));
        Loop other = hub.newLoop("other");
        Events moved = new Events();
        server.link.loop().execute(() -> {
            server.link.moveTo(other, moved);
            server.link.send("go on".getBytes(UTF_8));
        });

        assertThat(client.next()).isEqualTo("go on");
        client.link.send("after".getBytes(UTF_8));
        assertThat(moved.next()).isEqualTo("after");
        assertThat(server.link.loop()).isSameAs(other);
        client.link.close();
        assertThat(moved.next()).isEqualTo("closed");
        assertThat(server.queue).isEmpty();
    }

    @Test
    void anotherAuthoritysCertificateOpensNoLink() throws Exception {
        Address address = listen(node(Pki.create(folder.resolve("ours")), "hub", "all"));
        RealPlatform stranger = node(Pki.create(folder.resolve("theirs")), "edge", "all");
        stranger.network().dial(address, stranger.newLoop("dial"), client);

        assertThat(client.next()).isEqualTo("failed");
        assertThat(server.queue).isEmpty();
    }

    @Test
    void whatARevokedControllerSignedLastsOnlyUntilSitesCanHaveRenewed() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        connect(hub, enrolled(pki, Identity.Role.AGENT));
        LinkGuard guard = hub.network().guard();
        Identity own = client.link.peer();
        Instant revoked = server.link.peer().issuer().since().plusSeconds(1);
        guard.revoke(List.of(pki.revoke("controller-0", revoked).toText()));

        guard.sweep(own, revoked.plus(Revocation.SITES_GRACE));
        server.link.send("still".getBytes(UTF_8));
        assertThat(client.next()).isEqualTo("still");
        assertThat(guard.expiring()).as("its renewal is not overdue").doesNotContain(server.link.peer());

        guard.sweep(own, revoked.plus(Revocation.SITES_GRACE).plusSeconds(1));
        assertThat(client.next()).isEqualTo("closed");
    }

    @Test
    void anIssuerForSitesCannotMakeAController() {
        assertThatThrownBy(() -> enrolled(Pki.create(folder), Identity.Role.CONTROLLER))
                .hasMessageContaining("may sign only for sites");
    }

    @Test
    void aNewLinkUsesReplacedKeys() throws Exception {
        Pki pki = Pki.create(folder);
        Address address = listen(node(pki, "hub", "all"));
        RealPlatform dialer = node(pki, "edge", "1");
        pki.issue(new Identity(Identity.Role.AGENT, "edge", SiteSet.parse("2")), List.of(), 1, folder.resolve("edge"));
        dialer.network().dial(address, dialer.newLoop("dial"), client);

        assertThat(server.next()).isEqualTo("open edge 2");
    }

    @Test
    void aRevocationClosesAnOpenLinkAndOpensNoOtherButAForgedOneDoesNothing() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        RealPlatform dialer = node(pki, "edge", "1");
        Address address = connect(hub, dialer);
        LinkGuard guard = hub.network().guard();
        Instant issued = server.link.peer().issued();

        Revocation spares = pki.revoke("edge", issued);
        Revocation altered = new Revocation("edge", issued.plusSeconds(1), spares.signature());
        Revocation foreign = Pki.create(folder.resolve("theirs")).revoke("edge", issued.plusSeconds(1));
        Stream.of(spares, altered, foreign).forEach(each -> guard.revoke(List.of(each.toText())));
        assertThat(guard.revocations()).containsExactly(spares.toText());
        guard.keepInformed(server.link, all -> "news".getBytes(UTF_8));
        assertThat(client.next()).isEqualTo("news");

        guard.revoke(List.of(pki.revoke("edge", issued.plusSeconds(1)).toText()));
        assertThat(List.of(server.next(), client.next(), client.next())).containsExactly("closed", "news", "closed");
        guard.revoke(List.of(spares.toText()));
        dialer.network().dial(address, dialer.newLoop("again"), client);
        assertThat(client.next()).isEqualTo("failed");
        assertThat(server.queue).isEmpty();
    }

    @Test
    void aLinkClosesOnceACertificateHasExpired() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        connect(hub, node(pki, "edge", "1"));
        LinkGuard guard = hub.network().guard();

        guard.sweep(client.link.peer(), client.link.peer().expires());
        client.link.send("still open".getBytes(UTF_8));
        assertThat(server.next()).isEqualTo("still open");
        guard.sweep(client.link.peer(), server.link.peer().expires().plusSeconds(1));
        assertThat(List.of(server.next(), client.next())).containsOnly("closed");
        assertThat(guard.expiring()).contains(server.link.peer());
    }

    @Test
    void aPeerThatClosesItsLinkAsItExpiresIsStillNamedUntilItReturns() throws Exception {
        Pki pki = Pki.create(folder);
        RealPlatform hub = node(pki, "hub", "all");
        connect(hub, node(pki, "edge", "1"));
        LinkGuard guard = hub.network().guard();
        Identity edge = server.link.peer();
        Identity own = client.link.peer();
        guard.sweep(own, edge.issued());

        guard.onClosed(server.link);
        guard.sweep(own, edge.expires().plusSeconds(1));
        assertThat(guard.expiring()).contains(edge);

        guard.admit(server.link, own, new Identity(edge.role(), edge.name(), edge.sites()), edge.issued());
        guard.onClosed(server.link);
        guard.sweep(own, edge.expires().plusSeconds(1));
        assertThat(guard.expiring()).doesNotContain(edge);
    }

    @Test
    void aRenewedNodeShowsItsNewCertificateBeforeItClosesTheOldLink() throws Exception {
        Pki pki = Pki.create(folder);
        Address address = listen(node(pki, "hub", "all"));
        RealPlatform dialer = node(pki, "edge", "1");
        new Redialer(dialer.network(), address, dialer.newLoop("dial"), 600_000, client);
        assertThat(server.next()).isEqualTo("open edge 1");
        pki.issue(new Identity(Identity.Role.AGENT, "edge", SiteSet.parse("2")), List.of(), 1, folder.resolve("edge"));
        assertThat(List.of(server.next(), server.next())).containsExactly("open edge 2", "closed");
        assertThat(client.queue).containsExactly("open hub all", "closed", "open hub all");
    }

    @Test
    void aLinkIsReplacedBeforeAnEnrolledPeersCertificateExpires() throws Exception {
        Pki pki = Pki.create(folder);
        Address address = listen(enrolled(pki, Identity.Role.FORWARDER));
        RealPlatform dialer = node(pki, "standby", "1");
        new Redialer(dialer.network(), address, dialer.newLoop("dial"), 600_000, client);
        assertThat(List.of(server.next(), client.next())).containsExactly("open standby 1", "open edge 1");

        dialer.network()
                .guard()
                .sweep(server.link.peer(), client.link.peer().overdue().plusSeconds(600));

        assertThat(List.of(server.next(), server.next())).containsExactly("open standby 1", "closed");
    }

    @Test
    void aLoopThatDialsDoesNotWaitForTheKeys() throws Exception {
        Pki pki = Pki.create(folder);
        Address address = listen(node(pki, "hub", "all"));
        pki.issue(new Identity(Identity.Role.AGENT, "edge", SiteSet.ALL), List.of(), 1, folder.resolve("edge"));
        Credentials keys = Credentials.load(folder.resolve("edge"));
        RealPlatform dialer = keep(RealPlatform.start(keys));
        Loop loop = dialer.newLoop("dial");
        dialer.network().dial(address, loop, client);
        assertThat(client.next()).isEqualTo("open hub all");

        synchronized (keys.files()) { // as while new ones are read
            CompletableFuture<Void> ran = new CompletableFuture<>();
            dialer.network().dial(address, loop, client);
            loop.schedule(200, TimeUnit.MILLISECONDS, () -> ran.complete(null));
            ran.get(10, TimeUnit.SECONDS);
        }
        assertThat(client.next()).isEqualTo("open hub all");
    }

    @Test
    void datagramsArrive() throws Exception {
        RealPlatform platform = keep(RealPlatform.withoutLinks());
        Loop loop = platform.newLoop("udp");
        DatagramPort port = platform.network()
                .bind(
                        Address.loopback(0),
                        loop,
                        (from, data, length) -> server.queue.add(new String(data, 0, length, UTF_8)));
        loop.execute(() -> port.send(port.address().resolve(), "hello!".getBytes(UTF_8), 5));

        assertThat(server.next()).isEqualTo("hello");
    }

    @Test
    void aPortReadsNothingWhileItIsBeingBuilt() throws Exception {
        RealPlatform platform = keep(RealPlatform.withoutLinks());
        RealLoop loop = platform.newLoop("udp");
        DatagramHandler handler = (from, data, length) -> server.queue.add(new String(data, 0, length, UTF_8));
        RealDatagramPort unfinished =
                new RealDatagramPort(Address.loopback(0), Network.MAX_DATAGRAM_BYTES, loop, handler);
        DatagramPort other = platform.network().bind(Address.loopback(0), loop, handler);
        loop.execute(() -> other.send(unfinished.address().resolve(), "early".getBytes(UTF_8), 5));
        for (int round = 0; round < 2; round++) {
            loop.execute(() -> other.send(other.address().resolve(), "later".getBytes(UTF_8), 5));
            assertThat(server.next()).isEqualTo("later");
        }

        unfinished.startReading();
        assertThat(server.next()).isEqualTo("early");
    }

    @Test
    void aThrownTaskStopsTheNodeWithItsCause() {
        RealPlatform platform = keep(RealPlatform.withoutLinks());
        platform.newLoop("main").execute(() -> {
            throw new IllegalStateException("expected in this test");
        });

        assertThatThrownBy(platform::awaitFailure).hasMessageContaining("expected in this test");
    }

    @Test
    void aFolderHasOneOwner() {
        keep(RealPlatform.withoutLinks()).disk(folder);

        assertThatThrownBy(() -> keep(RealPlatform.withoutLinks()).disk(folder)).hasMessageContaining("in use");
    }

    private Address connect(RealPlatform hub, RealPlatform dialer) throws InterruptedException {
        Address address = listen(hub);
        dialer.network().dial(address, dialer.newLoop("dial"), client);
        assertThat(List.of(server.next(), client.next())).allMatch(event -> event.startsWith("open"));
        return address;
    }

    private Address listen(RealPlatform platform) {
        Loop loop = platform.newLoop("serve");
        return platform.network()
                .listen(Address.loopback(0), () -> loop, server)
                .address();
    }

    private RealPlatform node(Pki pki, String name, String sites) {
        return node(pki, Identity.Role.AGENT, name, sites);
    }

    private RealPlatform node(Pki pki, Identity.Role role, String name, String sites) {
        pki.issue(new Identity(role, name, SiteSet.parse(sites)), List.of(), 1, folder.resolve(name));
        return keep(RealPlatform.start(Credentials.load(folder.resolve(name))));
    }

    private RealPlatform enrolled(Pki pki, Identity.Role role) throws IOException {
        Path controller = folder.resolve("controller-0");
        pki.issue(new Identity(Identity.Role.CONTROLLER, "controller-0", SiteSet.ALL), List.of(), 1, true, controller);
        KeyPair pair = KeyPairs.generate();
        Instant now = Instant.now();
        String chain = SiteIssuer.open(controller)
                .sign(
                        new Identity(role, "edge", SiteSet.parse("1")),
                        pair.getPublic(),
                        now,
                        now.plus(Duration.ofHours(1)),
                        now.plus(Duration.ofHours(2)));
        Credentials.save(folder.resolve("edge"), pair.getPrivate(), chain, Files.readString(pki.authorityFile()));
        return keep(RealPlatform.start(Credentials.load(folder.resolve("edge"))));
    }

    private RealPlatform keep(RealPlatform platform) {
        platforms.add(platform);
        return platform;
    }

    private static final class Events implements LinkHandler {
        final BlockingQueue<String> queue = new LinkedBlockingQueue<>();
        volatile Link link;

        String next() throws InterruptedException {
            return queue.poll(60, SECONDS);
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
            queue.add("open " + opened.peer().name() + " " + opened.peer().sites());
        }

        @Override
        public void onFrame(Link from, byte[] frame) {
            queue.add(new String(frame, UTF_8));
        }

        @Override
        public void onClose(Link gone) {
            queue.add("closed");
        }

        @Override
        public void onDialFailed(String cause) {
            queue.add("failed");
        }
    }
}
