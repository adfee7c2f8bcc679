package tv.tiercast.forwarder;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TierCharge;
import tv.tiercast.runtime.Identity.Role;

/** A forwarder and a planner. Channel 1 declares 2,500 kbit/s for a tier that sends 4,800. Viewer 1 outranks viewer 2. */
class OverRateTest {
    private final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) ->
                    new MulticastPlane(device(), null, () -> Map.of(1L, "p1", 2L, "p2"), loop, clockUs));
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private final Lineup lineup = lineup();
    private final Ledger ledger = new Ledger(0);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");

    @Test
    void aStreamAboveItsDeclaredRateDoesNotKeepTheSiteOverItsBudget() {
        watch(5_000);
        follow(11);
        device.peakKbps = 0;
        follow(30);

        assertThat(device.peakKbps).isLessThanOrEqualTo(5_000);
        assertThat(ledger.parked()).isZero();
    }

    @Test
    void theLowerPriorityPaysAndTheTiersAboveCostNoLess() {
        watch(6_000);
        follow(11);

        assertThat(device.gets("p1")).containsExactly(4_800);
        assertThat(device.gets("p2")).containsExactly(800);
        assertThat(ledger.loadKbps()).isEqualTo(device.loadKbps());
        assertThat(charges()).containsExactly(TierFacts.charge(1, 2_500, 4_800), TierFacts.charge(1, 4_500, 4_801));
    }

    @Test
    void aChargeOutlastsItsGroupAndARestartForTenMinutes() {
        watch(5_000);
        follow(11);
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        agent.open(0);
        rig.witness();
        follow(590);
        assertThat(charges()).hasSize(2);
        follow(20);
        assertThat(charges()).isEmpty();
    }

    private List<TierCharge> charges() {
        return ledger.budget().getTiers().getChargesList();
    }

    private void watch(long budgetKbps) {
        agent.giveCatalog(lineup.config());
        agent.open(0);
        install(ForwarderRig.record(0, 1, budgetKbps, place(1), place(2)));
    }

    private Change place(int number) {
        return ForwarderRig.place(number, number, 2_500, Reason.REQUESTED).toBuilder()
                .setAddress(address(number, 2_500))
                .build();
    }

    private void follow(int seconds) {
        for (int second = 0; second < seconds; second++) {
            agent.link.send(ToForwarder.getDefaultInstance().toByteArray());
            rig.world.runFor(ofSeconds(1));
            Budget budget = TierFacts.applyTo(
                    ledger.budget(),
                    agent.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                            .getTiers(),
                    lineup,
                    0);
            if (!budget.equals(ledger.budget())) {
                install(new SitePlanner()
                        .plan(ledger, lineup, new Measurements(), Work.of(budget), rig.world.nowMs())
                        .build());
            }
        }
    }

    private void install(SiteRecord record) {
        ledger.apply(record);
        assertThat(agent.install(ForwarderRig.install(1, record)).getInstalled().getVersion())
                .isEqualTo(ledger.version());
    }

    private static Lineup lineup() {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        network.getChannelsBuilderList()
                .forEach(channel -> channel.getTiersBuilderList()
                        .forEach(
                                tier -> tier.clearInvented().setAddress(address(channel.getNumber(), tier.getKbps()))));
        return Lineup.of(network.build());
    }

    private static long address(int channel, int kbps) {
        return FakeSwitch.address(channel, channel == 1 && kbps == 2_500 ? 4_800 : kbps);
    }

    private FakeSwitch device() {
        return device;
    }
}
