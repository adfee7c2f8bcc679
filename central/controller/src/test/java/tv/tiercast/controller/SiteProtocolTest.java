package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.ToSite;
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
        TestAgent next = cluster.agent(0);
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
    void aNewAgentFencesTheOldOneWhoseLateClaimIsNotGranted() {
        String formerAddress = cluster.ledger(0, 0).owner().getViewerAddress();
        TestAgent next = cluster.agent(0);
        cluster.await("the takeover", () -> next.owns() && !agent.owns());
        assertThat(next.ledger.owner().getFormerAddress()).isNotEmpty().isEqualTo(formerAddress);
        assertThat(next.ledger.size()).isEqualTo(20);
        agent.send(SiteClaim.getDefaultInstance());
        agent.request(50, 1);
        cluster.run(1000);
        assertThat(cluster.ledger(0, 0).owner().getClockId())
                .isEqualTo(next.header().getClockId());
        assertThat(cluster.ledger(0, 0).size()).isEqualTo(20);
    }

    @Test
    void aControllerThatHasMetNoOtherSinceItsStartSendsNoTopology() {
        cluster.controllers.forEach(controller -> controller.kill());
        cluster.start(0);
        cluster.run(2000);
        TestAgent fresh = cluster.agent(1);
        cluster.run(1000);
        assertThat(cluster.operator(0).counters().get("agent_links")).isPositive();
        assertThat(fresh.topologiesHeard).isZero();
        cluster.start(1);
        cluster.run(500);
        assertThat(fresh.topologiesHeard).isPositive();
    }

    @Test
    void aStandbyWaitsForTheOwnersSilence() {
        TestAgent standby = cluster.agent(0);
        standby.standby = true;
        cluster.run(5000);
        agent.machine.kill();
        cluster.run(2500);
        assertThat(standby.owns()).isFalse();
        cluster.await("the takeover", standby::owns);
    }

    @Test
    void anAgentThatCannotReadItsForwarderGetsOnlyALedgerThatHasHadAnOwner() {
        TestAgent first = cluster.agent(1);
        TestAgent successor = cluster.agent(0);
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
        TestAgent outside = new TestAgent(LinkedAgent.machineIn(cluster.world, SiteSet.parse("1")), 0);
        TestAgent unknown = cluster.agent(77);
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
}
