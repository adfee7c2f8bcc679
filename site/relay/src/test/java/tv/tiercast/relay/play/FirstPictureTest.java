package tv.tiercast.relay.play;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static tv.tiercast.protocol.ts.TsPackets.BYTES;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.relay.TailPart;
import tv.tiercast.protocol.relay.TailRequest;
import tv.tiercast.protocol.ts.KeyFrames;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.relay.start.KeyFrameFetcher;
import tv.tiercast.relay.start.KeyFrameServer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** The slate's loop serves as a programme, and is padded to the tier's rate. */
class FirstPictureTest {
    private static final int KBPS = 2_000;
    private static final Assignment PLACE =
            Assignment.newBuilder().setAddress(77).setSource(1).setKbps(KBPS).build();
    private static final Address SERVER = Address.loopback(7700);

    private final World world = new World(1);
    private final Machine upstream = machine("upstream");
    private final List<GroupAddress> joined = new ArrayList<>();
    private final KeyFrameServer server = new KeyFrameServer(upstream.boot(), SERVER, group -> {
        joined.add(group);
        return () -> joined.remove(group);
    });
    private final Platform site = machine("site").boot();
    private final Loop loop = site.newLoop("relay");
    private final List<Long> sent = new ArrayList<>();
    private final List<Long> shown = new ArrayList<>();
    private KeyFrameFetcher fetcher = new KeyFrameFetcher(site, List.of(SERVER));
    private UplinkTiers tiers = new UplinkTiers(loop::nowMs, 1 << 30, fetcher);
    private long roomKbps = 1_000_000;
    private long carriedFromMs = Long.MAX_VALUE;
    private long multicastDelayMs;
    private boolean rtp;
    private boolean hasClock = true;
    private int number;
    private long keyMs;
    private long firstPictureMs;

