package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.ForwarderRig.install;
import static tv.tiercast.forwarder.ForwarderRig.place;
import static tv.tiercast.forwarder.ForwarderRig.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected.Cause;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.CohortRules;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.runtime.Identity.Role;

/** At version 1, viewers 1 and 2 watch channels 1 and 2 at 4,500 kbit/s. */
class ForwarderFallbackTest {
    private static final SiteRecord FIRST = record(0, 2, 6_000, move(1, 1, 1_500));
    private static final SiteRecord SECOND = record(0, 3, 2_000, move(2, 2, 400));

    /** What FIRST does, for viewer 1's cohort. */
    private static final SiteRecord FIRST_BY_RULES = byRules(rules());

    private final ForwarderRig rig = new ForwarderRig(1);
    private ForwarderRig.Peer agent = rig.connect(Role.AGENT, "all");

    ForwarderFallbackTest() {
        agent.install(install(
                1, record(0, 1, 10_000, place(1, 1, 4_500, Reason.REQUESTED), place(2, 2, 4_500, Reason.REQUESTED))));
    }

    private boolean restarted;

    @Test
    void aFallbackIsDeliveredOverATableThatStandsStillAndOutlastsCrashesAndCompaction() {
        assertThat(agent.install(fallback(FIRST)).getInstalled().getFallbackNumber())
                .isEqualTo(2);
        assertThat(agent.install(fallback(FIRST, SECOND)).getInstalled().getFallbackNumber())
                .isEqualTo(3);

        for (int notes = 0; notes < 2; notes++) {
            agent.install(install(1).setNote(ByteString.copyFrom(new byte[8_000 * notes])));
            rig.world.runFor(ofSeconds(2));
            rig.forwarder.powerLoss();
            restart();
            agent = rig.connect(Role.AGENT, "all");

            Table table = agent.open(0);
            assertThat(table.getSnapshot().getKbpsList()).containsExactly(4_500, 4_500);
            assertThat(table.getFallback().getRecordsList()).containsExactly(FIRST, SECOND);
            assertDelivers(1, 3, 1_500, 400);
        }
    }

