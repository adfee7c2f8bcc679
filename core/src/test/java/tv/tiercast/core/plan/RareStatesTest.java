package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.core.link.LinkState.NONE;
import static tv.tiercast.core.plan.TestSite.FAST;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;
import static tv.tiercast.protocol.ledger.Priority.PREMIUM;
import static tv.tiercast.protocol.ledger.Priority.STANDARD;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The last steps of what the fuzzer found once in thousands of seeds. A seed loses its finding when any earlier step changes. */
class RareStatesTest {
    private TestSite site;

    @Test
    void aRiderKeepsNoGroupFromWhichTheSameRecordRaisesItsOwner() {
        site = new TestSite(FuzzMix.SILENCE.lineup(6), 20_300);
        seat(3, "tv", BASIC, NONE, 785);
        seat(2, "tablet", STANDARD, upTo(7_057), 880);
        seat(1, "phone", STANDARD, upTo(528), 528);
        long owner = seat(4, "tv", PREMIUM, FAST, 6_976);
        long weakening = seat(4, "phone", CRITICAL, NONE, 6_976);
        seat(2, "tv", CRITICAL, FAST, 880);
        long rider = seat(4, "tv", BASIC, upTo(16_810), 1_002);
        seat(2, "tv", STANDARD, upTo(474), 474);
        seat(3, "tv", BASIC, upTo(425), 425);
        holdRaises();
        site.nowMs += 2_500;

        site.report(weakening, upTo(4_824));
        site.run(500);

        assertThat(List.of(site.kbps(owner), site.kbps(rider))).containsOnly(4_824);
    }

    @Test
    void devicesShareNoHigherGroupWithAHigherPrioritysRoom() {
        site = new TestSite(FuzzMix.WOBBLE.lineup(316), 10_358);
        seat(2, "phone", CRITICAL, upTo(540), 4_657);
        seat(5, "tv", PREMIUM, upTo(619), 619);
        seat(7, "tv", CRITICAL, upTo(372), 372);
        seat(7, "tv", CRITICAL, upTo(151), 151);
        seat(2, "tv", BASIC, upTo(1_759), 902);
        long waiting = seat(6, "tv", PREMIUM, upTo(869), 506);
        long zapping = seat(3, "tv", CRITICAL, upTo(2_052), 2_052);
        long rider = seat(3, "tv", STANDARD, FAST, 2_052);
        seat(3, "phone", STANDARD, LinkState.of(LinkState.NO_CEILING, 4_000), 830);
        site.report(waiting, upTo(506));
        site.run(500);

        site.report(waiting, upTo(869));
        site.submit(List.of(site.request(zapping, 4, "tv", CRITICAL, upTo(805))));

        assertThat(site.kbps(rider)).isLessThanOrEqualTo(2_052);
    }

    @Test
    void aRiseOfTheBudgetPutsOffNoRaiseThatWasOwedBeforeIt() {
        site = new TestSite(FuzzMix.DEFAULT.lineup(317), 42_500);
        long waiting = seat(2, "tv", CRITICAL, upTo(2_500), 2_500);
        seat(1, "tv", BASIC, FAST, 2_500);
        seat(2, "tv", BASIC, upTo(2_500), 2_500);
        seat(1, "tv", BASIC, upTo(1_500), 1_500);
        holdRaises();

        site.report(waiting, FAST);
        site.run(1_000);

        assertThat(site.kbps(waiting)).isGreaterThan(2_500);
    }

    private void holdRaises() {
        long kbps = site.ledger.budgetKbps();
        site.reporting = false;
        site.nowMs += 10_000;
        site.budget(site.ledger.loadKbps());
        site.budget(kbps);
        site.reporting = true;
    }

    private static int upTo(int kbps) {
        return LinkState.of(kbps, 0);
    }

    private long seat(int channel, String device, Priority priority, int link, int kbps) {
        long viewer = site.ledger.size() + 1L;
        Ladder ladder = site.lineup.ladder(channel);
        site.ledger.apply(SiteRecord.newBuilder()
                .setVersion(site.ledger.version() + 1)
                .addChanges(Change.newBuilder()
                        .setViewer(viewer)
                        .setRequestKey(viewer)
                        .setChannel(channel)
                        .setKbps(kbps)
                        .setAddress(ladder.address(ladder.tierOf(kbps)))
                        .setDevice(device)
                        .setPriority(priority)
                        .setReason(Reason.REQUESTED)
                        .setRationed(LinkState.isFresh(link)))
                .build());
        site.report(viewer, link);
        return viewer;
    }
}
