package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastPlane;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.runtime.Identity.Role;

/** Channel 7 has its tiers of 800 and 4,500 kbit/s reserved, which leaves 2,500 of the budget. */
class ReservedTiersTest {
    private static final long BUDGET_KBPS = 7_800;

    private final ForwarderRig rig = new ForwarderRig(
            1,
            (site, loop, clockUs) ->
                    new MulticastPlane(device(), null, () -> Map.of(1L, "p1", 2L, "p2"), loop, clockUs));
    private final FakeSwitch device = new FakeSwitch(rig.world);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0");
    private long version;
    private long untilWallMs;

    @Test
    void reservedTiersStayJoinedAsViewersComeAndGoAndThroughARestart() {
        commit();
        assertThat(device.loadKbps()).isEqualTo(5_300);
        assertThat(device.table).isEmpty();

        commit(place(1, 7, 4_500), place(2, 8, 800));
        assertThat(device.gets("p1")).containsExactly(4_500);
        commit(place(1, 8, 2_500), place(2, 8, 2_500));
        assertThat(device.gets("p2")).containsExactly(2_500);
        assertThat(device.loadKbps()).isEqualTo(BUDGET_KBPS);

        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        runFiveSeconds();
        assertThat(device.loadKbps()).isEqualTo(BUDGET_KBPS);
        assertThat(device.peakArrivingKbps).isLessThanOrEqualTo(BUDGET_KBPS);
    }

    @Test
    void theyAreLeftWhenTheirTimeIsUpThoughNoRecordComes() {
        untilWallMs = rig.world.machine("clock").boot().wallMs() + 7_000;
        commit(place(1, 7, 800));
        assertThat(device.loadKbps()).isEqualTo(5_300);
        runFiveSeconds();
        assertThat(device.loadKbps()).isEqualTo(800);
        assertThat(device.gets("p1")).containsExactly(800);
    }

    @Test
    void theyStayJoinedWhileNoVideoComesAndTheForwarderIsHeldUp() {
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        for (int number : List.of(7, 8)) {
            ChannelConfig.Builder channel = network.addChannelsBuilder().setNumber(number);
            List.of(800, 2_500, 4_500)
                    .forEach(kbps ->
                            channel.addTiersBuilder().setKbps(kbps).setAddress(FakeSwitch.address(number, kbps)));
        }
        agent.giveCatalog(network.build());
        device.mutedUntilMs = Long.MAX_VALUE;
        for (Change change : List.of(place(2, 8, 2_500), place(1, 7, 800), place(1, 7, 4_500), place(1, 8, 2_500))) {
            commit(change);
            rig.forwarder.pause();
            rig.world.runFor(ofMillis(1_500));
            rig.forwarder.resume();
            runFiveSeconds();
        }

        assertThat(device.loadKbps()).isEqualTo(BUDGET_KBPS);
        assertThat(device.spared.keySet())
                .as("the groups that were left")
                .map(Flow::group)
                .doesNotContain((int) (FakeSwitch.address(7, 800) >>> 16), (int) (FakeSwitch.address(7, 4_500) >>> 16));
    }

    private void commit(Change... changes) {
        SiteRecord.Builder record = ForwarderRig.record(0, ++version, BUDGET_KBPS, changes).toBuilder();
        SiteTiers.Builder tiers = record.getBudgetBuilder().getTiersBuilder();
        tiers.addFavouredBuilder().setChannel(7).setReserveKbps(4_500).setReserveUntilWallMs(untilWallMs);
        List.of(800, 4_500)
                .forEach(kbps ->
                        tiers.addReservedBuilder().setChannel(7).setKbps(kbps).setAddress(FakeSwitch.address(7, kbps)));
        assertThat(agent.install(ForwarderRig.install(1, record.build())).hasInstalled())
                .isTrue();
        runFiveSeconds();
    }

    private static Change place(long viewer, int channel, int kbps) {
        return ForwarderRig.place(viewer, channel, kbps, Reason.RECOVERY).toBuilder()
                .setAddress(FakeSwitch.address(channel, kbps))
                .build();
    }

    private void runFiveSeconds() {
        for (int beat = 0; beat < 20; beat++) {
            agent.link.send(ToForwarder.getDefaultInstance().toByteArray());
            rig.world.runFor(ofMillis(250));
        }
    }

    private FakeSwitch device() {
        return device;
    }
}
