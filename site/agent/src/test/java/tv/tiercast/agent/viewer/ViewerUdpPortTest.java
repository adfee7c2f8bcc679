package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Network;

class ViewerUdpPortTest {
    @Test
    void aDatagramThatComesWhileThePortIsBeingBoundIsDropped() {
        List<String> askedOfLane = new ArrayList<>();
        Entrance lane = Reflection.newProxy(Entrance.class, (self, method, arguments) -> {
            askedOfLane.add(method.getName());
            return null;
        });
        Network eager = Reflection.newProxy(Network.class, (self, bind, arguments) -> {
            ((Network.DatagramHandler) arguments[2]).onDatagram(new InetSocketAddress(0), new byte[64], 64);
            return null;
        });

        new ViewerUdpPort(eager, Address.loopback(0), lane, () -> 1);

        assertThat(askedOfLane).containsExactly("loop");
    }

    @Test
    void aBriefedViewerIsNotWrittenToFromTheSocketThatWasReadLast() {
        List<String> senders = new ArrayList<>();
        DatagramPort wildcard = socket("every address", socket("an IPv6 address", null, senders), senders);
        ViewerUdpPort door = new ViewerUdpPort(
                Reflection.newProxy(Network.class, (self, bind, arguments) -> wildcard),
                Address.loopback(0),
                Reflection.newProxy(Entrance.class, (self, method, arguments) -> null),
                () -> 1);
        Credential ticket = new Credential(new DatagramKey(1, 2), Priority.BASIC, 1, 0, 0, "", false, List.of());

        door.endpoint(Address.loopback(9).resolve(), 0, 1, ticket).send(ToViewer.getDefaultInstance());

        assertThat(senders).containsExactly("every address");
    }

    private static DatagramPort socket(String name, DatagramPort readLast, List<String> senders) {
        return Reflection.newProxy(DatagramPort.class, (self, method, arguments) -> switch (method.getName()) {
            case "replyPort" -> readLast;
            case "address" -> Address.loopback(0);
            default -> senders.add(name);
        });
    }
}
