package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;

/** Claims and appends of a site, on three simulated controllers. */
class StoredChainTest {
    private final TestCluster cluster = new TestCluster();
    private final WritingAgent agent = WritingAgent.owning(cluster, 1, 20);

    @Test
    void aGrantNamesTheAgentOnOurWordAndComesWithTheSettings() {
        ToSite granted = agent.all(ToSite::hasGrant).get(0);
        assertThat(agent.sendersOf(ToSite::hasGrant)).containsExactly(agent.leader());
        assertThat(granted.getGrant().getOwner().getCertificate()).contains(agent.machine.name());
        assertThat(granted.getEntry().getConfig()).isEqualTo(TestCluster.site(1));
        assertThat(granted.getKeys().getKeysCount()).isOne();
    }

    @Test
    void aStandbyIsToldOfEverythingButTheKeys() {
        WritingAgent standby = new WritingAgent(cluster, 1);
        cluster.configure(
                network -> network.setSites(1, TestCluster.site(1).toBuilder().setUplinkKbps(500_000)));
        cluster.run(100);
        assertThat(standby.sendersOf(message -> message.getGranted().equals(agent.grant.getOwner())))
                .contains(0, 1, 2);
        assertThat(standby.sendersOf(ToSite::hasDeclared)).contains(0, 1, 2);
        assertThat(standby.sendersOf(message -> message.getEntry().getConfig().getUplinkKbps() == 500_000))
                .containsExactlyInAnyOrder(0, 1, 2);
        assertThat(standby.all(ToSite::hasKeys)).isEmpty();
    }

    @Test
    void aRecordIsInTheLedgerOnlyOnceItIsDelivered() {
        assertThat(agent.store(agent.join(21, 3)).getStoredVersion()).isEqualTo(agent.version);
        assertThat(cluster.ledger(0, 1).contains(21)).isFalse();
        agent.deliver();
        assertThat(cluster.ledger(0, 1).contains(21)).isTrue();
    }

    @Test
    void aFollowerRelaysClaimsAndAppends() {
        agent.relay = agent.follower();
        agent.heard.clear();
        agent.open(30);
        assertThat(agent.sendersOf(message -> message.hasGrant() || message.hasReceipt()))
                .containsOnly(agent.follower());
        assertThat(cluster.ledger(0, 1).size()).isEqualTo(30);
    }

    @Test
    void aLeaderThatItsSitesKeepGoingRoundRaisesAnAlarm() {
        BooleanSupplier alarm = () -> cluster.operator(agent.leader()).health().stream()
                .anyMatch(check -> check.name().equals("site_path") && !check.passing());
        agent.relay = agent.follower();
        cluster.run(9_000);
        assertThat(alarm.getAsBoolean()).isFalse();
        cluster.run(2_000);
        assertThat(alarm.getAsBoolean()).isTrue();

        agent.relay = null;
        cluster.run(5_000);
        assertThat(alarm.getAsBoolean()).isFalse();
    }

    @Test
    void aLostRecordIsMendedByARepeat() {
        ChainStep lost = agent.join(21, 3);
        ChainStep behind = agent.join(22, 3);
        assertThat(agent.store(behind).getStoredVersion()).isEqualTo(agent.deliveredVersion);
        assertThat(agent.store(lost, behind).getStoredVersion()).isEqualTo(agent.version);
    }

    @Test
    void aGrantReachesAnOwnerThatStillSendsSummariesUnderItsOldClock() {
        FromSite.Builder summary = agent.header().setSummary(agent.summary);
        agent.send(agent.newClaim());
        agent.send(summary);
        cluster.run(20);
        assertThat(agent.owns()).isTrue();
    }

    @Test
    void aRepeatedClaimGetsItsGrantAgain() {
        FromSite.Builder claim = agent.newClaim();
        SiteGrant first = agent.ask(claim, ToSite::hasGrant).getGrant();
        cluster.run(100);
        assertThat(agent.ask(claim, ToSite::hasGrant).getGrant()).isEqualTo(first);
    }

    @Test
    void anOwnerThatOpensItsSiteAgainUnderARenewedCertificateReplacesNobody() {
        WritingAgent renewed = new WritingAgent(cluster, 1);
        renewed.renews = agent;
        renewed.claim();

        assertThat(renewed.grant.getOwner().getCertificate())
                .isNotEqualTo(agent.grant.getOwner().getCertificate());
        assertThat(renewed.grant.getOwner().getReplaced()).isEmpty();
    }

    @Test
    void aSuccessorInheritsTheChainAndTheKeyNoteAndFencesTheOwner() {
        ByteString note = ByteString.copyFromUtf8("keys");
        agent.sendToAll(agent.header().setKeyNote(KeyNote.newBuilder().setNote(note)));
        ChainStep undelivered = agent.join(21, 3);
        agent.store(undelivered);
        WritingAgent successor = new WritingAgent(cluster, 1);
        successor.claim();

        assertThat(new Rebuild(successor.grant.getChain()).delivered().size()).isEqualTo(20);
        assertThat(Steps.parsed(successor.grant.getChain().getTailList()))
                .extracting(ChainStep::getRecord)
                .containsExactly(undelivered.getRecord());
        assertThat(successor.grant.getOwner().getReplaced())
                .isEqualTo(agent.grant.getOwner().getCertificate());
        assertThat(successor.grant.getOwner().getHadSecondAgent()).isTrue();
        assertThat(successor.all(ToSite::hasGrant).get(0).getKeyNote().getNote())
                .isEqualTo(note);
        assertThat(agent.store(agent.join(22, 3)).getBroken()).isEqualTo(BrokenRule.NOT_THE_OWNER);
    }

