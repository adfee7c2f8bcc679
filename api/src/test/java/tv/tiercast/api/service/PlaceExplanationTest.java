package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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

class PlaceExplanationTest {
    private static final long NOW_MS = 1000;
    private static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);

    private final Lineup lineup = Lineup.builtIn();
    private final Ladder ladder = requireNonNull(lineup.ladder(1));

    @Test
    void aViewerAtItsGoalIsNotToldOfItsLinkThoughBetterTiersAreBeyondIt() {
        int kbps = ladder.kbps(ladder.size() - 2);
        assertThat(words(100_000, "phone", kbps, LinkState.of(kbps, 0)))
                .isEqualTo("It is at its goal. A higher tier would only cost more uplink.");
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
        return new PlaceExplanation(lineup, ledger, 0, link, NOW_MS).words();
    }
}
