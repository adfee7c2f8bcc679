package tv.tiercast.forwarder;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.Identity.Role;

/** A forwarder is about to start on a disk from before a cut from 4,500 to 800 kbit/s. Its only agent is cut off. */
class SurvivingGroupsTest extends MulticastPlaneRig {
    SurvivingGroupsTest() {
        ChannelConfig.Builder channel = ChannelConfig.newBuilder().setNumber(1);
        List.of(800, 4_500, 9_000)
                .forEach(kbps -> channel.addTiersBuilder().setKbps(kbps).setAddress(FakeSwitch.address(1, kbps)));
        agent.giveCatalog(NetworkConfig.newBuilder().addChannels(channel).build());
        play(0, place(1, 1, 4_500, REQUESTED));
        var oldDisk = rig.forwarder.disk().copy();
        commit(800, place(1, 1, 800, BUDGET));
        rig.world.runFor(ofSeconds(5));
        rig.forwarder.kill();
        rig.forwarder.disk().restore(oldDisk);
    }

    @Test
    void theSwitchKeepsTheCutUntilAnOwnerVouchesForTheTable() {
        assertStartsWith(800);

        rig.connect(Role.AGENT, "0").install(ForwarderRig.install(1).setWitnessed(true));
        rig.world.runFor(ofSeconds(5));
        assertThat(device.entries()).containsExactly(entry(4_500));
    }

    @Test
    void aSwitchThatHasOnlyLostItsEntriesGetsTheTable() {
        device.change(List.of(), List.of(entry(800)));

        assertStartsWith(4_500);
    }

    @Test
    void soDoesOneThatCarriesMore() {
        device.change(List.of(entry(9_000)), List.of(entry(800)));

        assertStartsWith(4_500);
    }

    @Test
    void withoutAnyAgentItRenewsTheJoinsOfWhatStillArrivesAndOfNothingElse() {
        device.change(List.of(entry(9_000)), List.of(entry(800))); // as for a box, and for a group that was just left
        device.leave(List.of(entry(9_000).flow()), Set.of());
        rig.restart();
        device.reported.clear();
        rig.world.runFor(ofSeconds(20));

        assertThat(device.reported).containsExactly(entry(800).flow());
    }

    @Test
    void soItDoesOnAnEmptyDisk() {
        rig.forwarder.disk().erase();
        rig.restart();
        rig.node.host(0);
        device.reported.clear();
        rig.world.runFor(ofSeconds(20));

        assertThat(device.reported).containsExactly(entry(800).flow());
    }

    private void assertStartsWith(int kbps) {
        restartCutOff();
        assertThat(device.entries()).containsExactly(entry(kbps));
    }

    private static Entry entry(int kbps) {
        return new Entry("p1", new Feed(1, kbps, FakeSwitch.address(1, kbps), 0).flow());
    }
}
