package tv.tiercast.relay.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.relay.repair.RecordedOutlet.BYTES;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.RecentLoss.Figures;
import tv.tiercast.protocol.ts.RtcpFeedback.Reception;

class BoxRepairTest {
    private static final Measurement PORT = new Measurement(20_000, 5_000, 0, 0);

    private final LineRepairs line = new LineRepairs();
    private final BoxRepair repair = new BoxRepair(line, 5);
    private final RecordedOutlet outlet = new RecordedOutlet();
    private int number = 65_000;
    private int lost;
    private long nowMs = 1_000_000;

    BoxRepairTest() {
        line.onRtcp();
    }

    @Test
    void lossThatIsRepairedIsShownAndTakesRoomButCountsAsNone() {
        List<Measurement> seen = run(10, 100, true, 1);

        assertThat(outlet.numbers).hasSize(50);
        assertThat(seen).allMatch(each -> each.lossPpm() == 0 && each.receivedKbps() == 5_000);
        assertThat(seen.get(9).recent()).isEqualTo(new Figures(10_000, 0));
        assertThat(seen.get(9).bandwidthKbps()).isEqualTo(20_000 - 5 * (BYTES + 2) * 8 / 1_000);
    }

    @Test
    void aBoxThatOnlyAsksIsMeasuredByThat() {
        assertThat(run(10, 100, true, 0).get(9).recent()).isEqualTo(new Figures(10_000, 0));
    }

    @Test
    void aBoxThatOnlyReportsHasItsLossCounted() {
        assertThat(run(5, 25, false, 1).get(4))
                .isEqualTo(new Measurement(20_000, 4_800, 40_000, 0, new Figures(40_000, 40_000)));
    }

    @Test
    void aRareReportIsUsedOnceAndTheSecondsBetweenLossyOnesAreUnmeasured() {
        List<Measurement> seen = run(20, 100, false, 5);

        assertThat(seen.stream().map(each -> each.bandwidthKbps() < 0 ? "-" : each.lossPpm() > 0 ? "L" : "c"))
                .containsExactly("cccccccccLccccL----L".split(""));
        assertThat(run(12, 0, false, 0).get(11).bandwidthKbps())
                .as("once the reports have ceased")
                .isEqualTo(20_000);
    }

    @Test
    void repairsAddAtMostATenthAndTheRestCountsAsLoss() {
        run(5, 4, true, 1);
        outlet.numbers.clear();
        List<Measurement> seen = run(4, 4, true, 1);

        assertThat(outlet.numbers).hasSize(200);
        assertThat(seen).allMatch(each -> each.lossPpm() == 150_000);
    }

    @Test
    void onlyTheLastHalfSecondIsSentAgain() {
        run(2, 0, false, 0);
        repair.onNack(
                IntStream.of(-400, -200, -1, 0, 2_047)
                        .mapToObj(back -> (number + back) & 0xFFFF)
                        .toList(),
                outlet,
                nowMs);

        assertThat(outlet.numbers).containsExactly((number - 200) & 0xFFFF, (number - 1) & 0xFFFF);
    }

    @Test
    void theLeapOfATakeoverIsNoLoss() {
        repair.onReport(new Reception(7, 9, 0, number - 2_400), nowMs);
        lost += 2_400;
        List<Measurement> seen = new ArrayList<>(run(3, 0, false, 1));
        number += 21_845;
        lost += 21_845;
        seen.addAll(run(3, 0, false, 1));

        assertThat(seen).containsOnly(PORT);
    }

    @Test
    void whateverABoxSaysGivesAValidMeasurementAndBoundedRepairs() {
        Random random = new Random(1);
        for (int second = 0; second < 300; second++) {
            for (int said = 0; said < 20; said++) {
                int near = (number - random.nextInt(700) + 100) & 0xFFFF;
                repair.onReport(new Reception(random.nextInt(2), 9, random.nextInt() >> 8, near), nowMs);
                repair.onNack(
                        IntStream.range(0, 99)
                                .mapToObj(i -> (near + i) & 0xFFFF)
                                .toList(),
                        outlet,
                        nowMs);
            }
            assertThat(run(1, 0, false, 0).get(0).recent().afterRepairPpm()).isBetween(0, 1_000_000);
        }
        assertThat(outlet.numbers).hasSizeBetween(14_000, 15_100);
    }

    /** 500 datagrams a second. With 0, none is lost, or there are no reports. */
    private List<Measurement> run(int seconds, int loseOneIn, boolean asks, int reportEveryS) {
        List<Measurement> seen = new ArrayList<>();
        for (int second = 1; second <= seconds; second++) {
            for (int i = 1; i <= 500; i++, number++) {
                nowMs += 2;
                repair.onSent(RecordedOutlet.datagram(number), BYTES, BYTES, nowMs);
                if (loseOneIn > 0 && i % loseOneIn == 1) {
                    lost++;
                    repair.onNack(asks ? List.of(number & 0xFFFF) : List.of(), outlet, nowMs);
                }
            }
            if (reportEveryS > 0 && second % reportEveryS == 0) {
                repair.onReport(new Reception(7, 9, lost, (number - 1) & 0xFFFF), nowMs);
            }
            seen.add(repair.complete(PORT, nowMs));
        }
        return seen;
    }
}
