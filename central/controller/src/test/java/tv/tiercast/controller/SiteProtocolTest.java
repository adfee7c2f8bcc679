package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TableReading;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SiteSet;

class SiteProtocolTest {
    private final TestCluster cluster = new TestCluster();
    private final TestAgent agent = cluster.audience(0, 20);

    @Test
    void anOwnerGetsKeysAndEachRequestTakesEffectOnce() {
        cluster.run(1000);
        assertThat(agent.received).anyMatch(ToSite::hasKeys);
        assertThat(agent.records.stream().flatMap(record -> record.getChangesList().stream()))
                .filteredOn(change -> change.getRequestKey() != 0)
                .hasSize(20);
    }

    @Test
    void anOwnersNoteOfItsKeysReachesOnlyItsSuccessorThoughTheLeaderDies() {
        ByteString note = ByteString.copyFromUtf8("keys");
        agent.send(agent.header().setKeyNote(KeyNote.newBuilder().setNote(note)));
        TestAgent next = new TestAgent(cluster.world, 0, SiteSet.ALL);
        next.standby = true;
        cluster.run(1_000);
        next.send(next.header().setKeyNote(KeyNote.newBuilder().setNote(ByteString.copyFromUtf8("forged"))));
        cluster.controllers.get(agent.leader()).kill();
        cluster.run(1_000);
        assertThat(next.received).noneMatch(ToSite::hasKeyNote);

        next.standby = false;
        cluster.await("the takeover", next::owns);
        cluster.run(500);
        assertThat(next.received)
                .filteredOn(ToSite::hasKeyNote)
                .extracting(message -> message.getKeyNote().getNote())
                .containsOnly(note);
    }

    @Test
    void requestsWaitForAGapBeforeThem() {
        long version = agent.ledger.version();
        agent.send(
                agent.header().addRequests(SiteRequest.newBuilder().setSeq(22).setViewer(1)));
        cluster.run(500);
        assertThat(agent.ledger.version()).isEqualTo(version);
        agent.request(21, 1);
        cluster.await("both requests", () -> agent.ledger.throughSeq() == 22);
        assertThat(agent.ledger.contains(1)).isFalse();
    }

    @Test
    void aNewAgentFencesTheOldOneWhoseLateClaimIsNotGranted() {
        String formerAddress = cluster.ledger(0, 0).owner().getViewerAddress();
        TestAgent next = new TestAgent(cluster.world, 0, SiteSet.ALL);
        cluster.await("the takeover", () -> next.owns() && !agent.owns());
        assertThat(next.ledger.owner().getFormerAddress()).isNotEmpty().isEqualTo(formerAddress);
        assertThat(next.ledger.size()).isEqualTo(20);
        agent.send(agent.claim());
        agent.request(50, 1);
        cluster.run(1000);
        assertThat(cluster.ledger(0, 0).owner().getClockId()).isEqualTo(next.clockId);
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(20);
    }

    @Test
    void aControllerThatHasMetNoOtherSinceItsStartSendsNoTopology() {
        cluster.controllers.forEach(controller -> controller.kill());
        cluster.start(0);
        cluster.run(2000);
        TestAgent fresh = new TestAgent(cluster.world, 1, SiteSet.ALL);
        cluster.run(1000);
        assertThat(cluster.operator(0).counters().get("agent_links")).isPositive();
        assertThat(fresh.topologiesHeard).isZero();
        cluster.start(1);
        cluster.run(500);
        assertThat(fresh.topologiesHeard).isPositive();
    }

    @Test
    void aStandbyHearsOfABudgetOnceTheOwnerHasInstalledIt() {
        TestAgent standby = new TestAgent(cluster.world, 0, SiteSet.ALL);
        standby.standby = true;
        agent.installs = false;
        var unused = cluster.send(0, 0, TestCluster.declaration(1, 700_000));
        cluster.run(2_000);
        assertThat(standby.received)
                .noneMatch(message -> message.getAppliedBudget().getKbps() == 700_000);

        agent.installs = true;
        agent.installedVersion = agent.ledger.version();
        cluster.run(2_000);
        assertThat(standby.received)
                .anyMatch(message -> message.getAppliedBudget().getKbps() == 700_000);
    }

    @Test
    void aStandbyHearsOfTheBudgetInForceWhileALaterOneIsPending() {
        var unused = cluster.send(0, 0, TestCluster.declaration(1, 700_000));
        cluster.run(2_000);
        agent.installs = false;
        unused = cluster.send(0, 0, TestCluster.declaration(2, 600_000));
        cluster.run(2_000);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(600_000);

        TestAgent standby = new TestAgent(cluster.world, 0, SiteSet.ALL);
        standby.standby = true;
        cluster.run(2_000);
        assertThat(standby.received)
                .anyMatch(message -> message.getAppliedBudget().getKbps() == 700_000)
                .noneMatch(message -> message.getAppliedBudget().getKbps() == 600_000);
    }

