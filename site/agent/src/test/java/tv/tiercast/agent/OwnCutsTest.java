package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.JOIN_KBPS;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;

/** Cuts that a site makes before they are stored, and those that must wait for that. */
class OwnCutsTest extends SiteThatPlans {
    @Test
    void theSummaryNamesACutForAsLongAsTheControllersLackIt() {
        setQuorum(false);
        rig.setCapacity(1_000);
        rig.await("the notice", 20, () -> controllers.summary.hasUnstoredCut());

        assertThat(controllers.summary.getUnstoredCut())
                .extracting(
                        FallbackNotice::getNumber,
                        FallbackNotice::getBudgetKbps,
                        FallbackNotice::getLoadKbps,
                        FallbackNotice::getViewers)
                .containsExactly(viewer.assignment.getNumber(), 1_000L, 800L, 1);
        FallbackNotice first = controllers.summary.getUnstoredCut();
        rig.run(10_000);
        assertThat(controllers.summary.getUnstoredCut()).isEqualTo(first);

        setQuorum(true);
        rig.await("its end", 1_000, () -> !controllers.summary.hasUnstoredCut());
        assertThat(controllers.keeper.chain().base().loadKbps()).isEqualTo(800);
    }

    @Test
    void soItDoesWhileTheOwnerWaitsToOpenTheSiteAgain() {
        setQuorum(false);
        rig.setCapacity(1_000);
        rig.run(1_000);
        FallbackNotice first = controllers.summary.getUnstoredCut();
        rig.forwarder.restart();
        rig.run(5_000);
        assertThat(controllers.summary.getUnstoredCut()).isEqualTo(first);

        setQuorum(true);
        rig.await("its end", 1_000, () -> !controllers.summary.hasUnstoredCut());
        rig.run(1);
        assertThat(controllers.keeper.chain().base().loadKbps()).isEqualTo(800);
    }

    @ParameterizedTest
    @CsvSource({"true, 700", "false, 700", "true, 1500", "false, 1500", "true, 2500", "false, 2500"})
    void behindAnOverfullLinkACutIsStoredFirstAndThenDelivered(boolean byLink, long roundTripMs) {
        for (long ms = 100; ms <= roundTripMs; ms += 100) {
            rig.world.network().setRoundTrip(rig.agent, rig.cluster, Duration.ofMillis(ms));
            rig.run(200);
        }
        rig.run(3_000);
        cut(byLink, 1_000);

        awaitTold(800, roundTripMs * 3 / 2 + 50);
        assertThat(controllers.proposed()).noneMatch(SiteRecord::getEarly);
    }

    @Test
    void aReceiptBringsADeclarationThatWasLost() {
        rig.await("a moment far from a summary", 500, () -> controllers.siteNowMs() % 500 / 100 == 1);
        controllers.withholding = true;
        controllers.declare(400);
        controllers.withholding = false;
        Player newcomer = rig.player(2);
        newcomer.ask(6);

        awaitTold(400, 30);
        assertThat(newcomer.outcome(30).getReason()).isEqualTo(Reason.BUDGET);
    }

    @ParameterizedTest
    @CsvSource({"true, 700", "false, 700", "true, 2500", "false, 2500"})
    void aStoredCutThatHasEndedDuringASilenceIsNotDelivered(boolean agentPauses, long silenceMs) {
        controllers.echoLagMs = 600;
        rig.run(600);
        controllers.declare(1_000);
        rig.await("the cut to be stored", 100, () -> controllers.kbpsOf(1) == 800);
        Runnable end = agentPauses ? rig.agent::resume : rig.cutOff()::heal;
        if (agentPauses) {
            rig.agent.pause();
        }
        rig.run(silenceMs / 2);
        controllers.declare(100_000);
        rig.run(silenceMs / 2);
        end.run();
        rig.run(5_000);

        assertHeld(JOIN_KBPS);
    }

