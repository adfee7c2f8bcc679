package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.testing.OpenBug;

/** A forwarder restarts on a good disk, behind a switch without fast leave. Viewers 1 and 4 have ports, and viewer 2 is a box. */
class FlowNotesTest extends MulticastPlaneRig {
    FlowNotesTest() {
        ports = Map.of(1L, "p1", 2L, BoxScreen.RELAYED, 4L, "p4");
        leaveTime = MEASURED;
        device.leaveMs = 2_000;
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        for (int number = 1; number <= 2; number++) {
            ChannelConfig.Builder channel = network.addChannelsBuilder().setNumber(number);
            for (int kbps : List.of(800, 4_500)) {
                channel.addTiersBuilder().setKbps(kbps).setAddress(FakeSwitch.address(number, kbps));
            }
        }
        agent.giveCatalog(network.build());
    }

    @Test
    void aCutWaitsUntilABoxsOldGroupHasDrained() {
        play(0, place(2, 1, 4_500, REQUESTED));
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        commit(800, place(2, 1, 800, BUDGET));
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isEqualTo(4_500);
        assertThat(device.loadKbps()).isEqualTo(800);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aJoinThatWaitedForADrainGoesOnWaiting(long viewer) {
        play(0, place(viewer, 1, 4_500, REQUESTED));
        commit(4_500, gone(viewer));
        commit(4_500, place(viewer, 2, 800, REQUESTED));
        rig.restart();
        rig.world.runFor(ofMillis(50));
        rig.witness();
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isEqualTo(4_500);
        assertThat(device.loadKbps()).isEqualTo(800);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void withoutNotesAGroupThatStandsStillCountsAgainstACutsNewTier(long viewer) {
        play(0, place(4, 1, 4_500, REQUESTED), place(viewer, 2, 4_500, REQUESTED));
        rig.forwarder.kill();
        device.notes.clear();
        rig.restart();
        agent = rig.connect(Role.AGENT, "0");
        rig.world.runFor(ofMillis(50));
        commit(
                5_300,
                place(4, 1, 800, BUDGET).toBuilder()
                        .setPriority(Priority.CRITICAL)
                        .build());
        rig.world.runFor(ofSeconds(4));

        assertThat(device.peakKbps).isEqualTo(9_000);
        assertThat(device.loadKbps()).isEqualTo(5_300);
    }

    @Test
    void aFloodIsNotJoinedWhileNoAgentComes() {
        play(0, place(1, 1, 800, REQUESTED));
        restartAndWait();
        device.setUpstream(flow(2, 4_500), 8_000);
        rig.world.runFor(ofSeconds(20));

        assertThat(device.loadKbps()).isEqualTo(800);
    }

    @Test
    void norIsAGroupThatACutHasLeft() {
        play(0, place(1, 1, 4_500, REQUESTED));
        commit(800, place(1, 1, 800, BUDGET));
        restartAndWait();

        assertThat(device.loadKbps()).isZero();
    }

    @Test
    void joinsThatTheUpstreamSwitchForgetsMeanwhileAreRepeated() {
        play(0, place(1, 1, 800, REQUESTED), place(2, 2, 4_500, REQUESTED));
        restartAndWait();
        device.losesReports = true;
        device.setUpstream(flow(1, 800), 0);
        device.setUpstream(flow(2, 4_500), 0);
        rig.world.runFor(ofSeconds(12));
        device.losesReports = false;
        rig.world.runFor(ofSeconds(2));

        assertThat(device.loadKbps()).isEqualTo(5_300);
    }

    @Test
    void anOldCopyOfTheNotesNeitherAddsAGroupNorDropsAPortsOwn() {
        play(0, place(1, 1, 800, REQUESTED));
        device.notes.clear();
        device.notes.put(Note.JOINED, flow(2, 4_500));
        device.reported.clear();
        restartAndWait();

        assertThat(device.reported).containsExactly(flow(1, 800));
    }

    @Test
    void aLoanEndsAndItsLenderIsJoinedAgain() {
        play(0, place(1, 1, 4_500, REQUESTED), place(2, 2, 800, REQUESTED));
        commit(5_300);
        device.deadChannel = 1;
        rig.world.runUntil("the borrower", ofSeconds(20), () -> device.reported.contains(flow(1, 800)));
        restartAndWait();

        assertThat(device.gets("p1")).containsExactly(4_500);
        assertThat(device.peakKbps).isEqualTo(5_300);
    }

    @Test
    void soShouldALenderThatOnlyABoxWatches() {
        play(0, place(2, 1, 4_500, REQUESTED), place(1, 2, 800, REQUESTED));
        commit(5_300);
        device.deadChannel = 1;
        rig.world.runUntil("the borrower", ofSeconds(20), () -> device.reported.contains(flow(1, 800)));
        device.reported.clear();
        restartAndWait();

        assertThat(device.reported).contains(flow(2, 800));
        OpenBug.breaks(
                "A relayed group has no entry that shows it to be awaited.",
                () -> assertThat(device.reported).contains(flow(1, 4_500)));
    }

    @Test
    void aGroupThatACutHasLeftShouldStayLeftWithoutNotes() {
        play(0, place(1, 1, 4_500, REQUESTED));
        commit(800, place(1, 1, 800, BUDGET));
        rig.forwarder.kill();
        device.notes.clear();
        restartAndWait();

        OpenBug.breaks(
                "Without the notes, a draining group's entry looks like any other.",
                () -> assertThat(device.loadKbps()).isLessThanOrEqualTo(800));
    }

    @Test
    void notesThatAreFlushedWhileNoAgentComesAreWrittenAgain() {
        play(0, place(1, 1, 4_500, REQUESTED), place(2, 2, 4_500, REQUESTED));
        commit(5_300, place(1, 1, 800, BUDGET));
        restartAndWait();
        var before = ImmutableSetMultimap.copyOf(device.notes);
        device.notes.clear();
        device.reported.clear();
        rig.world.runFor(ofSeconds(2));

        assertThat(device.reported).containsExactly(flow(2, 4_500));
        assertThat(before).isEqualTo(device.notes);
    }

    /** A forwarder of 0.6.0 leaves none, and a reload of the firewall takes them while none runs. */
    @Test
    void aBoxsGroupIsRenewedWithoutNotes() {
        play(0, place(1, 1, 800, REQUESTED), place(2, 2, 4_500, REQUESTED));
        rig.forwarder.kill();
        device.notes.clear();
        device.reported.clear();
        restartAndWait();

        assertThat(device.reported).contains(flow(1, 800));
        OpenBug.breaks(
                "Without the notes, nothing renews a relayed group until an agent comes.",
                () -> assertThat(device.reported).contains(flow(2, 4_500)));
    }

    /** At first the raise waits for its moment, and later for the old group to drain. */
    @ParameterizedTest
    @CsvSource({"0, false", "1500, false", "0, true", "1500, true"})
    void aCutOffSiteFinishesARaiseThatWasUnderWay(long afterMs, boolean hasBox) {
        play(0, place(1, 1, 800, REQUESTED), place(2, 2, hasBox ? 4_500 : 0, REQUESTED));
        commit(hasBox ? 9_000 : 4_500, place(1, 1, 4_500, RECOVERY));
        rig.world.runFor(ofMillis(afterMs));
        assertThat(device.gets("p1")).containsExactly(800);
        restartCutOff();

        assertThat(device.gets("p1")).containsExactly(4_500);
    }

    @Test
    void andACutAtASiteWithBoxes() {
        play(0, place(1, 1, 4_500, REQUESTED), place(2, 2, 4_500, REQUESTED));
        commit(5_300, place(1, 1, 800, BUDGET));
        restartCutOff();

        assertThat(device.gets("p1")).containsExactly(800);
    }

    @Test
    void aSettledSiteHasOnlyItsJoinsNoted() {
        play(0, place(1, 1, 4_500, REQUESTED));
        commit(800, place(1, 1, 800, BUDGET));
        rig.world.runFor(ofSeconds(5));

        assertThat(device.notes.entries()).containsExactly(Map.entry(Note.JOINED, flow(1, 800)));
    }

    private void restartAndWait() {
        rig.restart();
        rig.node.host(0);
        rig.world.runFor(ofSeconds(12));
    }

    private static Flow flow(int channel, int kbps) {
        return new Feed(channel, kbps, FakeSwitch.address(channel, kbps), 0).flow();
    }
}
