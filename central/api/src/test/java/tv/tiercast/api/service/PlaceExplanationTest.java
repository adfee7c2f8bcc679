package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.vitals.Concern;

class PlaceExplanationTest {
    private static final long NOW_MS = 1_000_000;
    private static final long LOWERED_MS = 900_000;
    private static final SiteSummary SITE =
            SiteSummary.newBuilder().setViewers(3).build();
    private static final int HELD = LinkState.of(400, 0, LinkState.HELD_DOWN);
    private static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);

    private Blame blame = new Blame(SITE, List.of(), true, 0, 0);
    private final Lineup lineup = Lineup.builtIn();
    private final Ladder ladder = requireNonNull(lineup.ladder(1));

    @Test
    void aViewerAtItsGoalIsNotToldOfItsLinkThoughBetterTiersAreBeyondIt() {
        int kbps = ladder.kbps(ladder.size() - 2);
        assertThat(words(100_000, "phone", kbps, LinkState.of(kbps, 0)))
                .isEqualTo("It is at its goal. A higher tier would only cost more uplink.");
    }

    @Test
    void aFullPortIsNotBlamedOnTheViewer() {
        assertThat(words(100_000, "tv", 400, LinkState.crowdedTo(LinkState.of(9_000, 0), 400)))
                .contains("its port", "no room")
                .doesNotContain("own line", "player");
    }

    @Test
    void aPoorPictureIsCalledPoorAndItsCauseIsNamed() {
        assertThat(words(100_000, "tv", 400, LinkState.of(400, 0)))
                .contains("poor", "own line is too slow", "above 400 kbit/s");
        assertThat(words(100_000, "tv", 400, LinkState.of(400, 0, LinkState.HELD_DOWN)))
                .contains("hold-down");
        assertThat(words(100_000, "tv", 400, LinkState.of(400, 60_000, LinkState.LOSSY)))
                .contains("loses packets");
        assertThat(words(500, "tv", 400, LinkState.of(400, 0, LinkState.THIN)))
                .contains("too few reports")
                .doesNotContain("too slow", "would not help");
    }

    @Test
    void theBudgetIsBlamedOnlyWhileItHasNoRoom() {
        assertThat(words(500, "tv", 400, FAST)).contains("for lack of budget").doesNotContain("line");
        assertThat(words(100_000, "tv", 400, FAST)).contains("waits to be moved");
        assertThat(words(500, "tv", 400, LinkState.of(ladder.kbps(1), 0))).contains("for lack of budget", "too slow");
        assertThat(words(500, "tv", 400, LinkState.NONE)).contains("no measurement");
        assertThat(words(300, "tv", 0, FAST)).contains("parked: the budget cannot carry");
        assertThat(words(100_000, "tv", 0, FAST)).contains("parked, and waits its turn");
        assertThat(words(100_000, "toaster", 0, FAST)).contains("the configuration");
    }

    @Test
    void whatSetsTheBudgetIsNamedAndSoIsADeadPoller() {
        Budget.Builder budget = Budgets.of(100_000).toBuilder().setLinkKbps(300);
        assertThat(words(budget.build(), "tv", 0, FAST)).contains("set by its link monitor");
        Declaration.Builder reading = budget.addDeclarationsBuilder()
                .setSource("reading snmp")
                .setLinkReading(true)
                .setKbps(200)
                .setOverdueWallMs(NOW_MS + 1);
        assertThat(words(budget.build(), "tv", 0, FAST)).contains("set by 'reading snmp'.");
        reading.setOverdueWallMs(NOW_MS - 1);
        assertThat(words(budget.build(), "tv", 0, FAST)).contains("'reading snmp', which its poller has stopped");
    }

    @Test
    void lossThatWasSharedWhenItWasLoweredIsNotItsOwn() {
        shared(0, LOWERED_MS - 3_000, LOWERED_MS);
        assertThat(words(100_000, "tv", 400, HELD))
                .contains("the site's uplink")
                .doesNotContain("own line", "would not help");
        ViewerEvent.Builder move =
                ViewerEvent.newBuilder().setChannel(1).setKbps(400).setReason(Reason.OWN_LINK);
        assertThat(Explanations.event(move.setWallMs(LOWERED_MS).build(), null, "one", blame))
                .contains("uplink");
        assertThat(Explanations.event(move.setWallMs(NOW_MS).build(), null, "one", blame))
                .contains("its own link");

        shared(1, LOWERED_MS - 9_000, LOWERED_MS);
        assertThat(words(100_000, "tv", 400, HELD))
                .contains("its channel's feed")
                .doesNotContain("own line");
        shared(2, LOWERED_MS - 9_000, NOW_MS);
        assertThat(words(100_000, "tv", 400, HELD)).contains("own line");
        shared(0, LOWERED_MS - 90_000, LOWERED_MS - 60_000);
        assertThat(words(100_000, "tv", 400, HELD)).contains("own line");
    }

    @Test
    void sharedLossThatMovesNobodyIsNamedToo() {
        shared(0, NOW_MS - 60_000, NOW_MS - 1_000);
        assertThat(words(100_000, "phone", 4_500, FAST)).contains("suffers from loss on the site's uplink");
    }

    @Test
    void upstreamLossIsNotBlamedForWhatALineDoes() {
        lost(1, false, LOWERED_MS - 9_000, NOW_MS);
        assertThat(words(100_000, "tv", 400, HELD)).contains("own line has been failing", "suffers from loss in its");

        shared(1, LOWERED_MS - 9_000, NOW_MS);
        assertThat(words(100_000, "tv", 400, LinkState.of(400, 60_000, LinkState.LOSSY)))
                .contains("own line loses packets", "suffers from loss in its");
    }

    @Test
    void noLineIsBlamedWhereTheSiteCannotKnow() {
        SiteSummary real = SITE;
        Map<String, Blame> cases = Map.of(
                "steers no video",
                new Blame(real.toBuilder().setSimulated(true).build(), List.of(), true, 0, 0),
                "monitor is silent",
                new Blame(
                        real,
                        List.of(Concern.newBuilder().setName("monitor_silent").build()),
                        true,
                        0,
                        0),
                "more than they declare",
                new Blame(
                        real, List.of(Concern.newBuilder().setName("over_rate").build()), true, 0, 0),
                "does not measure what is lost upstream",
                new Blame(real, List.of(), false, 0, 0));
        cases.forEach((cause, each) -> {
            blame = each;
            for (int link : List.of(HELD, LinkState.of(400, 0), LinkState.of(400, 60_000, LinkState.LOSSY))) {
                assertThat(words(100_000, "tv", 400, link))
                        .contains(cause)
                        .doesNotContain("own line", "would not help");
            }
        });
    }

    @Test
    void aNewOwnerBlamesNoLineForWhatCameBeforeIt() {
        blame = new Blame(SITE, List.of(), true, 0, LOWERED_MS + 1);
        ViewerEvent.Builder move =
                ViewerEvent.newBuilder().setChannel(1).setKbps(400).setReason(Reason.OWN_LINK);

        assertThat(words(100_000, "tv", 400, HELD))
                .contains("has started or changed since")
                .doesNotContain("own line");
        assertThat(Explanations.event(move.setWallMs(LOWERED_MS).build(), null, "one", blame))
                .doesNotContain("own link");
        assertThat(words(100_000, "tv", 400, LinkState.of(400, 0))).contains("own line is too slow");
    }

    private void shared(int channel, long fromWallMs, long untilWallMs) {
        lost(channel, true, fromWallMs, untilWallMs);
    }

    private void lost(int channel, boolean heavy, long fromWallMs, long untilWallMs) {
        long aheadMs = -500_000;
        Concern.Builder concern = Concern.newBuilder();
        concern.addSpellsBuilder()
                .setChannel(channel)
                .setHeavy(heavy)
                .setFromMs(fromWallMs + aheadMs)
                .setUntilMs(untilWallMs + aheadMs);
        blame = new Blame(SITE, List.of(concern.build()), true, aheadMs, 0);
    }

    private String words(long budgetKbps, String device, int kbps, int link) {
        return words(Budgets.of(budgetKbps), device, kbps, link);
    }

    private String words(Budget budget, String device, int kbps, int link) {
        SiteRecord.Builder record = SiteRecord.newBuilder().setVersion(1).setBudget(budget);
        record.addChangesBuilder()
                .setViewer(1)
                .setChannel(1)
                .setKbps(kbps)
                .setPriority(Priority.STANDARD)
                .setDevice(device)
                .setReason(Reason.REQUESTED);
        Ledger ledger = new Ledger(0);
        ledger.apply(record.build());
        return new PlaceExplanation(lineup, ledger, 0, link, NOW_MS, blame, LOWERED_MS).words();
    }
}
