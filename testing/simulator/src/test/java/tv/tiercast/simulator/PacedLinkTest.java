package tv.tiercast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Link.Precedence;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.PacedLinks;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

/** The runtime's paced links, on simulated paths. */
class PacedLinkTest {
    private static final Address PORT = Address.loopback(7000);

    private final World world = new World(1);
    private final Machine site = world.machine("a", new Identity(Identity.Role.AGENT, "a", SiteSet.ALL));
    private final Machine centre = world.machine("c", new Identity(Identity.Role.CONTROLLER, "c", SiteSet.ALL));
    private final Platform dialler = site.boot();
    private final End accepted = new End();

    PacedLinkTest() {
        Platform platform = centre.boot();
        Loop loop = platform.newLoop("links");
        platform.network().listen(PORT, () -> loop, new PacedLinks(accepted));
    }

    @Test
    void framesOfAnySizeArriveWholeAndInOrder() {
        Link link = dial(true).link;
        List<byte[]> frames = new ArrayList<>(IntStream.of(100_000, 0, 1, 4_095, 4_096, 4_097, 8_192, 3)
                .mapToObj(this::frameOf)
                .toList());
        frames.add(new byte[] {(byte) 0xFA, 0x7F, 2}); // as an acknowledgement reads
        frames.forEach(link::send);
        run(100);

        assertThat(accepted.frames).containsExactlyElementsOf(frames);
    }

    @ParameterizedTest
    @CsvSource({"500, 400", "10000, 150"})
    void aSignOfLifeWaitsOnlyForAFewPiecesOfAFrameThatFillsThePath(int kbps, int limitMs) {
        world.network().setRoundTrip(site, centre, Duration.ofMillis(20));
        world.network().setKbps(site, centre, kbps);
        Link link = dial(true).link;
        byte[] fiveSeconds = frameOf(5 * 125 * kbps);
        link.send(fiveSeconds);

        for (long endMs = world.nowMs() + 5_200; world.nowMs() < endMs; ) {
            byte[] heartbeat = frameOf(16);
            link.send(heartbeat, Precedence.AHEAD);
            run(limitMs);
            assertThat(accepted.frames).contains(heartbeat);
        }
        assertThat(accepted.frames).contains(fiveSeconds);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 800})
    void aWidePathCarriesAMegabyteInTenRoundTrips(int roundTripMs) {
        Link link = dial(true).link;
        world.network().setRoundTrip(site, centre, Duration.ofMillis(roundTripMs));
        link.send(frameOf(1 << 20));
        run(10L * roundTripMs);

        assertThat(accepted.frames).hasSize(1);
    }

    @Test
    void aFrameThatIsSentBehindGivesWayToLaterOnes() {
        Link link = dial(true).link;
        link.send(frameOf(500_000), Precedence.BEHIND);
        link.send(frameOf(600_000));
        run(100);

        assertThat(accepted.frames).map(frame -> frame.length).containsExactly(600_000, 500_000);
    }

    @Test
    void aPeerThatDoesNotPaceGetsWholeFrames() {
        End old = dial(false);
        byte[] catalog = frameOf(100_000);
        accepted.link.send(catalog);
        old.link.send(frameOf(0));
        run(10);

        assertThat(old.frames).endsWith(catalog);
    }

    @Test
    void aFrameOverTheLimitClosesItsLink() {
        End end = dial(true);
        end.link.send(frameOf(PacedLinks.MAX_FRAME_BYTES));
        end.link.send(frameOf(PacedLinks.MAX_FRAME_BYTES + 1));
        run(100);

        assertThat(accepted.frames).hasSize(1);
        assertThat(end.closed).isTrue();
    }

    @Test
    void onePeersUnfinishedFramesAreBoundedOverAllItsLinks() {
        List<End> ends = IntStream.range(0, 8).mapToObj(unused -> dial(true)).toList();
        world.network().setKbps(site, centre, 100_000);
        byte[] large = frameOf(8 << 20);
        ends.forEach(end -> end.link.send(large));
        run(10_000);

        long closed = ends.stream().filter(end -> end.closed).count();
        assertThat(closed).isBetween(1L, 4L);
        assertThat(accepted.frames).hasSize(8 - (int) closed);

        accepted.frames.clear();
        dial(true).link.send(large);
        run(2_000);
        assertThat(accepted.frames).hasSize(1);
    }

    private End dial(boolean paces) {
        End end = new End();
        dialler.network().dial(PORT, dialler.newLoop("lane"), paces ? new PacedLinks(end) : end);
        run(500);
        return end;
    }

    private byte[] frameOf(int bytes) {
        byte[] frame = new byte[bytes];
        world.random().nextBytes(frame);
        return frame;
    }

    private void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }

    private static final class End implements LinkHandler {
        final List<byte[]> frames = new ArrayList<>();
        Link link;
        boolean closed;

        @Override
        public void onOpen(Link opened) {
            link = opened;
        }

        @Override
        public void onFrame(Link from, byte[] frame) {
            frames.add(frame);
        }

        @Override
        public void onClose(Link gone) {
            closed = true;
        }
    }
}