    @Test
    void norIsItIfTheNewsOfItsEndComesAMomentAfterItsReceipt() {
        controllers.echoLagMs = 600;
        controllers.commitMs = 2_500;
        rig.run(600);
        controllers.declare(1_000);
        rig.run(20);
        controllers.mute.addAll(List.of(0, 1, 2));
        controllers.declare(100_000);
        // What was held up comes piece by piece, so at first no frame shows that revision.
        rig.run(2_480);
        rig.world.network().tapFrames((from, to, frame) -> from.equals(rig.cluster) ? withoutRevisions(frame) : frame);
        controllers.mute.clear();
        rig.run(50);
        rig.world.network().tapFrames((from, to, frame) -> frame);
        controllers.declare(100_001);
        rig.run(6_000);

        assertHeld(JOIN_KBPS);
    }

    @Test
    void aCutThatTheForwarderCannotSaveIsToldOnlyOnceItIsStored() {
        failTheDisk();
        controllers.settlesRequests = false;
        rig.setCapacity(1_000);
        rig.run(1_200);
        assertThat(viewer.assignment.getKbps()).isEqualTo(JOIN_KBPS);

        controllers.settlesRequests = true;
        awaitTold(800, 1_200);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aDeclarationIsInForceOnlyOnceTheForwardersDiskHasIt() {
        failTheDisk();
        controllers.declare(1_000);
        long revision = controllers.keeper.declared().revision();
        awaitTold(800, 200);
        rig.run(3_000);
        assertThat(controllers.keeper.isInForce(revision)).isFalse();

        rig.world.network().tapFrames((from, to, frame) -> frame);
        rig.await("the disk", 10_000, () -> controllers.keeper.isInForce(revision));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aStandbyMakesTheCutOfAnOwnerThatIsAliveButOutOfTouch(boolean byLink) {
        startStandby();
        controllers.grantsClaims = false;
        rig.cutOff();
        rig.run(800);

        cut(byLink, 1_000);

        awaitTold(800, 250);
    }

    @Test
    void butLeavesOneToAnOwnerThatOnlyWaitsForTheDisk() {
        startStandby();
        rig.forwarder.disk().setSyncTime(Duration.ofMillis(800));

        rig.setCapacity(1_000);
        rig.run(5_000);

        assertHeld(JOIN_KBPS, 800);
        assertThat(controllers.owner().getEpoch()).isOne();
    }

    @Test
    void orThatGetsBackInTouchAMomentAfterTheStandby() {
        Machine standby = startStandby();
        controllers.grantsClaims = false;
        var ownersCutOff = rig.cutOff();
        var standbysCutOff = rig.world.network().partition(standby, rig.cluster);
        rig.run(600);
        rig.setCapacity(1_000);
        rig.run(400);

        standbysCutOff.heal();
        rig.run(1_000);

        assertThat(rig.holdings.get(1L).getKbps()).isEqualTo(JOIN_KBPS);
        ownersCutOff.heal();
        awaitTold(800, 1_000);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void twoAgentsThatOutliveTheirForwarderCutWithoutAQuorum(boolean standbyRestartedBefore) {
        Machine standby = startStandby();
        if (standbyRestartedBefore) {
            standby.restart();
            rig.run(3_000);
        }
        setQuorum(false);
        rig.forwarder.restart();
        rig.run(3_000);

        rig.setCapacity(1_000);

        awaitTold(800, 50);
    }

    @Test
    void aSiteThatStaysAboveItsLinkRaisesAnAlarm() {
        rig.preventCuts();
        rig.setCapacity(1_000);
        rig.run(4_000);
        assertThat(alarms()).doesNotContain("over_budget");
        rig.await("the alarm", 4_000, () -> alarms().contains("over_budget"));

        controllers.settlesRequests = true;

        rig.await("its end", 8_000, () -> !alarms().contains("over_budget"));
    }

    @Test
    void soDoesOneThatCannotBeOpened() {
        controllers.settlesRequests = false;
        rig.agent.restart();
        rig.await("the alarm", 9_000, () -> alarms().contains("site_not_open"));

        controllers.settlesRequests = true;

        rig.await("its end", 8_000, () -> !alarms().contains("site_not_open"));
    }

    private List<String> alarms() {
        return controllers.vitals.get(0).getConcernsList().stream()
                .map(Concern::getName)
                .toList();
    }

    @Test
    void aRestartedAgentTellsOfASavedCutWithoutAQuorum() {
        setQuorum(false);
        viewer.deaf = true;
        rig.setCapacity(1_000);
        rig.run(50);
        rig.agent.restart();
        rig.run(10);
        viewer.deaf = false;

        awaitTold(800, 1_000);
        assertThat(controllers.owner().getEpoch()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"true, true, 20", "true, false, 55", "false, true, 20", "false, false, 55"})
    void aStandbyCutsAndTellsWithoutBeingGrantedTheSite(boolean byLink, boolean ownerDies, long limitMs) {
        startStandby();
        controllers.grantsClaims = false;
        viewer.reporting = false;
        if (ownerDies) {
            rig.agent.kill();
        } else {
            rig.agent.pause();
        }
        cut(byLink, 1_000);
        awaitTold(800, limitMs);

        controllers.grantsClaims = true;
        viewer.reporting = true;
        rig.agent.resume();
        rig.run(5_000);
        assertHeld(JOIN_KBPS, 800);
    }

    @Test
    void anOwnerThatIsKnownToStallIsLeftLongerToMakeItsOwnCut() {
        startStandby();
        rig.agent.pause();
        rig.run(45);
        rig.agent.resume();
        rig.run(5_000);

        rig.agent.pause();
        rig.setCapacity(1_000);
        rig.run(65);
        rig.agent.resume();

        awaitTold(800, 20);
        rig.run(1_000);
        assertThat(controllers.owner().getEpoch()).isEqualTo(1);
    }

    @Test
    void aStandbyCutsOverATableThatTheOwnerHasOpenedSinceTheForwardersRestart() {
        startStandby();
        rig.forwarder.restart();
        rig.run(3_000);
        setQuorum(false);
        rig.agent.pause();
        rig.setCapacity(1_000);

        awaitTold(800, 500);
    }

    @Test
    void anOwnerWhoseStandbyHasStoppedCutsWithoutAQuorumOnceItHasOpenedAgain() {
        startStandby().kill();
        rig.forwarder.restart();
        rig.run(3_000);
        setQuorum(false);
        rig.setCapacity(1_000);

        awaitTold(800, 20);
    }

    @Test
    void anAgentThatHasJustSleptCutsWithoutAQuorum() {
        rig.agent.sleep();
        rig.run(2_000);
        rig.agent.wake();
        rig.run(1_200);
        setQuorum(false);
        rig.setCapacity(1_000);

        awaitTold(800, 20);
    }

    @Test
    void aReadingFromTheForwardersDiskMakesNoCutThatTheLogHasEnded() {
        rig.setCapacity(1_000);
        rig.run(500);
        SimDisk.Copy old = rig.forwarder.disk().copy();
        rig.setCapacity(9_000);
        awaitTold(JOIN_KBPS, 30_000);
        rig.run(500);
        rig.agent.kill();
        rig.forwarder.kill();
        rig.forwarder.disk().restore(old);
        rig.forwarder.restart();
        rig.agent.restart();
        rig.run(5_000);

        assertHeld(JOIN_KBPS, 800, JOIN_KBPS);
        assertThat(controllers.linkKbps()).isEqualTo(9_000);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void aCutWaitsForNoChangeOfTheCatalog(int changes, boolean byStandby) {
        if (byStandby) {
            startStandby();
        }
        setQuorum(false);
        for (int i = 1; i <= changes; i++) {
            controllers.ratePorts("pon*", 100_000 * i);
            rig.run(20);
        }
        if (byStandby) {
            rig.agent.kill();
        }
        rig.setCapacity(1_000);

        awaitTold(800, byStandby ? 200 : 30);
    }

    @Test
    void theWholePlannerCutsIfTheCatalogHasTheTablesNumberButNotItsTiers() {
        NetworkConfig.Builder other = controllers.network.toBuilder();
        other.getChannelsBuilder(4).getTiersBuilder(3).setKbps(2_400);
        controllers.network = other.build();
        controllers.settlesRequests = false;
        rig.agent.restart();
        rig.run(1_000);
        rig.setCapacity(1_000);
        rig.run(1_000);
        assertThat(controllers.missedFallbacks.get(FallbackObstacle.OTHER_CATALOG_VALUE))
                .isOne();

        controllers.settlesRequests = true;
        awaitTold(800, 1_500);
    }

    @Test
    void aChannelChangeThatIsCutAtOnceIsNoFallFromTheOldChannelsTier() {
        viewer.ask(6);
        rig.await("the change to be stored", 100, () -> controllers.ledger.channel(0) == 6);
        rig.setCapacity(1_000);
        rig.run(4_000);

        assertThat(viewer.assignment.getChannel()).isEqualTo(6);
        assertThat(LinkState.ceilingKbps(controllers.measurements.link(1))).isBetween(JOIN_KBPS, 50_000);
    }

    @Test
    void aJoinThatACutOvertakesIsJudgedAgain() {
        Player newcomer = rig.player(2);
        newcomer.ask(6);
        rig.await("the join to be stored", 100, () -> controllers.ledger.contains(2));
        rig.setCapacity(400);

        assertThat(newcomer.outcome(100).getReason()).isEqualTo(Reason.BUDGET);
        assertThat(newcomer.assignment.getNumber()).isZero();
        assertHeld(JOIN_KBPS, 400);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 9_100, 17_000, 26_500, 33_333, 47_000})
    void nobodyWhomACutLowersIsRaisedAgainWhileTheBudgetStays(int kbps) {
        for (int id = 2; id <= 120; id++) {
            Player other =
                    new Player(rig, SiteKey.derive(rig.master, SITE).issue(id, Priority.forNumber(1 + id % 7 % 4), 0));
            other.bandwidthKbps = id % 3 == 0 ? 2_000 : 50_000;
            other.ask(1 + id % 17);
        }
        rig.run(20_000);
        rig.setCapacity(kbps);
        rig.run(10);
        Map<Long, Holding> cut = Map.copyOf(rig.holdings);

        for (int look = 0; look < 100; look++) {
            rig.run(20);
            cut.forEach((id, held) -> assertThat(rig.holdings.get(id).getKbps()).isLessThanOrEqualTo(held.getKbps()));
        }
    }

    private void cut(boolean byLink, long kbps) {
        if (byLink) {
            rig.setCapacity(kbps);
        } else {
            controllers.declare(kbps);
        }
    }

    /** The forwarder says from now on that it saves nothing. A full disk would first have to use up its reserve. */
    private void failTheDisk() {
        long savedVersion = controllers.ledger.version();
        rig.world.network().tapFrames((from, to, bytes) -> {
            try {
                if (!from.equals(rig.forwarder)) {
                    return bytes;
                }
                FromForwarder.Builder frame = FromForwarder.parseFrom(bytes).toBuilder();
                frame.getEventsBuilderList().forEach(event -> event.setSavedVersion(savedVersion));
                return frame.build().toByteArray();
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        });
    }

    private static byte[] withoutRevisions(byte[] bytes) {
        try {
            ControllerFrame.Builder frame = ControllerFrame.parseFrom(bytes).toBuilder();
            for (ToSite.Builder message : frame.getMessagesBuilderList()) {
                message.clearDeclared();
                if (message.hasReceipt()) {
                    message.getReceiptBuilder().clearDeclared();
                }
            }
            return frame.build().toByteArray();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
