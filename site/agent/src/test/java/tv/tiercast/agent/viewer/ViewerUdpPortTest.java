package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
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

        new ViewerUdpPort(eager, Address.loopback(0), lane);

        assertThat(askedOfLane).containsExactly("loop");
    }
}
