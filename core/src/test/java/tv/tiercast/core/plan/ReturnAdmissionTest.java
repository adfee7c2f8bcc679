package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Priority.BASIC;
import static tv.tiercast.protocol.ledger.Priority.CRITICAL;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.Emergency;
import tv.tiercast.protocol.config.NetworkConfig;

/** Two basic viewers' lowest tiers fill the site, and then an emergency broadcast begins. */
class ReturnAdmissionTest {
    @Test
    void roomThatComesFreeIsKeptForARefusedPriorityForTenSeconds() {
        TestSite site = inABroadcast();
        assertThat(site.join(3, 3, CRITICAL, 9_000).getRefusalsList()).hasSize(1);
        site.leave(1);
        site.run(9_000);
        assertThat(site.join(4, 4, BASIC, 9_000).getRefusalsList()).hasSize(1);

        site.run(1_500);
        assertThat(site.join(4, 4, BASIC, 9_000).getRefusalsList()).isEmpty();
    }

    @Test
    void aJoinThatMayParkOthersIsAdmitted() {
        TestSite site = inABroadcast("critical");
        assertThat(site.join(3, 3, CRITICAL, 9_000).getRefusalsList()).isEmpty();
        assertThat(site.ledger.parked()).isZero();

        site.commit(Work.of(Emergencies.ended(site.ledger.budget())));
        assertThat(site.kbps(3)).isPositive();
        assertThat(site.ledger.parked()).isOne();
    }

    @Test
    void nobodyIsRaisedByCeilingsThatAreTiersOfTheBroadcast() {
        TestSite site = inABroadcast();
        site.limit(20_000);
        site.run(60_000);
        surveyAsItStands(site);

        site.commit(Work.of(Emergencies.ended(site.ledger.budget())));
        site.commit(Work.NONE);
        assertThat(site.kbps(1)).isEqualTo(400);

        surveyAsItStands(site);
        site.commit(Work.NONE);
        assertThat(site.kbps(1)).isGreaterThan(400);
    }

    private static void surveyAsItStands(TestSite site) {
        site.measurements.accept(
                site.ledger.owner().getClockId(),
                site.nextSurvey().toBuilder()
                        .setSurveyedVersion(site.ledger.version())
                        .build());
    }

    private static TestSite inABroadcast(String... joinsMayPark) {
        NetworkConfig.Builder network = BuiltIn.network(9).toBuilder();
        network.getPolicyBuilder().addAllJoinsMayPark(List.of(joinsMayPark));
        TestSite site = new TestSite(Lineup.of(network.build()), 800);
        site.join(1, 1, BASIC, 9_000);
        site.join(2, 2, BASIC, 9_000);
        Emergency alert = Emergency.newBuilder()
                .setChannel(9)
                .setUntilWallMs(Long.MAX_VALUE)
                .build();
        site.commit(Work.of(Emergencies.with(site.ledger.budget(), alert)));
        return site;
    }
}
