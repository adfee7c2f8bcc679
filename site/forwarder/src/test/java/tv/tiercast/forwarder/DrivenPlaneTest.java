package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.ForwarderRig.install;
import static tv.tiercast.forwarder.ForwarderRig.place;
import static tv.tiercast.forwarder.ForwarderRig.record;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver.Order;
import tv.tiercast.forwarder.plane.SwitchDriver.Result;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Identity.Role;

/** Record N moves a viewer to group N, so the switch shows how far it has been brought. */
class DrivenPlaneTest {
    private final Set<Entry> entries = new HashSet<>();
    private final Set<Flow> joined = new HashSet<>();
    private final List<Order> orders = new ArrayList<>();
    private final ForwarderRig rig = new ForwarderRig(
            1, (site, loop, clockUs) -> new DrivenPlane(this::drive, () -> Map.of(1L, "p1", 2L, "p2"), loop, clockUs));
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "agent", "0");
    private Set<String> ports = Set.of("p1", "p2");
    private long delayMs = 1;
    private String error;
    private int mostGroups = Integer.MAX_VALUE;
    private int version;

    @Test
    void nobodyHearsOfAChangeBeforeASlowDriverHasMadeIt() {
        move(1);
        ForwarderRig.Peer standby = rig.connect(Role.AGENT, "standby", "0");
        standby.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setFollow(true)));
        standby.call(0, ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance()));
        delayMs = 5_000;
        move(1);
        move(1);
        ForwarderRig.Peer late = rig.connect(Role.AGENT, "late", "0");
        late.call(0, ForwarderCall.newBuilder().setOpen(Open.getDefaultInstance()));
        rig.world.runFor(ofSeconds(4));

        assertThat(List.of(agent, standby, late))
                .extracting(DrivenPlaneTest::heardBy)
                .containsExactly(1L, 1L, 0L);
        assertThat(alarmsOf(standby)).singleElement().asString().contains("it is slow");
        delayMs = 1;
        rig.world.runFor(ofSeconds(3));
        assertThat(List.of(agent, standby, late))
                .extracting(DrivenPlaneTest::heardBy)
                .containsOnly(3L);
        assertThat(alarmsOf(standby)).isEmpty();
        assertThat(standby.events)
                .flatMap(event -> event.getDelivery().getHoldingsList())
                .allMatch(held -> held.getHandoffKbpsCount() == 0);
    }

    @Test
    void whateverTheDriverDoesNoConfirmationRunsAheadOfTheSwitch() {
        Random random = new Random(1);
        for (int step = 0; step < 500; step++) {
            error = random.nextInt(4) == 0 ? "no" : null;
            delayMs = random.nextInt(random.nextInt(10) == 0 ? 3_000 : 50);
            move(1);
            rig.world.runFor(ofMillis(random.nextInt(300)));

            assertThat(joined.stream().mapToLong(Flow::group).max().orElse(0)).isGreaterThanOrEqualTo(heardBy(agent));
        }
        error = null;
        delayMs = 1;
        rig.world.runFor(ofSeconds(5));

        assertThat(agent.events)
                .filteredOn(ForwarderEvent::hasInstalled)
                .map(event -> event.getInstalled().getVersion())
                .hasSize(500)
                .isSorted();
        assertThat(entries).containsExactly(new Entry("p1", new Flow(500, 0)));
        assertThat(joined).containsExactly(new Flow(500, 0));
    }

    @Test
    void aRefusedChangeIsNotTakenForDoneAfterARestart() {
        move(1);
        error = "no room";
        move(1);
        rig.restart();
        agent = rig.connect(Role.AGENT, "again", "0");
        agent.call(0, ForwarderCall.newBuilder().setOpen(Open.getDefaultInstance()));
        rig.witness();
        rig.world.runFor(ofSeconds(5));
        assertThat(agent.events)
                .filteredOn(event -> event.hasTable() || event.hasCounters())
                .allMatch(ForwarderEvent::hasSavedVersion);
        agent.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setHaveVersion(2)));
        assertThat(heardBy(agent)).isZero();
        assertThat(alarmsOf(agent)).singleElement().asString().contains("no room");

        error = null;
        rig.world.runFor(ofSeconds(2));
        assertThat(heardBy(agent)).isEqualTo(2);
        assertThat(joined).containsExactly(new Flow(2, 0));
    }

    @Test
    void anOldDisksTableNeverReachesTheSwitchIfTheAgentHasALaterOne() {
        move(1);
        rig.restart();
        orders.clear();
        agent = rig.connect(Role.AGENT, "again", "0");
        agent.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setHaveVersion(2)));
        assertThat(agent.events)
                .anyMatch(event -> event.getTable().getSnapshot().getVersion() == 1);

        move(1);
        assertThat(orders).flatMap(Order::join).containsExactly(new Flow(2, 0));
        assertThat(orders).flatMap(Order::leave).containsExactly(new Flow(1, 0));
    }

    @Test
    void aTableThatWasHeldHasTheReadingThatOvertookIt() {
        move(1);
        delayMs = 2_000;
        move(1);
        ForwarderRig.Peer late = rig.connect(Role.AGENT, "late", "0");
        late.call(0, ForwarderCall.newBuilder().setOpen(Open.getDefaultInstance()));
        rig.connect(Role.MONITOR, "monitor", "0")
                .call(
                        0,
                        ForwarderCall.newBuilder()
                                .setSetCapacity(LinkCapacity.newBuilder().setKbps(4_000)));
        rig.world.runFor(ofSeconds(5));

        assertThat(late.last(ForwarderEvent::hasTable, ForwarderEvent::getTable)
                        .getCapacity()
                        .getKbps())
                .isEqualTo(4_000);
    }

    @Test
    void aPortThatTheSwitchLacksHoldsUpNoOther() {
        ports = Set.of("p2");
        assertThat(agent.open(0).getSnapshot().getVersion()).isZero();
        move(1);
        move(2);
        rig.world.runFor(ofSeconds(2));

        assertThat(heardBy(agent)).isEqualTo(2);
        assertThat(entries).containsExactly(new Entry("p2", new Flow(2, 0)));
        assertThat(agent.last(event -> event.getCounters().hasPorts(), ForwarderEvent::getCounters)
                        .getPorts()
                        .getViewersList())
                .containsExactly(2L);
    }

    @Test
    void theSwitchIsLeftAloneWithoutATableAndMendedWithOne() {
        agent.open(0);
        rig.world.runFor(ofSeconds(10));
        assertThat(orders).isNotEmpty().noneMatch(Order::whole);

        move(1);
        entries.clear();
        rig.world.runFor(ofSeconds(32));
        assertThat(entries).hasSize(1);
    }

    @Test
    void aWholeOrderLeavesAllThatFailedOrdersMayHaveLeftJoined() {
        move(1);
        error = "restarting";
        move(1);
        move(1);
        rig.world.runFor(ofSeconds(3));
        error = null;
        orders.clear();
        rig.world.runFor(ofSeconds(40));

        assertThat(orders)
                .filteredOn(Order::whole)
                .map(Order::leave)
                .containsExactly(Set.of(new Flow(1, 0), new Flow(2, 0)), Set.of());
    }

    @Test
    void aNewForwarderLeavesTheGroupsThatTheLastHadYetToLeave() {
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        network.addChannelsBuilder()
                .setNumber(1)
                .addTiersBuilder()
                .setKbps(1_001)
                .setAddress(1 << 16);
        agent.giveCatalog(network.build());
        move(1);
        error = "restarting";
        move(1);
        rig.world.runFor(ofSeconds(2));

        rig.restart();
        error = null;
        orders.clear();
        rig.witness();
        rig.world.runFor(ofSeconds(40));

        assertThat(orders).flatMap(Order::leave).containsExactly(new Flow(1, 0));
    }

    @Test
    void itLeavesALargeCatalogsGroupsAFewAtATime() {
        NetworkConfig.Builder network = NetworkConfig.newBuilder();
        for (int channel = 1; channel <= 400; channel++) {
            network.addChannelsBuilder()
                    .setNumber(channel)
                    .addTiersBuilder()
                    .setKbps(400)
                    .setAddress((long) channel << 16);
        }
        agent.giveCatalog(network.build());
        move(1);
        rig.world.runFor(ofSeconds(30));

        assertThat(orders).allMatch(order -> order.leave().size() <= 16);
        assertThat(orders).flatMap(Order::leave).hasSize(399).doesNotContain(new Flow(1, 0));
    }

    @Test
    void aJoinThatTheSwitchRefusesHoldsUpNoOtherMove() {
        mostGroups = 1;
        agent.open(0);
        move(1);
        join(2);
        rig.world.runFor(ofSeconds(2));

        assertThat(rejections()).containsExactly(Rejected.Cause.SWITCH_REFUSED);
        assertThat(entries).containsExactly(new Entry("p1", new Flow(1, 0)));
        assertThat(alarmsOf(agent)).singleElement().asString().contains("table full");

        version = 1;
        move(1);
        assertThat(heardBy(agent)).isEqualTo(2);
        assertThat(entries).containsExactly(new Entry("p1", new Flow(2, 0)));
    }

    @Test
    void ofJoinsThatHaveGatheredOnlyTheOneTooManyIsBlamedAndARestartDoesNotBringItBack() {
        mostGroups = 3;
        move(1);
        delayMs = 200;
        LongStream.rangeClosed(2, 5).forEach(this::join);
        rig.world.runFor(ofSeconds(5));

        assertThat(heardBy(agent)).isEqualTo(3);
        assertThat(rejections()).containsExactly(Rejected.Cause.SWITCH_REFUSED, Rejected.Cause.WRONG_VERSION);
        delayMs = 1;
        rig.restart();
        assertThat(rig.connect(Role.AGENT, "again", "0").open(0).getSnapshot().getViewerList())
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void aPowerCutKeepsEveryJoinThatWasConfirmedAndNoneThatTheSwitchHadYetToTake() {
        move(1);
        for (int round = 0; round < 20; round++) {
            rig.forwarder.disk().setSyncTime(ofMillis(50));
            join(10 + round);
            rig.world.runUntil("it is confirmed", ofSeconds(5), () -> heardBy(agent) == version);
            int confirmed = version;
            if (round % 2 == 0) {
                error = "down";
                join(2);
                rig.world.runFor(ofMillis(100));
            }
            rig.forwarder.powerLoss();
            rig.forwarder.disk().setSyncTime(ofMillis(1));
            error = null;
            rig.restart();
            rig.world.runFor(ofSeconds(2));
            agent = rig.connect(Role.AGENT, "agent" + round, "0");

            assertThat(agent.open(0).getSnapshot().getVersion()).isEqualTo(confirmed);
            version = confirmed;
            agent.install(install(1)); // an owner's fence
        }
    }

    @Test
    void aReadingBehindSuchAJoinIsKept() {
        move(1);
        delayMs = 9_000;
        join(2);
        rig.connect(Role.MONITOR, "monitor", "0")
                .call(
                        0,
                        ForwarderCall.newBuilder()
                                .setSetCapacity(LinkCapacity.newBuilder().setKbps(4_000)));
        rig.world.runFor(ofSeconds(2));
        delayMs = 1;
        rig.restart();

        Table table = rig.connect(Role.AGENT, "again", "0").open(0);
        assertThat(table.getSnapshot().getViewerList()).containsExactly(1L);
        assertThat(table.getCapacity().getKbps()).isEqualTo(4_000);
    }

    @Test
    void joinsThatHaveGatheredTakeOneOrder() {
        move(1);
        orders.clear();
        delayMs = 200;
        LongStream.rangeClosed(2, 5).forEach(this::join);
        rig.world.runUntil("all are confirmed", ofSeconds(5), () -> heardBy(agent) == 5);

        assertThat(orders).map(order -> order.join().size()).containsExactly(1, 3);
    }

    @Test
    void whatWaitedThroughAnOutageDoesNotOverrunALinkThatShrankMeanwhile() {
        move(1);
        error = "down";
        move(1);
        rig.world.runFor(ofSeconds(2));
        send(1, Reason.REQUESTED, 15_000);
        Flow tooWide = new Flow(version, 0);
        rig.world.runFor(ofSeconds(2));
        rig.connect(Role.MONITOR, "monitor", "0")
                .call(
                        0,
                        ForwarderCall.newBuilder()
                                .setSetCapacity(LinkCapacity.newBuilder().setKbps(3_500)));
        move(1);
        rig.world.runFor(ofSeconds(2));
        error = null;
        orders.clear();
        rig.world.runFor(ofSeconds(3));

        assertThat(joined).hasSize(1).doesNotContain(tooWide);
        assertThat(orders).flatMap(Order::join).doesNotContain(tooWide);
    }

    @Test
    void withNoCutBehindItItIsTakenBackAndTheSwitchIsNotBlamed() {
        move(1);
        delayMs = 2_000;
        move(1);
        send(1, Reason.REQUESTED, 15_000);
        rig.connect(Role.MONITOR, "monitor", "0")
                .call(
                        0,
                        ForwarderCall.newBuilder()
                                .setSetCapacity(LinkCapacity.newBuilder().setKbps(3_500)));
        rig.world.runFor(ofSeconds(6));

        assertThat(rejections()).containsExactly(Rejected.Cause.LINK_SHRANK);
        assertThat(orders).flatMap(Order::join).doesNotContain(new Flow(3, 0));
    }

    @Test
    void aSearchForRoomAddsNothingThatHasCeasedToFitTheLink() {
        mostGroups = 1;
        move(1);
        delayMs = 500;
        send(2, Reason.CATALOG, 15_000);
        rig.world.runUntil(
                "the search begins",
                ofSeconds(10),
                () -> orders.size() > 2 && orders.get(orders.size() - 1).join().equals(Set.of(new Flow(1, 0))));
        rig.connect(Role.MONITOR, "monitor", "0")
                .call(
                        0,
                        ForwarderCall.newBuilder()
                                .setSetCapacity(LinkCapacity.newBuilder().setKbps(3_500)));
        mostGroups = 2;
        orders.clear();
        rig.world.runFor(ofSeconds(10));

        assertThat(orders).flatMap(Order::join).doesNotContain(new Flow(2, 0));
        assertThat(agent.last(ForwarderEvent::hasInstalled, ForwarderEvent::getLeftOut)
                        .getViewersList())
                .containsExactly(2L);
    }

    /** An order that fails is done in part. An empty one never fails. */
    private void drive(Order order, Consumer<Result> then) {
        orders.add(order);
        int groups = order.join().size()
                + (order.whole() ? 0 : joined.size() - order.leave().size());
        boolean empty =
                !order.whole() && order.join().isEmpty() && order.remove().isEmpty();
        Result result = new Result(empty ? null : groups > mostGroups ? "table full" : error, ports);
        rig.world.after(ofMillis(delayMs), () -> {
            if (order.whole()) {
                entries.clear();
            }
            entries.addAll(order.add());
            if (result.error() == null) {
                entries.removeAll(order.remove());
                joined.removeIf(flow -> order.whole() || order.leave().contains(flow));
                joined.addAll(order.join());
            }
            then.accept(result);
        });
    }

    private List<Rejected.Cause> rejections() {
        return agent.events.stream()
                .filter(ForwarderEvent::hasRejected)
                .map(event -> event.getRejected().getCause())
                .toList();
    }

    private void move(long viewer) {
        send(viewer, Reason.BUDGET);
    }

    private void join(long viewer) {
        send(viewer, Reason.REQUESTED);
    }

    private void send(long viewer, Reason reason) {
        send(viewer, reason, 1_001 + version);
    }

    private void send(long viewer, Reason reason, int kbps) {
        version++;
        Change change = place(viewer, 1, kbps, reason).toBuilder()
                .setAddress((long) version << 16)
                .build();
        agent.call(
                0,
                ForwarderCall.newBuilder()
                        .setInstall(
                                install(1, record(0, version, 100_000, change)).setChained(true)));
    }

    /** The newest version that the peer has been told is delivered. */
    private static long heardBy(ForwarderRig.Peer peer) {
        return peer.events.stream()
                .filter(event -> !event.hasSavedVersion())
                .mapToLong(event -> event.getInstalled().getVersion()
                        + event.getTable().getSnapshot().getVersion()
                        + event.getApplied().getVersion()
                        + event.getDelivery().getVersion())
                .max()
                .orElse(0);
    }

    private static List<String> alarmsOf(ForwarderRig.Peer peer) {
        return peer
                .last(event -> event.getCounters().hasVitals(), ForwarderEvent::getCounters)
                .getVitals()
                .getConcernsList()
                .stream()
                .filter(concern -> concern.getName().equals("multicast"))
                .map(Concern::getDetail)
                .toList();
    }
}
