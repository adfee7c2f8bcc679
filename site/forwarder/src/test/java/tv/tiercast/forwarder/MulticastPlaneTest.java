package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.FakeSwitch.Moment;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;

/** How the switch is kept to the table, and what agents are told of it. */
class MulticastPlaneTest extends MulticastPlaneRig {
    @Test
    void aRelayedViewersGroupsAreDrawnButSentToNoPort() {
        ports = Map.of(1L, BoxScreen.RELAYED);
        settle(500, place(1, 7, 2_500, REQUESTED));
        commit(10_000, place(1, 7, 4_500, RECOVERY));

        assertThat(device.loadKbps()).isEqualTo(7_000);
        assertThat(device.table).isEmpty();
        assertThat(device.hasArmedHandoffs()).isFalse();
        rig.world.runFor(ofSeconds(2));
        assertThat(device.loadKbps()).isEqualTo(4_500);
    }

    @Test
    void agentsAreToldWhatEachGroupLosesUpstream() {
        device.losesOneIn.putAll(Map.of(7, 50, 8, Integer.MAX_VALUE));
        agent.open(0);
        commit(10_000, place(1, 7, 2_500, REQUESTED), place(2, 8, 2_500, REQUESTED));
        rig.world.runFor(ofSeconds(3));

        assertThat(agent.last(ForwarderEvent::hasLoss, ForwarderEvent::getLoss).getGroupsList())
                .singleElement()
                .matches(group -> group.getChannel() == 7 && group.getKbps() == 2_500 && group.getLossPpm() == 20_000);
        assertThat(agent.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                        .getVitals()
                        .getMeasuresLoss())
                .isTrue();
    }

    @Test
    void aGroupThatOnlyTheDiskRecallsIsNotDelivered() {
        settle(300, place(1, 7, 2_500, REQUESTED));
        rig.restart();
        device.table.clear();
        List<Moment> moments = device.record("p1");
        agent = rig.connect(Role.AGENT, "0");
        commit(10_000, place(1, 7, 4_500, OWN_LINK));

        assertThat(device.gets("p1")).containsExactly(4_500);
        assertThat(moments).noneMatch(moment -> moment.kbps().contains(2_500));
    }