    @Test
    void aStandbyWaitsForTheOwnersSilence() {
        TestAgent standby = new TestAgent(cluster.world, 0, SiteSet.ALL);
        standby.standby = true;
        cluster.run(5000);
        agent.machine.kill();
        cluster.run(2500);
        assertThat(standby.owns()).isFalse();
        cluster.await("the takeover", standby::owns);
    }

    @Test
    void anAgentThatCannotReadItsForwarderGetsOnlyALedgerThatHasHadAnOwner() {
        TestAgent first = new TestAgent(cluster.world, 1, SiteSet.ALL);
        TestAgent successor = new TestAgent(cluster.world, 0, SiteSet.ALL);
        first.tableUnread = true;
        successor.tableUnread = true;
        cluster.run(2000);
        assertThat(successor.owns()).isTrue();
        assertThat(first.owns()).isFalse();
        first.tableUnread = false;
        cluster.await("the grant", first::owns);
    }

    @Test
    void anAgentIsKeptToItsCertificateAndTheConfiguration() {
        TestAgent outside = new TestAgent(cluster.world, 0, SiteSet.parse("1"));
        TestAgent unknown = new TestAgent(cluster.world, 77, SiteSet.ALL);
        cluster.run(1000);
        assertThat(outside.received)
                .isNotEmpty()
                .allMatch(message -> message.getError().contains("certificate"));
        assertThat(unknown.received)
                .isNotEmpty()
                .allMatch(message -> message.getError().contains("configuration"));
        assertThat(agent.owns()).isTrue();
    }

    @Test
    void aMalformedFrameCostsOnlyItsLink() {
        agent.sendBytes(new byte[] {10, 99, 1});
        agent.request(21, 1);
        cluster.await("the join", () -> agent.ledger.contains(21));
        assertThat(cluster.operator(0).counters()).containsEntry("agents_dropped_total", 1L);
    }

    @Test
    void followsALinkAndTheLinkMonitor() {
        agent.setCeiling(3, 800);
        cluster.await("the move", () -> agent.ledger.kbps(agent.ledger.slotOf(3)) <= 800);
        agent.capacityKbps = 9000L;
        agent.beat();
        cluster.await("the cut", () -> agent.ledger.budgetKbps() == 9000);
    }

    @Test
    void takesAReadingFromTheForwardersDiskOnlyOverTheOneThatItFollowed() {
        agent.capacityKbps = 9000L;
        cluster.await("the cut", () -> agent.ledger.budgetKbps() == 9000);
        agent.capacityKbps = 3000L;
        agent.aboutLink = Digest.newBuilder().setLinkAssumed(true).build();
        cluster.run(2_000);
        agent.capacityKbps = null;
        agent.aboutLink = agent.aboutLink.toBuilder()
                .setLinkReplaces(TableReading.newBuilder().setKbps(3000))
                .build();
        cluster.run(2_000);
        assertThat(agent.records).noneMatch(record -> record.getBudget().getLinkKbps() == 3000);
        assertThat(agent.ledger.budgetKbps()).isEqualTo(9000);

        agent.aboutLink = agent.aboutLink.toBuilder()
                .setLinkReplaces(TableReading.newBuilder().setKbps(9000))
                .build();
        cluster.await("the withdrawal", () -> !agent.ledger.budget().hasLinkKbps());
    }

    @Test
    void keepsTheOtherMonitorsReadingsButNotEachWobble() {
        agent.capacityKbps = 9000L;
        for (long[] saidAndKept :
                new long[][] {{20_000, 20_000}, {20_500, 20_000}, {19_900, 19_900}, {30_000, 30_000}}) {
            Digest.Builder about = Digest.newBuilder().setLinkMonitor("near");
            about.addHigherReadingsBuilder().setMonitor("far").setKbps(saidAndKept[0]);
            agent.aboutLink = about.build();
            cluster.run(1500);
            assertThat(agent.ledger.budget().getHigherReadings(0).getKbps()).isEqualTo(saidAndKept[1]);
        }
        agent.aboutLink = Digest.newBuilder().setLinkMonitor("near").build();
        cluster.await("the withdrawal", () -> agent.ledger.budget().getHigherReadingsCount() == 0);
    }

    @Test
    void notesWhoseReadingItHas() {
        agent.capacityKbps = 9000L;
        for (String name : new String[] {"near", "far"}) {
            agent.aboutLink = Digest.newBuilder().setLinkMonitor(name).build();
            cluster.await(
                    "the name", () -> agent.ledger.budget().getLinkMonitor().equals(name));
        }
        agent.capacityKbps = null;
        cluster.await(
                "the withdrawal", () -> agent.ledger.budget().getLinkMonitor().isEmpty());
    }

