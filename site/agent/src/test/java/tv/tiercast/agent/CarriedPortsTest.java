package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.DrivenPlane;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.forwarder.plane.PortMap;
import tv.tiercast.forwarder.plane.SwitchDriver;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.site.ToSite;

/** An uploaded ports table goes through the agent to a forwarder that has no file. */
class CarriedPortsTest {
    private final List<SwitchDriver.Order> orders = new ArrayList<>();
    private PortMap ports = PortMap.EMPTY;

    private final SwitchDriver driver = (order, then) -> {
        orders.add(order);
        then.accept(new SwitchDriver.Result(null, null));
    };
    private final DataPlane.Factory planes =
            (site, loop, clockUs) -> new DrivenPlane(driver, () -> ports.ports(), loop, clockUs);
    private final AgentRig rig = new AgentRig(1, planes.taking((site, rows) -> ports = PortMap.of(rows)));

    @Test
    void aViewerIsAdmittedOnceItHasAPortAndNoOlderOrSpoiledTableTakesThatAway() {
        assertThat(rig.player(2).tune(5).getReason()).isEqualTo(Reason.NO_PORT);
        send(table(7, "p1"));
        rig.watching(1, 5);
        send(table(6, "p2"));
        send(table(8, "p3").setPacked(ByteString.copyFromUtf8("spoiled")));
        assertThat(ports.ports()).isEqualTo(Map.of(1L, "p1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutOffSiteKeepsItsPicturesThroughRestartsAndThenAnOldOrEmptyDisk(boolean empty) {
        send(table(6, "p2"));
        rig.watching(1, 5);
        var oldDisk = rig.forwarder.disk().copy();
        send(table(7, "p1"));
        rig.cutOff();
        rig.agent.restart();
        restartForwarder(() -> {});
        restartForwarder(
                empty ? rig.forwarder.disk()::erase : () -> rig.forwarder.disk().restore(oldDisk));
    }

    private void restartForwarder(Runnable meanwhile) {
        rig.forwarder.kill();
        meanwhile.run();
        ports = PortMap.EMPTY;
        orders.clear();
        rig.forwarder.restart();
        rig.run(10_000);
        assertThat(orders)
                .filteredOn(SwitchDriver.Order::whole)
                .isNotEmpty()
                .allSatisfy(order -> assertThat(order.add())
                        .extracting(MulticastSwitch.Entry::port)
                        .containsExactly("p1"));
    }

    private void send(SitePorts.Builder table) {
        rig.controllers.toOwner(ToSite.newBuilder().setPorts(table));
        rig.run(2_500);
    }

    private static SitePorts.Builder table(long version, String port) {
        return SitePorts.newBuilder()
                .setSite(ScriptedControllers.SITE)
                .setVersion(version)
                .setPacked(PackedPorts.pack(
                        List.of(PortRow.newBuilder().setViewer(1).setPort(port).build())));
    }
}