    @Test
    void aStandbyThatNamesNoFailureWaitsUntilTheOwnerIsSilent() {
        WritingAgent standby = new WritingAgent(cluster, 1);
        FromSite.Builder claim = standby.newClaim();
        claim.getAttachBuilder().clearFailedEpoch();
        Runnable bidForFiveSeconds = () -> IntStream.range(0, 5).forEach(second -> {
            standby.sendToAll(claim);
            cluster.run(1000);
        });
        bidForFiveSeconds.run();
        assertThat(standby.all(ToSite::hasGrant)).isEmpty();
        agent.machine.kill();
        bidForFiveSeconds.run();
        assertThat(standby.owns()).isTrue();
    }

    @Test
    void anAgentOfAnotherProtocolIsToldWhyItIsRefused() {
        LinkedAgent old = new LinkedAgent(LinkedAgent.machineIn(cluster.world, SiteSet.ALL), 1);
        cluster.run(500);
        FromSite.Builder claim = FromSite.newBuilder().setSite(1).setAttach(Attach.getDefaultInstance());
        old.sendBytes(AgentFrame.newBuilder().addMessages(claim).build().toByteArray());
        cluster.run(1_000);
        assertThat(cluster.read(0, 1, SiteView::owner)).isEqualTo(agent.grant.getOwner());
        assertThat(old.received)
                .isNotEmpty()
                .allMatch(message -> message.getError().endsWith("upgrade the agent"));
        agent.protocol++;
        assertThat(agent.ask(
                                agent.append(agent.join(21, 3)),
                                message -> !message.getError().isEmpty())
                        .getError())
                .endsWith("upgrade the controller");
        assertThat(cluster.<Long>read(
                        0, 1, site -> TestCluster.rebuilt(site).end().version()))
                .isEqualTo(agent.deliveredVersion);
    }

    @Test
    void theLargestSiteMovesToANewControllerWithAnOpeningInItsTail() {
        agent.open(Ledger.MAX_VIEWERS);
        agent.claim();
        agent.store(agent.opening(Ledger.MAX_VIEWERS - 1));
        cluster.replace(0);
        cluster.controllers.subList(0, 3).forEach(Machine::kill);
        assertThat(cluster.<List<Integer>>read(
                        3,
                        1,
                        site -> List.of(
                                TestCluster.rebuilt(site).base().size(),
                                TestCluster.rebuilt(site).end().size())))
                .containsExactly(Ledger.MAX_VIEWERS, Ledger.MAX_VIEWERS - 1);
    }

    @Test
    void aLateCopyOfAClaimFencesNobody() {
        FromSite.Builder late = agent.newClaim();
        agent.ask(late, ToSite::hasGrant);
        WritingAgent successor = WritingAgent.owning(cluster, 1, 20);
        late.getAttachBuilder().setStandby(false);
        assertThat(agent.ask(late, ToSite::hasGrant).getGrant().getOwner()).isEqualTo(successor.grant.getOwner());
        assertThat(successor.store(successor.join(21, 3)).getStoredVersion()).isEqualTo(successor.version);
    }

    @ParameterizedTest
    @ValueSource(longs = {1L << 53, 1_800_000_000_000_000L})
    void noAgentCanUseUpTheEpochs(long epoch) {
        FromSite.Builder claim = agent.newClaim();
        claim.getAttachBuilder().setForwarderEpoch(epoch);
        agent.send(claim);
        cluster.run(100);
        claim = agent.newClaim();
        claim.getAttachBuilder().setStandby(false);
        claim.getClaimBuilder().setKnownEpoch(epoch);
        agent.send(claim);
        cluster.run(100);
        assertThat(cluster.read(0, 1, SiteView::owner).getEpoch()).isLessThan(1L << 53);

        agent.claim();
        assertThat(cluster.read(0, 1, SiteView::owner).getClockId()).isEqualTo(agent.clockId);
    }

    @Test
    void anOwnerThatItsRivalHasNeverMetKeepsTheSiteWhileItHasAForwarder() {
        WritingAgent rival = new WritingAgent(cluster, 1);
        cluster.run(500);
        FromSite.Builder claim = rival.newClaim();
        claim.getAttachBuilder().setNeverMet(true);
        rival.send(claim);
        cluster.run(500);
        assertThat(cluster.read(0, 1, SiteView::owner)).isEqualTo(agent.grant.getOwner());

        agent.summary.setForwarderDown(true);
        cluster.run(1_000);
        rival.send(claim);
        cluster.run(100);
        assertThat(rival.owns()).isTrue();
    }
}
