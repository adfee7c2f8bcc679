package tv.tiercast.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

class WayBackTest {
    private static final int ALERT = 9;
    private static final Lineup CATALOG = Lineup.of(BuiltIn.network(ALERT));

    @Test
    void aTableWithoutOwnChannelsWaitsForTheLogAndTakesThoseOfTheRequestsThatItShows() {
        Ledger ledger = new Ledger(0);
        Budget budget = Budgets.of(10_000);
        ledger.apply(plan(ledger, Work.of(budget)));
        ledger.apply(plan(ledger, request(1, 4)));
        Chain log = new Chain(ledger);
        Emergency emergency =
                Emergency.newBuilder().setChannel(ALERT).setUntilWallMs(100).build();
        log.add(Steps.of(plan(log.end(), Work.of(Emergencies.with(budget, emergency)))), null);
        Ledger ofOldForwarder = Ledger.fromSnapshot(
                log.end().snapshot().toBuilder().clearOwnChannel().build());

        // Neither the channel change nor the way back was delivered.
        log.add(Steps.of(plan(log.end(), request(2, 5))), null);
        log.add(Steps.of(plan(log.end(), Work.of(budget))), null);
        assertThat(log.end().channel(0)).isEqualTo(5);

        assertThat(WayBack.isDue(ofOldForwarder, 100)).isFalse();
        Ledger mended = WayBack.withOwnChannels(ofOldForwarder, log);
        assertThat(mended.ownChannel(0)).isEqualTo(4);
        assertThat(WayBack.isDue(mended, 99)).isFalse();
        assertThat(WayBack.isDue(mended, 100)).isTrue();
    }

    private static Work request(long seq, int channel) {
        return Work.of(List.of(SiteRequest.newBuilder()
                .setSeq(seq)
                .setRequestKey(seq)
                .setViewer(1)
                .setChannel(channel)
                .setDevice("tv")
                .setPriority(Priority.BASIC)
                .build()));
    }

    private static SiteRecord plan(Ledger ledger, Work work) {
        return new SitePlanner()
                .plan(ledger, CATALOG, new Measurements(), work, 0)
                .setParent(ledger.version())
                .build();
    }
}