    @Test
    void screensOnOnePortShareAnEntryUntilTheLastLeaves() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(3, 7, 2_500, REQUESTED));
        commit(10_000, gone(1));
        assertThat(device.gets("p1")).containsExactly(2_500);
        commit(10_000, gone(3));
        assertThat(device.table).isEmpty();
        assertThat(device.loadKbps()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void picturesOutliveTheForwarderWhichThenMendsTheTable(long withoutAgentMs) {
        List<Moment> moments = settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        rig.forwarder.kill();
        Flow stray = new Flow((int) (FakeSwitch.address(9, 400) >>> 16), 0);
        device.table.removeIf(entry -> entry.port().equals("p2"));
        device.table.add(new Entry("p4", stray));
        device.join(List.of(stray));
        rig.forwarder.restart();
        rig.world.runFor(ofMillis(withoutAgentMs));
        rig.witness();
        rig.world.runFor(ofMillis(500));

        assertThat(moments).allMatch(moment -> moment.kbps().equals(Set.of(2_500)));
        assertThat(device.gets("p2")).containsExactly(800);
        assertThat(device.table).hasSize(2);
        assertThat(device.loadKbps()).isEqualTo(3_300);
    }

    @Test
    void aForwarderWithoutATableLeavesTheSwitchAlone() {
        device.table.add(new Entry("p1", new Flow(0xEF000001, 0)));
        agent.open(0);
        rig.world.runFor(ofSeconds(3));
        assertThat(device.table).hasSize(1);
    }

    @Test
    void lostReportsAreRepeatedAndNamedMeanwhile() {
        settle(0, place(1, 7, 2_500, REQUESTED));
        agent.open(0);
        device.losesReports = true;
        commit(10_000, place(1, 8, 800, REQUESTED));
        rig.world.runFor(ofSeconds(8));
        assertThat(concerns()).contains("left: 192.0.2.1@239.7.9.196");
        assertThat(concerns("channel_dead")).contains("239.8.3.32");

        device.losesReports = false;
        rig.world.runFor(ofSeconds(5));
        assertThat(device.loadKbps()).isEqualTo(800);
        assertThat(concerns() + concerns("channel_dead")).isEmpty();
    }

    @Test
    void aSecondSenderIsNamedAndLeftWithoutItsGroup() {
        Flow tier = new Flow((int) (FakeSwitch.address(7, 2_500) >>> 16), FakeSwitch.SOURCE);
        device.intruder = new Flow(tier.group(), FakeSwitch.SOURCE + 1);
        play(
                0,
                place(1, 7, 2_500, REQUESTED).toBuilder()
                        .setSource(tier.source())
                        .build());
        agent.open(0);
        rig.world.runFor(ofSeconds(2));

        assertThat(device.spared).containsOnly(Map.entry(device.intruder, Set.of(tier)));
        assertThat(concerns()).matches("other senders .*: 192.0.2.2@239.7.9.196");
    }

    @Test
    void agentsAreToldWhoHasAPortAndAViewerIsServedOnceItHasOne() {
        settle(0, place(9, 7, 2_500, REQUESTED));
        agent.open(0);
        rig.world.runFor(ofSeconds(2));
        assertThat(agent.last(ForwarderEvent::hasTable, ForwarderEvent::getTable)
                        .getPorts()
                        .getViewersList())
                .containsExactly(1L, 2L, 3L, 4L);

        ports = Map.of(9L, "p9");
        rig.world.runFor(ofSeconds(1));
        assertThat(device.gets("p9")).containsExactly(2_500);
        rig.world.runFor(ofSeconds(2));
        assertThat(agent.last(event -> event.getCounters().hasPorts(), ForwarderEvent::getCounters)
                        .getPorts()
                        .getViewersList())
                .containsExactly(9L);
    }

    @Test
    void aGroupThatStopsBesideOthersIsDeadUntilItReturns() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 7, 800, REQUESTED));
        agent.open(0);
        device.deadKbps = 2_500;
        rig.world.runFor(ofSeconds(8));
        assertThat(concerns("tier_dead")).contains("channel 7 at 2500 kbit/s").doesNotContain("800");
        assertThat(concerns("uplink_silent")).isEmpty();

        device.deadKbps = 0;
        rig.world.runFor(ofSeconds(3));
        assertThat(concerns("tier_dead")).isEmpty();
    }

    @Test
    void aCutUplinkKillsNoTierEvenIfItsGroupsReturnOneByOne() {
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        agent.open(0);
        device.mutedUntilMs = rig.world.nowMs() + 20_000;
        device.deadKbps = 800;
        for (int second = 1; second <= 26; second++) {
            rig.world.runFor(ofSeconds(1));
            device.deadKbps = second < 23 ? 800 : 0;
            assertThat(concerns("tier_dead") + concerns("channel_dead")).isEmpty();
            if (second == 19) {
                assertThat(concerns("uplink_silent")).contains("channel 7", "channel 8");
            }
        }
        assertThat(concerns("uplink_silent")).isEmpty();
    }

    @Test
    void aStillPictureThatSendsEveryFewSecondsIsAlive() {
        device.pacedChannels.add(8);
        device.burstMs = 4_000;
        settle(0, place(1, 7, 2_500, REQUESTED), place(2, 8, 800, REQUESTED));
        agent.open(0);
        for (int second = 0; second < 30; second++) {
            rig.world.runFor(ofSeconds(1));
            assertThat(concerns() + concerns("tier_dead") + concerns("channel_dead") + concerns("uplink_silent"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void randomMovesNeverOverfillTheUplinkAndEndOnTheTable(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int[] tiers = {800, 1_500, 2_500, 4_500};
        Map<Long, Change> table = new HashMap<>();
        device.leaveMs = random.nextInt(1, 60);
        for (int step = 0; step < 150; step++) {
            long viewer = List.of(1L, 2L, 4L).get(random.nextInt(3));
            Reason reason = List.of(OWN_LINK, RECOVERY, BUDGET).get(random.nextInt(3));
            Map<Long, Change> next = new HashMap<>(table);
            next.put(viewer, place(viewer, random.nextInt(8) == 0 ? 8 : 7, tiers[random.nextInt(4)], reason));
            if (loadKbps(next) <= 7_000) {
                table = next;
                commit(7_000, next.get(viewer));
                rig.world.runFor(ofMillis(random.nextInt(600)));
            }
        }
        rig.world.runFor(ofMillis(4_400));

        assertThat(device.peakKbps).isLessThanOrEqualTo(7_000);
        assertThat(device.loadKbps()).isEqualTo(loadKbps(table));
        assertThat(device.hasArmedHandoffs()).isFalse();
        table.forEach(
                (viewer, place) -> assertThat(device.gets(ports.get(viewer))).containsExactly(place.getKbps()));
    }

    private static long loadKbps(Map<Long, Change> table) {
        return table.values().stream()
                .map(place -> List.of(place.getChannel(), place.getKbps()))
                .distinct()
                .mapToLong(group -> group.get(1))
                .sum();
    }

    private String concerns() {
        return concerns("multicast");
    }

    private String concerns(String name) {
        return String.join(
                "",
                agent
                        .last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters)
                        .getVitals()
                        .getConcernsList()
                        .stream()
                        .filter(concern -> concern.getName().equals(name))
                        .map(Concern::getDetail)
                        .toList());
    }
}
