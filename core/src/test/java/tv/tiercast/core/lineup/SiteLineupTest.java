package tv.tiercast.core.lineup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Priority;

/** Ten channels are alike, and a site's tiers name five of them, the first included. */
class SiteLineupTest {
    private final Lineup catalog;
    private final Lineup site;

    SiteLineupTest() {
        NetworkConfig.Builder network = BuiltIn.network(10).toBuilder();
        network.getChannelsBuilderList().forEach(channel -> channel.setComplexity(1));
        catalog = Lineup.of(network.build());
        Budget.Builder budget = Budget.newBuilder();
        budget.getTiersBuilder()
                .addChargesBuilder()
                .setChannel(1)
                .setKbps(2_500)
                .setChargedKbps(3_100);
        budget.getTiersBuilder().addDeadBuilder().setChannel(2).setKbps(800);
        budget.getTiersBuilder().addDisabledBuilder().setChannel(3).setKbps(1_500);
        budget.getTiersBuilder().addFavouredBuilder().setChannel(4).setPriority(Priority.CRITICAL);
        budget.getTiersBuilder().addReservedBuilder().setChannel(5).setKbps(400);
        budget.getTiersBuilder().addDeadBuilder().setChannel(999).setKbps(800);
        site = catalog.under(budget.build());
    }

    @Test
    void onlyTheLaddersThatAreNamedAreItsOwn() {
        assertThat(site.ladder(1).costKbps(3)).isEqualTo(3_100);
        assertThat(site.ladder("ch002").unavailable()).isEqualTo(0b10);
        assertThat(site.ladder(3).unavailable()).isEqualTo(0b100);
        assertThat(site.rankOn(4, 3)).isZero();
        assertThat(site.ladders().get(4).reserved()).isOne();
        assertThat(site.ladder(6)).isSameAs(catalog.ladder(6));
        assertThat(catalog.ladder("ch002").unavailable()).isZero();
    }

    @Test
    void laddersThatDifferNeverShareAShape() {
        assertThat(catalog.ladder(6).shape()).isEqualTo(catalog.ladder(1).shape());
        assertThat(site.ladders().stream()
                        .collect(groupingBy(Ladder::shape, mapping(Ladder::contents, toSet())))
                        .values())
                .allSatisfy(contents -> assertThat(contents).hasSize(1));
    }
}
