package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;

class FavourRuleTest {
    @Test
    void aViewerIsJudgedByItsChannelsPriority() {
        Story story = Story.chainOfTwo().joins(2, 3, 400);
        story.header.getNetworkBuilder().getChannelsBuilder(3).setPriority("critical");
        SiteTiers.Builder tiers = SiteTiers.newBuilder();
        tiers.addFavouredBuilder().setChannel(4).setPriority(Priority.CRITICAL);
        story.budget(5_300).delivers(holds(4, 2, 400, Reason.BUDGET)).refuses(14, 4);
        assertThat(story.findings()).isEmpty();

        assertThat(lists(story, tiers).refuses(24, 4).findings())
                .singleElement()
                .asString()
                .contains("at priority 1 it was refused channel 4");
    }

    @Test
    void theLedgerFavoursJustWhatTheOperatorHasRuledForNow() {
        assertThat(ruledUntil(1_900_000_000_000L, 400, 4_500).findings()).isEmpty();
        assertThat(ruledUntil(1_800_000_004_000L, 400, 4_500).findings())
                .singleElement()
                .asString()
                .contains("and the operator {}");
        assertThat(ruledUntil(0, 400).findings()).singleElement().asString().contains("lacks its reserve");
        assertThat(ruledUntil(0, 400, 1_500, 4_500).findings())
                .singleElement()
                .asString()
                .contains("unasked");
    }

    @Test
    void nobodyIsParkedBesideAReserve() {
        Story story = ruledUntil(0, 400, 4_500).joins(4, 2, 400).budget(5_000).delivers(holds(4, 2, 0, Reason.BUDGET));
        assertThat(story.findings()).anyMatch(finding -> finding.contains("parked beside a reserved tier"));
    }

    @Test
    void aJoinParksOthersOnlyIfThePolicySaysSo() {
        Story story = Story.ofChain()
                .at(1)
                .budget(400)
                .joins(4, 2, 400)
                .asks(1, 1)
                .delivers(holds(1, 1, 400, Reason.REQUESTED), holds(4, 2, 0, Reason.PRIORITY));
        assertThat(story.broken()).containsExactly("never_dropped");
        story.header.getNetworkBuilder().getPolicyBuilder().addJoinsMayPark("critical");
        assertThat(story.broken()).isEmpty();
    }

    /** The operator asks for the top tier of channel 3, and the site reserves these for good. */
    private static Story ruledUntil(long wallMs, int... reservedKbps) {
        Story story = Story.ofChain().at(1);
        story.plannedAtS = 1;
        story.header
                .getNetworkBuilder()
                .addChannelRulesBuilder()
                .setChannel(3)
                .setReserveKbps(4_500)
                .setUntilWallMs(wallMs);
        SiteTiers.Builder tiers = SiteTiers.newBuilder();
        tiers.addFavouredBuilder().setChannel(3).setReserveKbps(4_500);
        for (int kbps : reservedKbps) {
            tiers.addReservedBuilder().setChannel(3).setKbps(kbps);
        }
        return lists(story, tiers).waitsUntil(15);
    }

    private static Story lists(Story story, SiteTiers.Builder tiers) {
        SiteRecord.Builder record = SiteRecord.newBuilder();
        record.getBudgetBuilder().setTiers(tiers);
        return story.commits(record).install();
    }
}
