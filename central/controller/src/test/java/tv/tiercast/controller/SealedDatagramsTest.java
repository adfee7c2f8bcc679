package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.DatagramKeys;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.runtime.SiteSet;

/** What one controller does with an agent's datagrams. Each is a stranger's append, which gets a receipt that refuses it. */
class SealedDatagramsTest {
    private static final Address CONTROLLER = TestCluster.member(0).siteAddress();

    private final TestCluster cluster = new TestCluster();
    private final Platform platform =
            LinkedAgent.machineIn(cluster.world, SiteSet.parse("0")).boot();
    private final Loop loop = platform.newLoop("lane");
    private final Handshake first = new Handshake();
    private final Socket home = new Socket();
    private SealedChannel inUse;

    @Test
    void anAddressGetsOnlyItsCookieUntilItHasEchoedThat() {
        byte[] datagram = first.seal(0, new byte[0]);
        home.send(datagram);
        home.send(first.seal(0, append(0)));

        assertThat(home.bytes).isEqualTo(2 * datagram.length);
        assertThat(first.messages).singleElement().matches(ToSite::hasReceipt);

        assertThat(isAnswered(first, home)).isTrue();
        assertThat(first.messages).hasSize(1);
    }

    @Test
    void answersFollowANewAddressOnlyWithItsOwnCookie() {
        assertThat(isAnswered(first, home)).isTrue();
        Socket other = new Socket();

        other.send(first.seal(home.cookie, append(0)));
        assertThat(other.messages).isEmpty();
        assertThat(home.messages).hasSize(2);

        assertThat(isAnswered(first, other)).isTrue();
        assertThat(home.messages).hasSize(2);
    }

    @Test
    void anOvertakenDatagramIsTakenButMovesNoAddress() {
        assertThat(isAnswered(first, home)).isTrue();
        byte[] late = first.seal(home.cookie, append(0));
        Socket other = new Socket();
        assertThat(isAnswered(first, other)).isTrue();

        home.send(late);

        assertThat(other.messages).hasSize(2);
    }

    @Test
    void aReplayOrAStrangersBytesAreOnlyCounted() {
        assertThat(isAnswered(first, home)).isTrue();
        byte[] datagram = first.seal(home.cookie, append(0));
        home.send(datagram);
        Socket other = new Socket();

        home.send(datagram);
        other.send(datagram);
        other.send(new byte[] {SealedChannel.KIND});

        assertThat(home.messages).hasSize(2);
        assertThat(other.bytes).isZero();
        assertThat(counted("datagrams_refused_total")).isEqualTo(3);
    }

    @Test
    void anAgentSpeaksOnlyForItsOwnSites() {
        assertThat(isAnswered(first, home)).isTrue();

        home.send(first.seal(home.cookie, append(1)));

        assertThat(home.messages).hasSize(1);
        assertThat(first.messages)
                .singleElement()
                .satisfies(error -> assertThat(error.getError()).contains("outside this agent's certificate"));
    }

    @Test
    void aFloodIsHeldToTheSitesQuota() {
        assertThat(isAnswered(first, home)).isTrue();

        for (int burst = 0; burst < 100; burst++) {
            for (int i = 0; i < 400; i++) {
                home.post(first.seal(home.cookie, append(0)));
            }
            cluster.run(10);
        }

        assertThat(counted("messages_throttled_total")).isGreaterThan(15_000);
        cluster.run(2_000);
        assertThat(isAnswered(first, home)).isTrue();
    }

    @Test
    void keysOutliveTheirLinkUntilTheAgentFallsSilent() {
        assertThat(isAnswered(first, home)).isTrue();
        first.link.abort();

        for (int i = 0; i < 3; i++) {
            cluster.run(20_000);
            assertThat(isAnswered(first, home)).isTrue();
        }
        cluster.run(31_000);
        assertThat(isAnswered(first, home)).isFalse();
    }

    @Test
    void keysOutliveALinkThatHasOnlyFallenSilent() {
        for (int i = 0; i < 5; i++) {
            assertThat(isAnswered(first, home)).isTrue();
            cluster.run(10_000);
        }

        assertThat(counted("agents_dropped_total")).isEqualTo(1);
    }

