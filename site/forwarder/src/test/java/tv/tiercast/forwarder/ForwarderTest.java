package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static tv.tiercast.forwarder.ForwarderRig.install;
import static tv.tiercast.forwarder.ForwarderRig.place;
import static tv.tiercast.forwarder.ForwarderRig.record;
import static tv.tiercast.protocol.ledger.Reason.BUDGET;
import static tv.tiercast.protocol.ledger.Reason.OWN_LINK;
import static tv.tiercast.protocol.ledger.Reason.RECOVERY;
import static tv.tiercast.protocol.ledger.Reason.REQUESTED;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected.Cause;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.runtime.Identity.Role;

class ForwarderTest {
    private final ForwarderRig rig = new ForwarderRig(1);
    private final ForwarderRig.Peer agent = rig.connect(Role.AGENT, "0-3");
    private final ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "all");

    @BeforeEach
    void viewerOneWatchesAt4500() {
        monitor.call(0, ForwarderCall.newBuilder().setWatch(Watch.newBuilder().setGroupCounters(true)));
        agent.install(install(5, record(0, 1, 10_000, place(1, 7, 4_500, REQUESTED))));
    }

    @Test
    void aWatcherGetsNoCountersBeforeTheTableThatARestartedForwarderHoldsBack() {
        rig.restart();
        rig.connect(Role.AGENT, "0-3").open(0);
        ForwarderRig.Peer watcher = rig.connect(Role.MONITOR, "all");
        watcher.call(0, ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance()));
        rig.world.runFor(ofSeconds(5));
        rig.witness();
        rig.world.runFor(ofSeconds(1));

        assertThat(watcher.events)
                .filteredOn(event -> event.hasDelivery() || event.hasCounters())
                .extracting(ForwarderEvent::hasDelivery)
                .startsWith(true, false);
    }

    @Test
    void aHandoffEndsAtTheForwardersOwnDeadline() {
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, BUDGET))));
        assertThat(handoffOfViewerOne()).containsExactly(4_500);
        agent.link.close();
        rig.world.runFor(ofMillis(1_200));
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void aPausedForwarderEndsOverdueHandoffsFirstAndCountsNothingPastTheirDeadline() {
        rig.world.runFor(ofMillis(1_200));
        Counters before = monitor.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters);
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, BUDGET))));
        long movedUs = monitor.last(ForwarderEvent::hasDelivery, ForwarderEvent::getDelivery)
                .getAtUs();
        rig.forwarder.pause();
        monitor.send(0, ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance()));
        rig.world.runFor(ofSeconds(5));
        monitor.events.clear();
        rig.forwarder.resume();
        rig.world.runFor(ofMillis(1_200));

        assertThat(monitor.events)
                .flatMap(event -> event.getDelivery().getHoldingsList())
                .isNotEmpty()
                .allMatch(holding -> holding.getHandoffKbpsCount() == 0);
        Counters after = monitor.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters);
        long kbitMicros = 4_500 * (movedUs + 1_000_000 - before.getAtUs()) + 2_500 * (after.getAtUs() - movedUs);
        assertThat(after.getSentBytes() - before.getSentBytes()).isBetween(kbitMicros / 8_000, kbitMicros / 8_000 + 1);
    }

    @Test
    void aWatcherThatAsksSeesEachRecordOfAnInstall() {
        agent.call(0, ForwarderCall.newBuilder().setWatch(Watch.newBuilder().setDecisions(true)));
        SiteRecord cut = record(0, 2, 500, place(1, 7, 400, BUDGET));
        SiteRecord keepsBudget = record(0, 3, 0, place(2, 7, 400, REQUESTED)).toBuilder()
                .clearBudget()
                .build();
        SiteRecord recovery = record(0, 4, 9_000, place(1, 7, 4_500, RECOVERY));
        agent.install(install(5, cut, keepsBudget, recovery));
        assertThat(agent.last(ForwarderEvent::hasDelivery, ForwarderEvent::getDelivery)
                        .getDecisionsList())
                .extracting(Decision::getRecord, Decision::getBudgetKbps)
                .containsExactly(tuple(cut, 500L), tuple(keepsBudget, 500L), tuple(recovery, 9_000L));
        assertThat(monitor.last(ForwarderEvent::hasDelivery, ForwarderEvent::getDelivery)
                        .getDecisionsList())
                .isEmpty();
    }

    @Test
    void thereIsNoHandoffWithoutRoom() {
        agent.install(install(5, record(0, 2, 6_999, place(1, 7, 2_500, BUDGET))));
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void thereIsNoHandoffOnAWeakLinkOrAcrossChannels() {
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, OWN_LINK))));
        assertThat(handoffOfViewerOne()).isEmpty();
        agent.install(install(5, record(0, 3, 10_000, place(1, 8, 800, REQUESTED))));
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void aHandoffNeedsRoomOnItsPortToo() {
        installOnPorts(2, 1, 7, 4_500, REQUESTED, 6_999);
        installOnPorts(3, 1, 7, 2_500, BUDGET, 6_999);
        assertThat(handoffOfViewerOne()).isEmpty();

        installOnPorts(4, 1, 7, 4_500, RECOVERY, 7_000);
        assertThat(handoffOfViewerOne()).containsExactly(2_500);
        installOnPorts(5, 2, 8, 400, REQUESTED, 7_000);
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void aHandoffNeedsRoomOnEveryLinkOfItsWay() {
        installBehindALink(2, 1, 7, 4_500, REQUESTED, 6_999);
        installBehindALink(3, 1, 7, 2_500, BUDGET, 6_999);
        assertThat(handoffOfViewerOne()).isEmpty();

        installBehindALink(4, 1, 7, 4_500, RECOVERY, 7_000);
        assertThat(handoffOfViewerOne()).containsExactly(2_500);
        installBehindALink(5, 2, 8, 400, REQUESTED, 7_000);
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    /** The viewer's own link is ample, and the one above it has this rate. */
    private void installBehindALink(long version, long viewer, int channel, int kbps, Reason reason, int linkKbps) {
        Change.Builder change = place(viewer, channel, kbps, reason).toBuilder();
        change.getTicketBuilder().setPort("olt/home" + viewer);
        LinkConfig east = LinkConfig.newBuilder()
                .setName("east")
                .setKbps(linkKbps)
                .setTvShare(1)
                .build();
        LinkConfig olt =
                east.toBuilder().setName("olt").setUnder("east").setKbps(10_000).build();
        SiteRecord record = record(0, version, 10_000, change.build());
        agent.install(install(
                5,
                record.toBuilder()
                        .setBudget(LinkBudgets.withLinks(record.getBudget(), List.of(east, olt)))
                        .build()));
    }

    @Test
    void aLineThatOnlyReportsMeasureHasHandoffsOnlyWhileItIsNotShared() {
        installOnOneLine(2, place(1, 7, 4_500, REQUESTED));
        installOnOneLine(3, place(2, 8, 400, REQUESTED));
        installOnOneLine(4, place(1, 7, 2_500, BUDGET));
        assertThat(handoffOfViewerOne()).isEmpty();

        installOnPorts(5, 2, 8, 400, REQUESTED, 7_000);
        installOnOneLine(6, place(1, 7, 4_500, RECOVERY));
        assertThat(handoffOfViewerOne()).containsExactly(2_500);
    }

    @Test
    void aRateOnItsPortGivesASharedLineNoHandoffs() {
        installOnOneLine(2, place(1, 7, 4_500, REQUESTED));
        installOnOneLine(3, place(2, 8, 400, REQUESTED));
        Change.Builder lowered = place(1, 7, 2_500, BUDGET).toBuilder();
        lowered.getTicketBuilder().setPort("dsl1");
        agent.install(install(5, record(0, 4, 10_000, lowered.build())).putPortKbps("dsl*", 20_000));

        assertThat(handoffOfViewerOne()).isEmpty();
    }

    private void installOnOneLine(long version, Change placed) {
        Change.Builder change = placed.toBuilder();
        change.getTicketBuilder().setPort("dsl1");
        agent.install(install(5, record(0, version, 10_000, change.build())));
    }

    private void installOnPorts(long version, long viewer, int channel, int kbps, Reason reason, int portKbps) {
        Change.Builder change = place(viewer, channel, kbps, reason).toBuilder();
        change.getTicketBuilder().setPort("pon1/home" + viewer);
        agent.install(install(5, record(0, version, 10_000, change.build())).putPortKbps("pon*", portKbps));
    }

    @Test
    void aHandoffGivesWayToAJoin() {
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, BUDGET))));
        agent.install(install(5, record(0, 3, 10_000, place(2, 8, 4_500, REQUESTED))));
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void oneFromAReservedGroupCannotGiveWayInItsPlace() {
        SiteRecord.Builder moves = record(0, 2, 15_000, place(2, 8, 4_500, REQUESTED)).toBuilder();
        moves.getBudgetBuilder()
                .getTiersBuilder()
                .addReservedBuilder()
                .setChannel(7)
                .setKbps(4_500);
        agent.install(install(5, moves.build()));
        moves.setVersion(3).clearChanges().addChanges(place(1, 7, 2_500, BUDGET));
        agent.install(install(5, moves.addChanges(place(2, 8, 2_500, BUDGET)).build()));
        moves.setVersion(4).clearChanges().addChanges(place(3, 9, 4_500, REQUESTED));
        agent.install(install(5, moves.build()));

        assertThat(monitor.last(ForwarderEvent::hasDelivery, ForwarderEvent::getDelivery)
                        .getHoldingsList())
                .anyMatch(holding -> holding.getViewer() == 2 && holding.getHandoffKbpsCount() == 0);
    }

    @Test
    void aHandoffGivesWayToAShrinkingLinkOfWhichTheAgentHears() {
        agent.open(0);
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, BUDGET))));
        monitor.call(
                0,
                ForwarderCall.newBuilder()
                        .setSetCapacity(LinkCapacity.newBuilder().setKbps(6_000)));
        assertThat(handoffOfViewerOne()).isEmpty();
        assertThat(agent.last(ForwarderEvent::hasCapacity, ForwarderEvent::getCapacity)
                        .getKbps())
                .isEqualTo(6_000);
    }

    @Test
    void aSecondMoveDuringAHandoffIsASwap() {
        agent.install(install(5, record(0, 2, 50_000, place(1, 7, 2_500, BUDGET))));
        agent.install(install(5, record(0, 3, 50_000, place(1, 7, 9_000, RECOVERY))));
        assertThat(handoffOfViewerOne()).isEmpty();
    }

    @Test
    void onlyTheNetEffectOfAnInstallIsDelivered() {
        monitor.events.clear();
        agent.install(install(
                5,
                record(0, 2, 20_000, place(1, 7, 9_000, RECOVERY)),
                record(0, 3, 20_000, place(1, 7, 4_500, BUDGET))));
        assertThat(holdingsOfViewerOne()).singleElement().satisfies(holding -> {
            assertThat(holding.getKbps()).isEqualTo(4_500);
            assertThat(holding.getNumber()).isEqualTo(3);
            assertThat(holding.getHandoffKbpsList()).isEmpty();
        });
    }

    @Test
    void aGroupIsCountedOnceAndCarriesItsHighestPriority() {
        agent.install(install(5, record(0, 2, 10_000, place(4, 7, 4_500, REQUESTED), place(3, 7, 4_500, REQUESTED))));
        rig.world.runFor(ofSeconds(1));
        Counters before = monitor.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters);
        rig.world.runFor(ofSeconds(3));
        Counters after = monitor.last(ForwarderEvent::hasCounters, ForwarderEvent::getCounters);

        long expectedBytes = (after.getAtUs() - before.getAtUs()) * 4_500 / 8_000;
        assertThat(after.getSentBytes() - before.getSentBytes()).isBetween(expectedBytes, expectedBytes + 1);
        assertThat(after.getGroupsList()).singleElement().satisfies(group -> {
            assertThat(group.getMembers()).isEqualTo(3);
            assertThat(group.getPrecedence()).isEqualTo(Priority.CRITICAL);
            assertThat(group.getSentBytes()).isEqualTo(after.getSentBytes());
        });
    }

    @Test
    void aGroupThatIsBeingLeftCarriesItsViewersPresentPriority() {
        Change promoted = place(1, 7, 2_500, REQUESTED).toBuilder()
                .setPriority(Priority.CRITICAL)
                .build();
        rig.world.runFor(ofMillis(500));
        agent.install(install(5, record(0, 2, 10_000, place(1, 7, 2_500, BUDGET)), record(0, 3, 10_000, promoted)));
        rig.world.runFor(ofSeconds(2));

        assertThat(monitor.events)
                .filteredOn(event -> event.getCounters().getGroupsCount() == 2)
                .flatExtracting(event -> event.getCounters().getGroupsList())
                .extracting(group -> group.getPrecedence())
                .containsOnly(Priority.CRITICAL);
    }

    @Test
    void aRejectedInstallHasNoEffect() {
        assertThat(causeOf(install(4, record(0, 2, 10_000)))).isEqualTo(Cause.OLD_EPOCH);
        assertThat(causeOf(install(6, record(0, 3, 10_000)))).isEqualTo(Cause.WRONG_VERSION);
        assertThat(causeOf(install(6).setSnapshot(SiteSnapshot.getDefaultInstance())))
                .isEqualTo(Cause.WRONG_VERSION);
        assertThat(causeOf(install(6, record(0, 2, 10_000), record(0, 3, 4_499))))
                .isEqualTo(Cause.OVER_BUDGET);
        assertThat(causeOf(install(6, record(1, 2, 10_000)))).isEqualTo(Cause.MALFORMED);
        assertThat(causeOf(install(6, record(0, 2, 10_000)).setDeadlineUs(1))).isEqualTo(Cause.EXPIRED);
        assertThat(agent.open(0).getEpoch()).isEqualTo(5);
        assertThat(agent.open(0).getSnapshot().getVersion()).isEqualTo(1);
    }

    @Test
    void aCertificateLimitsTheRoleAndTheSites() {
        assertThat(monitor.install(install(9)).getRejected().getCause()).isEqualTo(Cause.NOT_ALLOWED);
        agent.call(4, ForwarderCall.newBuilder().setInstall(install(9)));
        agent.call(0, ForwarderCall.newBuilder().setSetCapacity(LinkCapacity.getDefaultInstance()));
        assertThat(agent.events)
                .filteredOn(event -> event.getRejected().getCause() == Cause.NOT_ALLOWED)
                .hasSize(2);

        ForwarderRig.Peer controller = rig.connect(Role.CONTROLLER, "all");
        rig.world.runFor(ofMillis(20));
        assertThat(controller.closed).isTrue();
    }

    @Test
    void aMalformedFrameClosesOnlyItsLink() {
        monitor.link.send(new byte[] {-1, -1, -1});
        assertThat(agent.open(0).getSnapshot().getViewerList()).containsExactly(1L);
        assertThat(monitor.closed).isTrue();
    }

    @Test
    void noAgentCanUseUpTheEpochsOrTheVersions() {
        Owner last = Owner.newBuilder().setEpoch(1L << 53).build();
        SiteSnapshot table = agent.open(0).getSnapshot();
        assertThat(causeOf(install(last.getEpoch()))).isEqualTo(Cause.MALFORMED);
        assertThat(causeOf(install(
                        6, record(0, 2, 10_000).toBuilder().setOwner(last).build())))
                .isEqualTo(Cause.MALFORMED);
        assertThat(causeOf(install(6).setSnapshot(table.toBuilder().setOwner(last))))
                .isEqualTo(Cause.MALFORMED);
        assertThat(causeOf(install(6).setSnapshot(table.toBuilder().setVersion(Long.MAX_VALUE))))
                .isEqualTo(Cause.MALFORMED);

        agent.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setFollow(true)));
        agent.call(
                0, ForwarderCall.newBuilder().setAttend(Attendance.newBuilder().setEpoch(last.getEpoch())));
        assertThat(agent.last(ForwarderEvent::hasRoster, ForwarderEvent::getRoster)
                        .getEntriesList())
                .isEmpty();
        assertThat(agent.install(install(1_000_000)).hasInstalled()).isTrue();
    }

    private Cause causeOf(Install.Builder install) {
        return agent.install(install).getRejected().getCause();
    }

    private List<Integer> handoffOfViewerOne() {
        List<Holding> holdings = holdingsOfViewerOne();
        return holdings.get(holdings.size() - 1).getHandoffKbpsList();
    }

    private List<Holding> holdingsOfViewerOne() {
        return monitor.events.stream()
                .flatMap(event -> event.getDelivery().getHoldingsList().stream())
                .filter(holding -> holding.getViewer() == 1)
                .toList();
    }
}
