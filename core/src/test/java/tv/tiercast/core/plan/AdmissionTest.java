package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/** On channels 1, 4, 6 and 7 a TV is at goal from 4,500 kbit/s, and the lowest tier is 400. */
class AdmissionTest {
    private static final Lineup LINEUP = Lineup.builtIn();

    @Test
    void aGroupThatAnUnmeasuredViewerLosesGoesToWhoeverWasCrowdedOut() {
        TestSite full = new TestSite(LINEUP, 1_000_000);
        int[] ceilings = {400, 800, 1500, 2500};
        for (int i = 0; i < ceilings.length; i++) {
            Priority priority = i == 1 || i == 2 ? STANDARD : BASIC;
            full.submit(List.of(full.request(i + 1, 1, "tv", priority, LinkState.of(ceilings[i], 0))));
        }
        full.report(4, LinkState.NONE);
        full.run(500);
        full.budget(7_300);

        full.tune(5, 1, "tv", CRITICAL);

        assertThat(List.of(full.kbps(1), full.kbps(2), full.kbps(3), full.kbps(4), full.kbps(5)))
                .containsExactly(400, 800, 1500, 1500, 4500);
    }

    @Test
    void aGroupCostsItsRateOnceAndLastsUntilItsLastMemberLeaves() {
        TestSite site = new TestSite(LINEUP, 4500);
        for (long viewer = 1; viewer <= 500; viewer++) {
            site.tune(viewer, 1, "tv", STANDARD);
        }
        assertThat(site.ledger.size()).isEqualTo(500);
        assertThat(site.ledger.loadKbps()).isEqualTo(4500);

        for (long viewer = 2; viewer <= 500; viewer++) {
            site.leave(viewer);
        }
        assertThat(site.leave(2).getChangesList()).isEmpty();
        assertThat(site.kbps(1)).isEqualTo(4500);
        site.leave(1);
        assertThat(site.ledger.loadKbps()).isZero();
    }

    @Test
    void ofAHundredRequestsWithRoomForOneExactlyOneWins() {
        TestSite site = new TestSite(LINEUP, 700);

        int before = site.records.size();
        SiteRecord last = site.submit(IntStream.rangeClosed(1, 100)
                .mapToObj(viewer -> site.request(viewer, viewer, "tv", STANDARD, TestSite.FAST))
                .toList());

        assertThat(site.changesSince(before)).extracting(Change::getViewer).containsExactly(1L);
        assertThat(site.records).as("one for each request").hasSize(before + 100);
        assertThat(site.records.stream().flatMap(record -> record.getRefusalsList().stream()))
                .hasSize(99)
                .extracting(Refusal::getReason, Refusal::getNeededKbps, Refusal::getFreeKbps)
                .containsOnly(tuple(Reason.BUDGET, 400, 300));
        assertThat(last.getThroughSeq()).isEqualTo(100);
    }

    @Test
    void aHigherPriorityTakesItsGoalFromALowerOne() {
        TestSite site = new TestSite(LINEUP, 5000);
        site.tune(1, 1, "tv", BASIC);

        assertThat(site.tune(2, 4, "tv", PREMIUM).getChangesList())
                .extracting(Change::getViewer, Change::getKbps, Change::getReason)
                .containsExactlyInAnyOrder(tuple(2L, 4500, Reason.REQUESTED), tuple(1L, 400, Reason.PRIORITY));
    }

    @Test
    void aRequestIsRefusedForAHigherPriorityOnlyIfThatCouldUseTheUplink() {
        TestSite site = new TestSite(LINEUP, 4000);
        site.tune(1, 1, "tv", PREMIUM);
        site.tune(2, 4, "tv", BASIC);
        assertThat(List.of(site.kbps(1), site.kbps(2)))
                .as("4,500 cannot fit anyway")
                .containsExactly(2500, 800);
        site.leave(2);

        site.budget(4600);
        SiteRecord refused = site.tune(2, 4, "tv", BASIC);
        assertThat(refused.getRefusals(0).getReason()).isEqualTo(Reason.PRIORITY);
        assertThat(refused.getChangesList()).isEmpty();
        site.tune(2, 1, "tv", BASIC);
        assertThat(site.kbps(2)).as("a request that needs no uplink").isEqualTo(2500);

        assertThat(site.tune(3, 4, "tv", PREMIUM).getRefusalsList()).isEmpty();
    }

