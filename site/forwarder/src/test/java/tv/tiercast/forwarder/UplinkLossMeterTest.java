package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.UplinkLossMeter;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;
import tv.tiercast.protocol.forwarder.GroupLoss;

class UplinkLossMeterTest {
    private static final Feed FEED = new Feed(7, 2_500, FakeSwitch.address(7, 2_500), FakeSwitch.SOURCE);

    private final UplinkLossMeter meter = new UplinkLossMeter();
    private List<Membership> joined = List.of(new Membership(FEED, 0));

    @BeforeEach
    void follow() {
        assertThat(take()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGapShowsForElevenReadings(boolean rtp) {
        send(rtp ? TestStreams::rtp : TestStreams::bare, IntStream.range(0, 100).filter(i -> i != 50));

        for (int reading = 0; reading < 11; reading++) {
            assertThat(take())
                    .containsExactly(GroupLoss.newBuilder()
                            .setChannel(7)
                            .setKbps(2_500)
                            .setLossPpm(10_000)
                            .build());
        }
        assertThat(take()).isEmpty();
    }

    @Test
    void repeatedDatagramsAreNoLoss() {
        send(TestStreams::bare, IntStream.range(0, 100).map(i -> i / 2));

        assertThat(take()).isEmpty();
    }

    @Test
    void whatPassedBetweenALeaveAndAJoinIsNoLoss() {
        send(TestStreams::rtp, IntStream.range(0, 50));
        joined = List.of(new Membership(FEED, 500_000));
        assertThat(take()).isEmpty();

        send(TestStreams::rtp, IntStream.range(150, 200));

        assertThat(take()).isEmpty();
    }

    @Test
    void whatTheTapSkippedIsNoLoss() {
        send(TestStreams::rtp, IntStream.range(0, 50));
        meter.onSkipped();
        send(TestStreams::rtp, IntStream.range(150, 200));

        assertThat(take()).isEmpty();
    }

    @Test
    void theRestOfAFragmentedDatagramIsNoLoss() {
        for (int i = 0; i < 50; i++) {
            meter.onDatagram(
                    FEED.address(), FEED.source(), TestStreams.bare(i), i % 2 == 0 ? 1_316 : 500, i % 2 == 0, 0);
        }

        assertThat(take()).isEmpty();
    }

    @Test
    void otherPortsAndSendersAreNotMixedIn() {
        for (int i = 0; i < 50; i++) {
            send(TestStreams::rtp, IntStream.of(i));
            meter.onDatagram(FEED.address() + 2, FEED.source(), TestStreams.rtp(1_000 + 3 * i), 1_328, true, 0);
            meter.onDatagram(FEED.address(), FEED.source() + 1, TestStreams.rtp(1_000 + 3 * i), 1_328, true, 0);
        }

        assertThat(take()).isEmpty();
    }

    @Test
    void itCountsAgainAfterNoise() {
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            byte[] noise = i % 2 == 0 ? TestStreams.bare(i) : TestStreams.rtp(i);
            random.ints(200, 0, noise.length).forEach(at -> noise[at] = (byte) random.nextInt());
            meter.onDatagram(FEED.address(), FEED.source(), noise, random.nextInt(noise.length + 1), true, 0);
        }
        send(TestStreams::rtp, IntStream.of(20_000));
        IntStream.range(0, 11).forEach(reading -> take());

        send(TestStreams::rtp, IntStream.range(20_001, 20_101).filter(i -> i != 20_050));

        assertThat(take()).extracting(GroupLoss::getLossPpm).containsExactly(10_000);
    }

    private void send(IntFunction<byte[]> stream, IntStream numbers) {
        numbers.mapToObj(stream)
                .forEach(datagram ->
                        meter.onDatagram(FEED.address(), FEED.source(), datagram, datagram.length, true, 0));
    }

    private List<GroupLoss> take() {
        return meter.take(joined).getGroupsList();
    }
}
