package tv.tiercast.core.fit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Survey;

class ShortageTest {
    private static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);
    private static final int SLOW = LinkState.of(400, 0);

    @Test
    void viewersWhoJoinedDuringACutAreLoweredButNotOneWhoseLineIsSlow() {
        Ledger ledger = ledger(500, Reason.REQUESTED, 400, 400, 400, 0);
        assertThat(Shortage.isPossible(Lineup.builtIn(), ledger)).isTrue();
        assertThat(shortage(ledger, FAST, FAST, SLOW, FAST)).isEqualTo(new Shortage(2, true, 0));
    }

    @Test
    void theyStayLoweredUntilTheyAreRaisedOnceThereIsRoom() {
        assertThat(shortage(ledger(100_000, Reason.BUDGET, 400, 400), FAST, FAST))
                .isEqualTo(new Shortage(2, false, 0));
    }

    @Test
    void nobodyIsLoweredWhomTheBudgetDoesNotHold() {
        assertThat(shortage(ledger(100_000, Reason.OWN_LINK, 400), FAST)).isEqualTo(Shortage.NONE);
        assertThat(shortage(ledger(500, Reason.BUDGET, 400), SLOW)).isEqualTo(Shortage.NONE);
        assertThat(shortage(ledger(500, Reason.REQUESTED, 400), LinkState.NONE)).isEqualTo(Shortage.NONE);
    }

    @Test
    void viewersOfAChannelThatIsGoneAreNotParkedForBudget() {
        Ledger ledger = ledger(100_000, Reason.CATALOG, 0, 0);
        assertThat(Shortage.isPossible(Lineup.builtIn(), ledger)).isTrue();
        assertThat(Shortage.of(Lineup.of(BuiltIn.network(0)), ledger, new Measurements()))
                .isEqualTo(new Shortage(0, false, 2));
    }

    private static Shortage shortage(Ledger ledger, int... links) {
        Survey.Builder listing = Survey.newBuilder().setFull(true);
        for (int i = 0; i < links.length; i++) {
            listing.addViewer(i + 1).addLink(links[i]);
        }
        Measurements measurements = new Measurements();
        measurements.accept(1, listing.build());
        return Shortage.of(Lineup.builtIn(), ledger, measurements);
    }

    private static Ledger ledger(long budgetKbps, Reason reason, int... kbps) {
        SiteRecord.Builder record = SiteRecord.newBuilder().setVersion(1).setBudget(Budgets.of(budgetKbps));
        for (int i = 0; i < kbps.length; i++) {
            record.addChangesBuilder()
                    .setViewer(i + 1)
                    .setChannel(1)
                    .setKbps(kbps[i])
                    .setPriority(Priority.STANDARD)
                    .setDevice("tv")
                    .setReason(reason);
        }
        Ledger ledger = new Ledger(0);
        ledger.apply(record.build());
        return ledger;
    }
}