    @Test
    void leavesANewShareOfAKnownReadingToTheSite() {
        agent.capacityKbps = 9000L;
        agent.aboutLink = Digest.newBuilder().setLinkShare(0.9).build();
        cluster.await("the cut", () -> agent.ledger.budgetKbps() == 9000);
        cluster.configure(network -> {
            network.getSitesBuilderList().forEach(site -> site.setTvShare(0.5));
            return network;
        });
        cluster.await("the share", () -> agent.ledger.budget().getTvShare() == 0.5);
        assertThat(agent.ledger.budget().getLinkKbps()).isEqualTo(9000);
    }

    @Test
    void answersAMendOnce() {
        Mend.Builder mend = Mend.newBuilder().setId(1).setHeldThrough(agent.ledger.version());
        agent.send(agent.header().setMend(mend));
        cluster.run(200);
        agent.send(agent.header().setMend(mend));
        cluster.run(200);
        assertThat(agent.records).extracting(SiteRecord::getMendId).containsOnlyOnce(1L);
    }

    @Test
    void isServedThroughAFollowerWhenItCannotReachTheLeader() {
        int leader = agent.leader();
        cluster.world.network().partition(agent.machine, cluster.controllers.get(leader));
        cluster.run(100);
        agent.capacityKbps = 500_000L;
        agent.beat();
        cluster.await("a cut with no relay asked for", () -> agent.ledger.budgetKbps() == 500_000);
        agent.relays = true;
        agent.request(21, 1);
        cluster.await("the join", () -> agent.ledger.contains(21));
        assertThat(agent.leader()).isEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(longs = {1L << 53, 1_800_000_000_000_000L})
    void noAgentCanUseUpTheEpochs(long epoch) {
        FromSite.Builder claim = agent.claim().setClockId(77);
        claim.getAttachBuilder().setForwarderEpoch(epoch);
        agent.send(claim);
        cluster.run(100);
        SiteSnapshot.Builder ahead = agent.ledger.snapshot().toBuilder().setVersion(1_000);
        ahead.getOwnerBuilder().setEpoch(epoch);
        agent.send(agent.header().setHaveVersion(1_000).setAdopt(ahead));
        cluster.run(100);
        assertThat(cluster.ledger(0, 0).owner().getEpoch()).isLessThan(1L << 53);

        claim.setClockId(78)
                .getAttachBuilder()
                .setForwarderEpoch(cluster.ledger(0, 0).owner().getEpoch());
        agent.send(claim);
        cluster.run(100);
        assertThat(cluster.ledger(0, 0).owner().getClockId()).isEqualTo(78);
    }

    @Test
    void anOwnerThatItsRivalHasNeverMetKeepsTheSiteWhileItHasAForwarder() {
        cluster.run(500);
        long epoch = cluster.ledger(0, 0).owner().getEpoch();
        FromSite.Builder claim = agent.claim().setClockId(77);
        claim.getAttachBuilder().setStandby(true).setFailedEpoch(epoch).setNeverMet(true);
        agent.send(claim);
        cluster.run(500);
        assertThat(cluster.ledger(0, 0).owner().getEpoch()).isEqualTo(epoch);

        agent.aboutLink = Digest.newBuilder().setForwarderDown(true).build();
        cluster.run(1_000);
        agent.send(claim);
        cluster.run(100);
        assertThat(cluster.ledger(0, 0).owner().getClockId()).isEqualTo(77);
    }

    @Test
    void anAgentThatIsTooOldTakesNoSiteAndIsToldWhy() {
        cluster.run(500);
        long epoch = cluster.ledger(0, 0).owner().getEpoch();
        TestAgent old = new TestAgent(cluster.world, 0, SiteSet.ALL);
        old.keepsKeys = false;
        old.relays = true;
        cluster.run(10_000);

        assertThat(old.received).anyMatch(message -> message.getError().equals(Release.TOO_OLD));
        assertThat(agent.owns()).isTrue();
        assertThat(cluster.ledger(0, 0).owner().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void anOwnerThatIsTooOldIsRefusedAndToldWhy() {
        cluster.run(500);
        TestAgent old = new TestAgent(cluster.world, 1, SiteSet.ALL);
        old.vitals = old.vitals.toBuilder().setVersion("0.4.0").build();
        agent.vitals = agent.vitals.toBuilder().setVersion("0.5.0").build();
        cluster.run(2_000);
        old.request(1, 1);
        agent.request(21, 1);
        cluster.run(10_000);
        assertThat(old.received).anyMatch(message -> message.getError().equals(Release.TOO_OLD));
        assertThat(cluster.ledger(0, 1).size()).isZero();
        assertThat(agent.ledger.size()).isEqualTo(21);
    }
}
