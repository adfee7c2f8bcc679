package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class TransportTest {
    /** The kernel refuses a congestion control for a datagram socket, as it does for any where Reno is not allowed. */
    @Test
    void aRefusedCongestionControlEndsNoLink() {
        assumeTrue(Transport.EPOLL);
        EpollDatagramChannel refusing = new EpollDatagramChannel();
        try {
            assertThatCode(() -> Transport.carryTheLog(refusing)).doesNotThrowAnyException();
        } finally {
            refusing.unsafe().closeForcibly();
        }
    }

    @Test
    void aLinkToAnotherMachineSendsAndAsksForSegmentsThatFitAnyTunnel() throws Exception {
        assumeTrue(Transport.EPOLL);
        try (RealPlatform platform = RealPlatform.withoutLinks();
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Bootstrap plain = new Bootstrap()
                    .group(platform.newLoop("dial").netty())
                    .channel(Transport.socketChannel())
                    .handler(new ChannelInboundHandlerAdapter());
            Bootstrap forAfar = Transport.withSmallSegments(plain, InetAddresses.forString("192.0.2.1"));

            EpollSocketChannel link = (EpollSocketChannel)
                    forAfar.connect(server.getLocalSocketAddress()).sync().channel();

            assertThat(link.tcpInfo().sndMss()).isLessThanOrEqualTo(1_220);
            assertThat(link.tcpInfo().advmss()).isLessThanOrEqualTo(1_220);
        }
    }
}