    @Test
    void aStandbyHasItsCopyAsSoonAsTheOwnerMayTellTheViewers() {
        ForwarderRig.Peer standby = rig.connect(Role.AGENT, "all");
        standby.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setFollow(true)));
        agent.events.clear();

        agent.send(0, ForwarderCall.newBuilder().setInstall(fallback(FIRST)));
        rig.world.runUntil(
                "it is saved", ofSeconds(1), () -> agent.events.stream().anyMatch(ForwarderEvent::hasInstalled));
        rig.world.runFor(ofMillis(1));
        rig.forwarder.powerLoss();
        rig.world.runFor(ofSeconds(1));

        assertThat(standby.events)
                .flatExtracting(event -> event.getApplied().getFallback().getRecordsList())
                .containsExactly(FIRST);
    }

    @Test
    void itMayOnlyLowerOrPark() {
        for (Change change : List.of(
                move(1, 1, 9_000),
                move(1, 3, 400),
                move(3, 1, 400),
                place(1, 1, 400, Reason.BUDGET),
                move(1, 1, 400).toBuilder().setGone(true).build())) {
            assertRefused(fallback(record(0, 2, 8_999, change)), Cause.MALFORMED);
        }
        assertRefused(fallback(record(0, 2, 5_000, move(1, 1, 1_500))), Cause.OVER_BUDGET);
        assertRefused(fallback(FIRST).setDeadlineUs(1), Cause.EXPIRED);
        assertDelivers(1, 0, 4_500, 4_500);
    }

    @Test
    void oneThatWasPlannedOnAnotherTableIsRefused() {
        agent.install(fallback(FIRST));

        assertRefused(fallback(record(0, 2, 5_000, move(2, 2, 400))), Cause.WRONG_VERSION);
    }

    @Test
    void recordsAreTakenAgainOnlyInAnInstallThatEndsIt() {
        agent.install(fallback(FIRST));
        SiteRecord inFlight = record(0, 2, 10_000, move(1, 1, 2_500));

        assertRefused(install(1, inFlight), Cause.FALLEN_BACK);
        assertRefused(install(1, inFlight, record(0, 3, 10_000)), Cause.FALLEN_BACK);
        assertDelivers(1, 2, 1_500, 4_500);

        agent.install(install(1, inFlight, record(0, 3, 6_000, move(1, 1, 800))));
        assertDelivers(3, 0, 800, 4_500);
        agent.install(install(1, record(0, 4, 6_000, move(2, 2, 2_500))));
        assertDelivers(4, 0, 800, 2_500);
    }

    @Test
    void oneThatCannotBeSavedIsRefusedAndTheTableMovesOn() {
        fillTheDisk();

        assertRefused(fallback(FIRST), Cause.UNSAVED);
        assertDelivers(1, 0, 4_500, 4_500);
        agent.install(install(1, record(0, 2, 6_000, move(2, 2, 800))));
        assertDelivers(2, 0, 4_500, 800);
    }

    @Test
    void soIsAnOwnersEarlyCutWithTheRecordBehindIt() {
        fillTheDisk();
        SiteRecord early = FIRST_BY_RULES.toBuilder().setEarly(true).build();

        agent.send(0, ForwarderCall.newBuilder().setInstall(install(1, early)));
        agent.install(install(1, SECOND));

        assertDelivers(1, 0, 4_500, 4_500);
        agent.install(install(1, record(0, 2, 6_000, move(2, 2, 800))));
        assertDelivers(2, 0, 4_500, 800);
    }

    @Test
    void oneThatWasRefusedWhileItsSyncHungIsNotFoundAfterARestart() {
        rig.forwarder.disk().setSyncTime(ofSeconds(20));
        agent.send(0, ForwarderCall.newBuilder().setInstall(fallback(FIRST)));
        rig.world.runFor(ofSeconds(2));
        rig.forwarder.disk().setSyncTime(ofMillis(1));
        rig.forwarder.disk().fill(1 << 20); // too little to save the tables anew
        rig.world.runFor(ofSeconds(31));
        assertThat(agent.last(ForwarderEvent::hasRejected, ForwarderEvent::getRejected)
                        .getCause())
                .isEqualTo(Cause.UNSAVED);

        restart();

        assertDelivers(1, 0, 4_500, 4_500);
        agent = rig.connect(Role.AGENT, "all");
        agent.install(install(1, record(0, 2, 6_000, move(2, 2, 800))));
        restart();
        assertDelivers(2, 0, 4_500, 800);
    }

    private void fillTheDisk() {
        rig.forwarder.disk().fill(0);
        for (int i = 0; i < 5; i++) {
            agent.install(install(1).setNote(ByteString.copyFrom(new byte[60_000])));
        }
    }

    @Test
    void anEmptyDiskIsGivenTheTableAndItsFallbackTogether() {
        Table table = agent.open(0);
        rig.forwarder.kill();
        rig.forwarder.disk().erase();
        restart();
        agent = rig.connect(Role.AGENT, "all");

        agent.install(fallback(FIRST).setRestores(true).setSnapshot(table.getSnapshot()));

        assertDelivers(1, 2, 1_500, 4_500);
    }

    private void restart() {
        rig.forwarder.restart();
        restarted = true;
    }

    private void assertRefused(Install.Builder install, Cause cause) {
        assertThat(agent.install(install).getRejected().getCause()).isEqualTo(cause);
    }

    private void assertDelivers(long version, long fallbackNumber, Integer... kbps) {
        ForwarderRig.Peer monitor = rig.connect(Role.MONITOR, "all");
        monitor.call(0, ForwarderCall.newBuilder().setWatch(Watch.getDefaultInstance()));
        if (restarted) {
            restarted = false;
            rig.witness();
        }
        Delivery delivery = monitor.last(ForwarderEvent::hasDelivery, ForwarderEvent::getDelivery);

        assertThat(delivery.getVersion()).isEqualTo(version);
        assertThat(delivery.getFallbackNumber()).isEqualTo(fallbackNumber);
        assertThat(delivery.getHoldingsList()).extracting(Holding::getKbps).containsExactly(kbps);
    }

    @Test
    void aRepeatedRestoreDoesNotUndoIt() {
        Table table = agent.open(0);
        agent.install(fallback(FIRST, SECOND));

        assertRefused(install(1).setRestores(true).setSnapshot(table.getSnapshot()), Cause.FALLEN_BACK);
        assertRefused(fallback(FIRST).setRestores(true).setSnapshot(table.getSnapshot()), Cause.WRONG_VERSION);
        assertDelivers(1, 3, 1_500, 400);
    }

    @Test
    void rulesMoveTheirCohortsOnlyAndOutlastACrash() {
        agent.install(install(
                1, record(0, 2, 10_000, place(5, 1, 4_500, Reason.REQUESTED), place(6, 1, 4_500, Reason.REQUESTED))));
        Install.Builder install =
                fallback(FIRST_BY_RULES.toBuilder().setVersion(3).build());
        install.getFallbackBuilder().setTableVersion(2);
        assertRefused(install, Cause.OVER_BUDGET); // viewer 6 has another priority, and keeps the group open

        install.getFallbackBuilder()
                .getRecordsBuilder(0)
                .setCohorts(rules().setRuleCount(0, 2)
                        .addCohort(6)
                        .addOutcome(4)
                        .addToKbps(0)
                        .addToAddress(0)
                        .addToSource(0));
        agent.install(install);
        assertDelivers(2, 3, 1_500, 4_500, 1_500, 0);
        rig.forwarder.powerLoss();
        restart();
        assertDelivers(2, 3, 1_500, 4_500, 1_500, 0);
    }

    @Test
    void anInstallThatIsRightBehindTheAnswerFollowsItThroughACrash() {
        agent.install(fallback(FIRST_BY_RULES));
        agent.send(
                0,
                ForwarderCall.newBuilder()
                        .setInstall(install(1, record(0, 2, 10_000), record(0, 3, 6_000, move(1, 1, 1_500)))));
        agent.install(install(1, record(0, 4, 6_000, move(2, 2, 2_500))));
        assertDelivers(4, 0, 1_500, 2_500);
        rig.forwarder.powerLoss();
        restart();
        assertDelivers(4, 0, 1_500, 2_500);
    }

    @Test
    void rulesThatRaiseOrPointNowhereAreRefused() {
        for (CohortRules.Builder rules : List.of(
                rules().setToKbps(0, 4_500),
                rules().setToKbps(0, -1),
                rules().setKbps(0, 4_400),
                rules().setChannel(0, 0),
                rules().setRuleCount(0, 2),
                rules().setRuleCount(0, -1),
                rules().setCohort(0, 1),
                rules().setCohort(0, 8),
                rules().setCohort(0, -1),
                rules().setOutcome(0, 4),
                rules().setOutcome(0, -1),
                rules().clearToSource())) {
            assertRefused(fallback(byRules(rules)), Cause.MALFORMED);
        }
        assertRefused(fallback(FIRST.toBuilder().setCohorts(rules()).build()), Cause.MALFORMED);
        assertDelivers(1, 0, 4_500, 4_500);
    }

    @Test
    void anAgentThatReadsNoRulesIsGivenRowsAndMayCarryOnFromThem() {
        ForwarderRig.Peer old = rig.connect(Role.AGENT, "all");
        old.call(0, ForwarderCall.newBuilder().setOpen(Open.newBuilder().setFollow(true)));
        agent.install(fallback(FIRST_BY_RULES));
        assertThat(old.last(ForwarderEvent::hasApplied, ForwarderEvent::getApplied)
                        .getFallback()
                        .getRecordsList())
                .containsExactly(FIRST);
        assertThat(old.open(0).getFallback().getRecordsList()).containsExactly(FIRST);

        SiteRecord another = record(0, 2, 6_000, move(1, 1, 800));
        assertRefused(fallback(another, SECOND), Cause.WRONG_VERSION);
        old.install(fallback(FIRST, SECOND));
        assertDelivers(1, 3, 1_500, 400);
        agent.install(fallback(FIRST_BY_RULES, SECOND, record(0, 4, 1_000, move(1, 1, 400))));
        assertDelivers(1, 4, 400, 400);
    }

    @Test
    void aCutThatIsARecordMayHaveRulesToo() {
        ForwarderRig.Peer old = rig.connect(Role.AGENT, "all");
        old.call(
                0,
                ForwarderCall.newBuilder()
                        .setOpen(Open.newBuilder().setFollow(true).setReadsCohorts(true)));
        assertRefused(install(1, byRules(rules().setToKbps(0, 4_500))), Cause.MALFORMED);
        assertRefused(install(1, FIRST_BY_RULES).setSnapshot(agent.open(0).getSnapshot()), Cause.MALFORMED);

        agent.install(install(1, FIRST_BY_RULES));

        assertDelivers(2, 0, 1_500, 4_500);
        assertThat(old.last(ForwarderEvent::hasApplied, ForwarderEvent::getApplied)
                        .getRecordsList())
                .containsExactly(FIRST);
    }

    @Test
    void aRecordThatIsRightBehindSuchACutFollowsItThroughACrash() {
        agent.send(0, ForwarderCall.newBuilder().setInstall(install(1, FIRST_BY_RULES)));
        agent.install(install(1, SECOND));
        assertDelivers(3, 0, 1_500, 400);

        rig.forwarder.powerLoss();
        restart();
        assertDelivers(3, 0, 1_500, 400);
    }

    @Test
    void suchACutIsRefusedOverAFallback() {
        agent.install(fallback(FIRST, SECOND));

        assertRefused(install(1, FIRST_BY_RULES), Cause.FALLEN_BACK);
        assertDelivers(1, 3, 1_500, 400);
    }

    @Test
    void theLogHoldsItWhereTheReleaseBeforeDoesNotLook() throws InvalidProtocolBufferException {
        byte[] entry = TableEntry.of(0, fallback(FIRST_BY_RULES).build()).bytes();
        Install saved =
                ForwarderCall.parser().parseFrom(entry, 1, entry.length - 1).getInstall();
        assertThat(saved.toBuilder().clearSavedFallback().build())
                .isEqualTo(install(1).build());
    }

    /** The rules number the devices in their own way. */
    private static CohortRules.Builder rules() {
        return CohortRules.newBuilder()
                .addAllDeviceNames(List.of("phone", "tv"))
                .addChannel(1)
                .addKbps(4_500)
                .addRuleCount(1)
                .addCohort(5)
                .addOutcome(2)
                .addToKbps(1_500)
                .addToAddress(0)
                .addToSource(0);
    }

    private static SiteRecord byRules(CohortRules.Builder rules) {
        return FIRST.toBuilder().clearChanges().setCohorts(rules).build();
    }

    private static Install.Builder fallback(SiteRecord... records) {
        return install(1).setFallback(Fallback.newBuilder().setTableVersion(1).addAllRecords(List.of(records)));
    }

    private static Change move(long viewer, int channel, int kbps) {
        return place(viewer, channel, kbps, Reason.BUDGET).toBuilder()
                .clearPriority()
                .clearDevice()
                .build();
    }
}