    FirstPictureTest() {
        PacedPlayer encoder = new PacedPlayer(1);
        encoder.showSlate(Slate.builtIn(), null, loop.nowMs());
        loop.every(5, MILLISECONDS, () -> send(encoder));
        loop.every(100, MILLISECONDS, () -> fetcher.setRoom(roomKbps));
        run(1_500);
        tiers.hasten(PLACE, loop.nowMs()); // the server joins at the first request
        run(5_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, false", "20, 0, true", "20, 30, false", "600, 0, false", "600, 30, true", "-30, 0, false"})
    void itStartsFromTheLastKeyFrameAndMeetsTheMulticastWithoutAGap(int joinMs, int delayMs, boolean inRtp) {
        multicastDelayMs = delayMs;
        rtp = inRtp;
        for (int phaseMs = 50; phaseMs < 900; phaseMs += 150) {
            afterKeyFrame(phaseMs);
            long askedMs = watch(joinMs, 4_000);

            assertThat(firstPictureMs - askedMs)
                    .as("%d ms after a key frame", phaseMs)
                    .isLessThan(phaseMs < 300 ? 330 : 80);
            assertUnbroken();
        }
        assertThat(joined).containsExactly(new GroupAddress(77, 1));
    }

    @Test
    void aKeyFrameThatHasBegunAtTheAssignmentIsNotPassedOver() {
        afterKeyFrame(950);
        long askedMs = watch(-30, 4_000);

        assertThat(firstPictureMs - askedMs).isLessThan(330);
        assertUnbroken();
    }

    @Test
    void itTakesHalfOfTheRoomAtMost() {
        roomKbps = 5 * KBPS;
        List<TailRequest> requests = listenIn();
        afterKeyFrame(800);
        watch(0, 4_000);

        assertUnbroken();
        assertThat(requests).hasSizeGreaterThan(10).allMatch(request -> request.getMostBytes() * 8 <= 2 * KBPS * 40);
    }

    @Test
    void withoutRoomItWaitsForTheNextKeyFrame() {
        roomKbps = 5 * KBPS - 2;
        List<TailRequest> requests = listenIn();
        afterKeyFrame(400);
        long askedMs = watch(0, 4_000);

        assertThat(firstPictureMs - askedMs).isGreaterThan(600);
        assertUnbroken();
        assertThat(requests).isEmpty();
    }

    @Test
    void aCutEndsTheFetchAndThePictureGoesOn() {
        roomKbps = 5 * KBPS;
        List<TailRequest> requests = listenIn();
        afterKeyFrame(800);
        world.after(Duration.ofMillis(100), () -> roomKbps = 0);
        watch(0, 5_000);

        assertThat(requests).hasSizeBetween(2, 6);
        assertThat(shown.subList(shown.size() - 25, shown.size()))
                .isSubsetOf(sent)
                .isSorted();
    }

    @Test
    void aStreamWithoutAClockIsNotHeldUp() {
        hasClock = false;
        afterKeyFrame(400);
        long askedMs = watch(0, 4_000);

        assertThat(firstPictureMs - askedMs).isLessThan(1_000);
        assertUnbroken();
    }

    @Test
    void aServerThatHangsCostsNoKeyFrame() {
        afterKeyFrame(400);
        upstream.pause();
        long askedMs = watch(0, 4_000);

        assertThat(firstPictureMs - askedMs).isBetween(600L, 2_000L);
        assertUnbroken();
    }

    @Test
    void noAnswerOfAServerKeepsThePictureAway() {
        Random random = new Random(1);
        Address garbler = Address.loopback(7702);
        serveBy(garbler, (link, request) -> {
            TailPart.Builder part =
                    TailPart.newBuilder().setFetch(request.getFetch()).setNext(random.nextInt(50));
            for (int left = random.nextInt(9); left > 0; left--) {
                byte[] noise = new byte[random.nextInt(1_400)];
                random.nextBytes(noise);
                for (int at = 0; at < noise.length; at += BYTES) {
                    noise[at] = TsPackets.SYNC;
                }
                part.addDatagrams(ByteString.copyFrom(noise)).addAgesMs(random.nextInt());
            }
            link.send(part.build().toByteArray());
        });
        for (int trial = 0; trial < 20; trial++) {
            afterKeyFrame(100);
            watch(0, 8_000);
            assertThat(shown).hasSizeGreaterThan(25);
        }
    }

    private void assertUnbroken() {
        assertThat(shown).hasSizeGreaterThan(25);
        assertThat(sent).containsSequence(shown);
    }

    /** Puts a witness between the site and the server. */
    private List<TailRequest> listenIn() {
        List<TailRequest> requests = new ArrayList<>();
        serveBy(Address.loopback(7701), (link, request) -> {
            if (request.getFetch() != 0) {
                requests.add(request);
            }
            server.onFrame(link, request.toByteArray());
        });
        return requests;
    }

    private void serveBy(Address address, BiConsumer<Link, TailRequest> answer) {
        Platform other = machine("other").boot();
        Loop own = other.newLoop("other");
        other.network().listen(address, () -> own, new LinkHandler() {
            @Override
            public void onOpen(Link link) {}

            @Override
            public void onFrame(Link link, byte[] frame) {
                answer.accept(link, assertDoesNotThrow(() -> TailRequest.parseFrom(frame)));
            }

            @Override
            public void onClose(Link link) {}
        });
        fetcher = new KeyFrameFetcher(site, List.of(address));
        tiers = new UplinkTiers(loop::nowMs, 1 << 30, fetcher);
    }

    private void afterKeyFrame(long ms) {
        carriedFromMs = Long.MAX_VALUE;
        run(3_000);
        for (long last = keyMs; keyMs == last; ) {
            run(5);
        }
        run(ms);
    }

    /** Returns when it was assigned the tier. */
    private long watch(long joinMs, long forMs) {
        carriedFromMs = loop.nowMs() + Math.max(0, joinMs);
        run(Math.max(0, -joinMs));
        long askedMs = loop.nowMs();
        shown.clear();
        PacedPlayer player = new PacedPlayer(1);
        tiers.hasten(PLACE, askedMs);
        byte[] packets = new byte[Showings.SCRATCH_BYTES];
        for (TierCache tier = null; loop.nowMs() < askedMs + forMs; run(10)) {
            if (tier == null && (tier = tiers.find(PLACE, loop.nowMs())) != null) {
                player.play(tier, askedMs, loop.nowMs());
            }
            firstPictureMs = shown.isEmpty() ? loop.nowMs() : firstPictureMs;
            notePictures(packets, player.take(packets, loop.nowMs()), shown);
        }
        return askedMs;
    }

    private void send(PacedPlayer encoder) {
        byte[] packets = new byte[7 * BYTES];
        int length = encoder.take(packets, loop.nowMs());
        for (int at = 0; at < length && !hasClock; at += BYTES) {
            TsPackets.dropClock(packets, at);
        }
        notePictures(packets, length, sent);
        keyMs = KeyFrames.startsInDatagram(packets, length) ? loop.nowMs() : keyMs;
        for (int at = length; at < packets.length; at += BYTES) {
            ByteBuffer.wrap(packets).putInt(at, 0x471FFF10);
        }
        ByteBuffer whole = ByteBuffer.allocate(12 + packets.length)
                .putInt(0x8021_0000 | (char) number++)
                .putLong(9)
                .put(packets);
        byte[] datagram = Arrays.copyOfRange(whole.array(), rtp ? 0 : 12, whole.capacity());
        server.onDatagram(77, 1, datagram, datagram.length, true, 0);
        world.after(Duration.ofMillis(multicastDelayMs), () -> {
            if (loop.nowMs() >= carriedFromMs) {
                tiers.onDatagram(77, 1, datagram, datagram.length, true, 0);
            }
        });
    }

    private static void notePictures(byte[] packets, int length, List<Long> times) {
        for (int at = 0; at < length; at += BYTES) {
            if (KeyFrames.startsPicture(packets, at)) {
                times.add(TsPackets.pts(packets, at));
            }
        }
    }

    private Machine machine(String name) {
        return world.machine(name, new Identity(Identity.Role.RELAY, name, SiteSet.parse("0")));
    }

    private void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }
}
