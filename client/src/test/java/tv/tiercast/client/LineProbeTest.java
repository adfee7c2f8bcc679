package tv.tiercast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tv.tiercast.client.Measurement.UNKNOWN;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.ledger.Reason;

/** A viewer that its link has brought from 9,000 to 400 kbit/s, behind a token bucket. */
class LineProbeTest {
    private final LineProbe probe = new LineProbe();
    private int tierKbps;
    private int lineKbps = 1000;
    private int bucket = 5;
    private int queue = 100;
    private long clumpUs = 1;
    private int trains;
    private int overflowingTrains;
    private long longestWaitUs;

    @BeforeEach
    void fall() {
        assign(9000, Reason.REQUESTED);
        assign(400, Reason.OWN_LINK);
    }

    @ParameterizedTest
    @CsvSource({
        "600, 5, 1, 1",
        "6000, 1, 1, 1",
        "6000, 17, 1, 1",
        "30000, 5, 1, 1",
        "3000, 5, 4000, 25",
        "12000, 5, 1000, 25"
    })
    void itReadsTheLineBeforeTheHoldDownEnds(int kbps, int passedAtOnce, int deliveredEveryUs, int percent) {
        lineKbps = kbps;
        bucket = passedAtOnce;
        clumpUs = deliveredEveryUs;

        assertThat(watch(12)).isCloseTo(kbps, withinPercentage(percent));
    }

    @Test
    void aTrainGrowsNoLongerThanItNeeds() {
        lineKbps = 3000;
        assign(1500, Reason.OWN_LINK);
        watch(100);

        assertThat(longestWaitUs).isLessThan(10_000);
    }

    @Test
    void aLineThatHasBecomeTooFastToTimeGetsALowerBound() {
        watch(12);
        lineKbps = 500_000;

        assertThat(watch(4)).isBetween(18_000, lineKbps);
    }

    @Test
    void aPolicerWithADeepBucketGivesNoReadingAndTheTrainsEnd() {
        bucket = 300;
        queue = 0;
        for (int second = 0; second < 600; second++) {
            assertThat(watch(1)).isEqualTo(UNKNOWN);
        }
        assertThat(trains).isEqualTo(20);
    }

    @Test
    void aLineThatDropsPartOfATrainIsTriedEverMoreRarely() {
        queue = 0;
        watch(3600);

        assertThat(overflowingTrains).isEqualTo(4);
    }

    @Test
    void aSlightLossOfTheStreamThatEndsWithTheTrainsRestsThem() {
        watch(12);
        Measurement harmed = new Measurement(UNKNOWN, 390, 15_000, 1);
        probe.complete(harmed);
        assertThat(probe.nextTrain(harmed)).isZero();
        trains = 0;
        watch(55);

        assertThat(trains).isZero();
    }

    @Test
    void aTightLineGetsFewTrainsAndIsNeverLeftToABlindTry() {
        lineKbps = 420;
        watch(12);
        trains = 0;
        for (int second = 0; second < 30; second++) {
            assertThat(watch(1)).isBetween(400, 420);
        }
        assertThat(trains).isEqualTo(10);
    }

    @Test
    void anOverflowingStreamIsReportedAsItIsAndGetsNoTrain() {
        watch(12);
        lineKbps = 300;
        trains = 0;

        assertThat(watch(1)).isEqualTo(UNKNOWN);
        assertThat(trains).isZero();
    }

    @Test
    void readingsThatLedToATierThatNeverFittedAreGivenUp() {
        lineKbps = 20_000;
        watch(12);
        assign(4500, Reason.OWN_LINK);
        probe.complete(new Measurement(UNKNOWN, 1000, 700_000, 3));
        assign(800, Reason.OWN_LINK);

        assertThat(watch(15)).isEqualTo(UNKNOWN);
    }

    @Test
    void onlyAViewerThatIsBelowATierLostToItsLinkProbes() {
        lineKbps = 20_000;
        assign(9000, Reason.TRIAL);
        watch(5);
        assign(400, Reason.BUDGET);
        watch(5);

        assertThat(trains).isZero();
    }

    @Test
    void aPlayerThatKnowsItsLineIsLeftAlone() {
        Measurement known = new Measurement(700, 400, 0, 0);

        assertThat(probe.nextTrain(known)).isZero();
        assertThat(probe.complete(known)).isEqualTo(known);
    }

    private void assign(int kbps, Reason reason) {
        tierKbps = kbps;
        probe.onAssignment(kbps, reason);
    }

    /** Returns the bandwidth in the last report. */
    private int watch(int seconds) {
        int bandwidthKbps = UNKNOWN;
        for (int second = 0; second < seconds; second++) {
            int receivedKbps = Math.min(tierKbps, lineKbps);
            Measurement seen =
                    new Measurement(UNKNOWN, receivedKbps, (int) (1e6 * (tierKbps - receivedKbps) / tierKbps), 0);
            bandwidthKbps = probe.complete(seen).bandwidthKbps();
            carry(probe.nextTrain(seen));
        }
        return bandwidthKbps;
    }

    private void carry(int length) {
        trains += length > 0 ? 1 : 0;
        overflowingTrains += length > bucket + queue ? 1 : 0;
        for (long sent = 1; sent <= Math.min(length, bucket + queue); sent++) {
            long waitUs = Math.max(0, sent - bucket) * TrainArrivals.WIRE_BITS * 1000 / lineKbps;
            longestWaitUs = Math.max(longestWaitUs, waitUs);
            probe.onDatagram(waitUs / clumpUs * clumpUs);
        }
    }
}
