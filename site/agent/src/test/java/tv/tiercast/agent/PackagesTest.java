package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;
import static tv.tiercast.protocol.viewer.Answer.Outcome.ADMITTED;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.config.ChannelPackage;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.runtime.Address;

class PackagesTest {
    private static final Address STANDBY = Address.loopback(7501);

    private final Lines lines = new Lines();
    private final AgentRig rig = new AgentRig(1, (site, loop, clockUs) -> lines);

    PackagesTest() {
        publish(2, 6);
    }

    @Test
    void aTicketWithPackagesGetsOnlyTheirChannelsAndOneWithoutGetsAll() {
        Player viewer = holding("basic", "gone");
        assertThat(viewer.tune(7).getReason()).isEqualTo(Reason.NOT_ENTITLED);
        assertThat(viewer.tune(5).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.NOT_ENTITLED);
        assertThat(viewer.tune(999).getReason()).isEqualTo(Reason.UNKNOWN_CHANNEL);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(5);
        assertThat(viewer.tune(0).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.player(2).tune(7).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aChangedPackageHoldsFromTheNextRequest() {
        Player viewer = holding("sport");
        viewer.tune(6);
        publish(3, 7);
        assertThat(rig.holdings.get(1L).getChannel()).isEqualTo(6);
        assertThat(viewer.tune(7).getOutcome()).isEqualTo(ADMITTED);
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.NOT_ENTITLED);
    }

    @Test
    void theLineMustAllowItToo() {
        lines.ports = lines.ports.toBuilder()
                .addPackages(LinePackages.newBuilder().addNames("basic").addViewers(1))
                .build();
        rig.run(2_000);
        Player viewer = holding("basic", "sport");
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.NOT_ENTITLED);
        assertThat(viewer.tune(5).getOutcome()).isEqualTo(ADMITTED);
        assertThat(rig.player(2).tune(6).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void theLargestTicketStillLimitsItsViewerAfterATakeover() {
        rig.startStandby("standby", STANDBY);
        Player viewer = holding(IntStream.range(0, PackageNames.MAX_PER_TICKET)
                .mapToObj(i -> i == 0 ? "basic" : "x".repeat(22) + (10 + i))
                .toArray(String[]::new));
        viewer.tune(5);
        rig.run(5_000);
        rig.agent.kill();
        rig.run(5_000);
        assertThat(viewer.agent.getPort()).isEqualTo(STANDBY.port());
        assertThat(viewer.tune(6).getReason()).isEqualTo(Reason.NOT_ENTITLED);
    }

    @Test
    void aStoppedViewerLosesItsGroupAndStaysOutUntilThatIsCleared() {
        Player viewer = rig.watching(1, 5);
        rule(10, PriorityOverrides.STOPPED);
        assertThat(rig.holdings).isEmpty();
        assertThat(viewer.assignment.getChannel()).isZero();
        assertThat(viewer.assignment.getReason()).isEqualTo(Reason.STOPPED);

        rig.agent.restart();
        rig.run(3_000);
        assertThat(viewer.tune(5).getReason()).isEqualTo(Reason.STOPPED);
        rule(11, null);
        assertThat(viewer.tune(5).getOutcome()).isEqualTo(ADMITTED);
    }

    @Test
    void aNewAgentDoesNotRefuseTheJoinThatAStoppedViewerWasOnceAdmittedBy() throws IOException {
        Player viewer = rig.watching(1, 5);
        Answer admitted = viewer.settled;
        viewer.deaf = true;
        rule(10, PriorityOverrides.STOPPED);
        rig.agent.restart();
        viewer.deaf = false;
        rig.run(5_000);

        byte[] last = viewer.sent.get(viewer.sent.size() - 1);
        viewer.answers.clear();
        viewer.sendSealed(
                FromViewer.parseFrom(
                                Arrays.copyOfRange(last, Datagrams.HEADER_BYTES, last.length - Datagrams.TAG_BYTES))
                        .toBuilder()
                        .setRequest(Request.newBuilder()
                                .setMadeUnder(admitted.getMadeUnder())
                                .setId(admitted.getId())
                                .setChannel(5)
                                .setDevice("tv"))
                        .build());
        rig.run(500);
        assertThat(viewer.answers).extracting(Answer::getOutcome).containsOnly(Answer.Outcome.PENDING);
    }

    private Player holding(String... packages) {
        return new Player(
                rig,
                SiteKey.derive(rig.master, SITE)
                        .issue(
                                1,
                                Priority.STANDARD,
                                TicketTerm.getDefaultInstance(),
                                "p".repeat(32),
                                List.of(packages)));
    }

    private void publish(long version, int sport) {
        rig.controllers.publish(rig.controllers.network.toBuilder()
                .setVersion(version)
                .clearPackages()
                .addPackages(ChannelPackage.newBuilder().setName("basic").addChannels(5))
                .addPackages(ChannelPackage.newBuilder().setName("sport").addChannels(sport))
                .build());
        rig.run(500);
    }

    private void rule(long version, Priority ruling) {
        rig.controllers.overrides = PriorityOverrides.NONE.with(1, ruling).columns();
        rig.controllers.toOwner(ToSite.newBuilder()
                .setKeys(MasterKeys.forSite(rig.controllers.masters, version, SITE).toBuilder()
                        .setOverrides(rig.controllers.overrides)));
        rig.run(200);
    }

    private static final class Lines extends IdlePlane {
        PortList ports = PortList.newBuilder().addViewers(1).addViewers(2).build();

        @Override
        public PortList ports() {
            return ports;
        }

        @Override
        public boolean steersVideo() {
            return false;
        }
    }
}
