package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LobbyTest {
    private Lobby lobby = new Lobby();
    private long nowMs;
    private long spareFiles;

    @Test
    void aFloodFromOneAddressClosesOnlyItsOwnStrangers() {
        Channel neighbour = enter("192.0.2.2");
        Channel known = enter("192.0.2.1");
        assertThat(lobby.leave(known)).isTrue();

        List<Channel> flood =
                Stream.generate(() -> enter("192.0.2.1")).limit(9000).toList();
        assertThat(flood.stream().filter(Channel::isOpen).count()).isBetween(1L, 8191L);
        assertThat(List.of(neighbour, known, flood.get(8999))).allMatch(Channel::isOpen);
    }

    @Test
    void aHerdOfCallersWaitsWholeForAsLongAsFilesAreSpare() {
        lobby = new Lobby(() -> spareFiles, () -> nowMs, HandshakeQueue::abandon);
        spareFiles = 12_000;
        List<Channel> herd =
                Stream.generate(() -> enter("192.0.2.1")).limit(12_000).toList();
        assertThat(herd).allMatch(Channel::isOpen);

        spareFiles = -1;
        nowMs += 1_000;
        for (int i = 0; i < 100; i++) {
            enter("192.0.2.2");
        }

        assertThat(herd.stream().filter(Channel::isOpen).count()).isEqualTo(11_900);
    }

    private Channel enter(String host) {
        Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance()) {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(host, 1);
            }
        };
        lobby.enter(channel);
        return channel;
    }
}