    @Test
    void keysEndWithTheNextHandshake() {
        assertThat(isAnswered(first, home)).isTrue();
        first.link.abort();

        Handshake next = new Handshake();
        home.send(next.seal(first.channel.id(), append(0)));

        assertThat(home.messages).as("answers, with no new cookie").hasSize(2);
        assertThat(isAnswered(first, home)).isFalse();
        assertThat(isAnswered(next, home)).isTrue();
    }

    @Test
    void onlySoManyKeysOfOneCertificateOutliveTheirLinks() {
        int outlived = 0;
        List<Handshake> hoarded = new ArrayList<>();
        for (int i = 0; i < 80; i++) {
            Handshake each = new Handshake();
            assertThat(isAnswered(each, home)).isTrue();
            each.link.abort();
            cluster.run(150);
            hoarded.add(each);
        }
        cluster.run(300);
        for (Handshake each : hoarded) {
            outlived += isAnswered(each, home) ? 1 : 0;
        }

        assertThat(outlived).isEqualTo(64 + 8);
    }

    @Test
    void aControllerThatHasSleptIssuesNewKeys() {
        assertThat(isAnswered(first, home)).isTrue();
        byte[] underOldKeys = first.seal(home.cookie, append(0));

        cluster.controllers.get(0).sleep();
        cluster.run(300);
        cluster.controllers.get(0).wake();
        home.send(underOldKeys);

        assertThat(home.messages).hasSize(1);
        assertThat(isAnswered(first, home)).isTrue();
    }

    /** It asks for the socket's cookie first. */
    private boolean isAnswered(Handshake by, Socket from) {
        from.send(by.seal(from.cookie, new byte[0]));
        int before = from.messages.size();
        from.send(by.seal(from.cookie, append(0)));
        return from.messages.size() > before;
    }

    private static byte[] append(int site) {
        return AgentFrame.newBuilder()
                .setProtocol(SiteProtocol.VERSION)
                .addMessages(FromSite.newBuilder()
                        .setSite(site)
                        .setClockId(5)
                        .setAppend(SiteAppend.newBuilder().setClockId(5)))
                .build()
                .toByteArray();
    }

    private long counted(String name) {
        return cluster.operator(0).counters().get(name);
    }

    private static List<ToSite> answersIn(ControllerFrame frame) {
        return frame.getMessagesList().stream()
                .filter(message -> message.hasReceipt() || !message.getError().isEmpty())
                .toList();
    }

    private final class Handshake implements LinkHandler {
        final List<ToSite> messages = new ArrayList<>();
        Link link;
        SealedChannel channel;

        Handshake() {
            platform.network().dial(CONTROLLER, loop, this);
            cluster.await("the keys", () -> channel != null);
        }

        byte[] seal(long cookie, byte[] frame) {
            inUse = channel;
            return channel.seal(cookie, frame);
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
        }

        @Override
        public void onFrame(Link from, byte[] bytes) {
            ControllerFrame frame = LinkedAgent.parse(bytes);
            messages.addAll(answersIn(frame));
            if (frame.hasDatagramKeys()) {
                DatagramKeys keys = frame.getDatagramKeys();
                channel = new SealedChannel(
                        keys.getId(),
                        platform.network().sealer(keys.getToController().toByteArray()),
                        platform.network().sealer(keys.getToAgent().toByteArray()));
            }
        }

        @Override
        public void onClose(Link closed) {}
    }

    private final class Socket {
        final List<ToSite> messages = new ArrayList<>();
        final DatagramPort port = platform.network()
                .bindForChannels(Address.loopback(0), loop, (from, data, length) -> take(data, length));
        long cookie;
        int bytes;

        void post(byte[] datagram) {
            loop.execute(() -> port.sendAtOnce(CONTROLLER.resolve(), datagram));
        }

        void send(byte[] datagram) {
            post(datagram);
            cluster.run(50);
        }

        private void take(byte[] data, int length) {
            bytes += length;
            SealedChannel.Opened opened = inUse.open(data, length);
            if (opened != null) {
                cookie = opened.cookie() != 0 ? opened.cookie() : cookie;
                messages.addAll(answersIn(LinkedAgent.parse(opened.frame())));
            }
        }
    }
}