    /** The site has parked viewers, claims and kept room in turn. */
    @Test
    void aChangeIntoAnOpenGroupIsNeverRefused() {
        SplittableRandom random = new SplittableRandom(1);
        TestSite site = new TestSite(LINEUP, 5_000);
        int changes = 0;
        for (int step = 0; step < 5_000; step++) {
            if (random.nextInt(10) == 0) {
                site.budget(random.nextInt(400, 12_000));
            }
            int channel = random.nextInt(1, 9);
            site.tune(random.nextInt(2, 12), channel, "tv", Priority.forNumber(random.nextInt(1, 5)));
            site.run(random.nextInt(1_000));
            int host = random.nextInt(site.ledger.size());
            if (site.ledger.kbps(host) > 0 && site.ledger.viewer(host) != 1) {
                assertThat(site.tune(1, site.ledger.channel(host), "tv", BASIC).getRefusalsList())
                        .as("step %d", step)
                        .isEmpty();
                changes++;
            }
        }
        assertThat(changes).isGreaterThan(1_000);
    }

    @Test
    void theLowestPrioritiesAreParkedAndResumeInOrderAtOnce() {
        TestSite site = new TestSite(LINEUP, 100_000);
        site.tune(1, 1, "tv", BASIC);
        site.tune(2, 4, "tv", STANDARD);
        site.tune(3, 6, "tv", CRITICAL);

        site.budget(500);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(0, 0, 400);
        assertThat(site.tune(4, 7, "tv", CRITICAL).getRefusalsList())
                .as("no join to the slate")
                .hasSize(1);

        site.run(10_000);
        site.budget(800);
        assertThat(List.of(site.kbps(1), site.kbps(2), site.kbps(3))).containsExactly(0, 400, 400);
        assertThat(site.tune(4, 7, "tv", CRITICAL).getRefusalsList())
                .as("nobody is parked for a join")
                .hasSize(1);

        site.run(10_000);
        site.leave(3);
        site.run(1);
        assertThat(List.of(site.kbps(1), site.kbps(2))).containsExactly(400, 400);
    }

    @Test
    void unknownChannelsAndDevicesAreRefusedByName() {
        TestSite site = new TestSite(LINEUP, 100_000);

        assertThat(site.tune(1, 401, "tv", BASIC).getRefusals(0).getReason()).isEqualTo(Reason.UNKNOWN_CHANNEL);
        assertThat(site.tune(1, 1, "fridge", BASIC).getRefusals(0).getReason()).isEqualTo(Reason.UNPLAYABLE);
        assertThat(site.ledger.size()).isZero();
    }

    @Test
    void aRecordStopsBeforeAViewersSecondRequest() {
        TestSite site = new TestSite(LINEUP, 100_000);

        SiteRecord record =
                site.commit(Work.of(List.of(site.request(1, 1, "tv", BASIC, TestSite.FAST), site.leaving(1))));

        assertThat(record.getThroughSeq()).isEqualTo(1);
        assertThat(site.kbps(1)).isEqualTo(4500);
    }

    @Test
    void noRoomIsKeptForARefusedViewerThatHasLeft() {
        TestSite site = new TestSite(SmallLineups.lineup(4, new int[] {400, 900}, new int[] {400, 900}), 500);
        site.tune(1, 1, "tv", Priority.CRITICAL);
        site.tune(2, 2, "tv", Priority.CRITICAL);
        site.leave(2);
        site.leave(1);

        assertThat(site.tune(3, 1, "tv", Priority.BASIC).getRefusalsList()).isEmpty();
    }
}
