package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.protocol.ports.PortsStored;
import tv.tiercast.protocol.ports.PortsWrites;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;

class StoredPortsTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aWriteReplacesOnlyTheTableThatItWasCheckedAgainst() throws Exception {
        assertThat(store(0, table(5), 0)).isTrue();
        assertThat(store(1, table(5), 0)).as("a repeat").isTrue();
        assertThat(store(1, table(6), 0)).isFalse();
        assertThat(store(2, table(7), 5)).isTrue();
        assertThat(store(0, table(5), 0)).as("a late copy").isFalse();
        assertThat(stored(0)).isEqualTo(table(7));
    }

    @Test
    void aTableOutlastsItsLeaderAndARestart() throws Exception {
        int leader = cluster.audience(0, 1).leader();
        cluster.controllers.get(leader).kill();
        assertThat(store((leader + 1) % 3, table(5), 0)).isTrue();
        cluster.controllers.forEach(Machine::kill);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.await("the restart", () -> cluster.isReady(leader));
        assertThat(stored(leader)).isEqualTo(table(5));
    }

    @Test
    void aSnapshotHoldsIt() {
        SiteImage image = new SiteLog(0).image().toBuilder().setPorts(table(5)).build();
        assertThat(new SiteLog(image, 0).image().getPorts()).isEqualTo(table(5));
    }

    @Test
    void anAgentGetsEachTableOnceAndNoneThatItHas() throws Exception {
        store(0, table(5), 0);
        LinkedAgent lacking = agentWith(0);
        LinkedAgent having = agentWith(5);
        store(0, table(6), 5);
        cluster.run(2_000);
        assertThat(tablesSentTo(lacking)).containsExactly(table(5), table(6));
        assertThat(tablesSentTo(having)).containsExactly(table(6));
    }

    @Test
    void aSiteHandsBackOnlyWhatTheControllersMayHaveLost() throws Exception {
        LinkedAgent unasked = agentWith(5);
        handBack(unasked, table(5));
        assertThat(unasked.received).noneMatch(ToSite::getWantPorts);
        assertThat(stored(0).getVersion()).isZero();

        cluster.found(Generations.restored(TestCluster.firstSettings()));
        LinkedAgent agent = agentWith(5);
        assertThat(agent.received).anyMatch(ToSite::getWantPorts);
        handBack(agent, table(6).toBuilder().setSite(2).build());
        handBack(agent, table(5));
        assertThat(stored(0)).isEqualTo(table(5));

        SitePorts uploaded =
                table(Generations.versionAfter(5, cluster.operator(0).settings(), 0));
        store(0, uploaded, 5);
        handBack(agent, table(7));
        handBack(agent, table(uploaded.getVersion() + 1));
        assertThat(stored(0)).isEqualTo(uploaded);
    }

    @Test
    void aRestoreWithoutABackupAsksAnOpenSiteForItsTable() throws Exception {
        TestAgent agent = cluster.agent(0);
        agent.keepsKeys = true;
        cluster.await("the opening", agent::owns);
        store(0, table(5), 0);

        cluster.found(Generations.restoredFromFile(TestCluster.firstSettings()));
        cluster.await(
                "the next opening",
                () -> cluster.read(0, 0, view -> TestCluster.rebuilt(view).base())
                                .owner()
                                .getEpoch()
                        > 1);
        agent.send(agent.header().setHello(SiteHello.getDefaultInstance()).setPortsVersion(5));
        cluster.run(2_000);

        assertThat(agent.received).anyMatch(ToSite::getWantPorts);
    }

    private static SitePorts table(long version) {
        return SitePorts.newBuilder()
                .setVersion(version)
                .setPacked(ByteString.copyFromUtf8("rows " + version))
                .build();
    }

    private boolean store(int at, SitePorts table, long replaces) throws Exception {
        PortsWrites.Builder writes = PortsWrites.newBuilder();
        writes.addWritesBuilder().setTable(table).setReplacesVersion(replaces);
        return PortsStored.parseFrom(cluster.await(cluster.operator(at).storePorts(0, writes.build()))
                                .bytes())
                        .getSitesCount()
                == 1;
    }

    private SitePorts stored(int at) {
        return cluster.read(at, 0, SiteView::ports);
    }

    private LinkedAgent agentWith(long version) {
        LinkedAgent agent = new LinkedAgent(LinkedAgent.machineIn(cluster.world, SiteSet.ALL), 0);
        cluster.await("its links", () -> agent.links.size() == 3);
        agent.send(FromSite.newBuilder()
                .setClockId(9)
                .setHello(SiteHello.getDefaultInstance())
                .setPortsVersion(version));
        cluster.run(500);
        return agent;
    }

    private void handBack(LinkedAgent agent, SitePorts table) {
        agent.send(FromSite.newBuilder().setPorts(table));
        cluster.run(500);
    }

    private static List<SitePorts> tablesSentTo(LinkedAgent agent) {
        return agent.received.stream()
                .filter(ToSite::hasPorts)
                .map(ToSite::getPorts)
                .toList();
    }
}
