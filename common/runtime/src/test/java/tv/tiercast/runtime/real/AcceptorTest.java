package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class AcceptorTest {
    @Test
    void pausesWhenItCannotAcceptAndThenGoesOn() {
        EmbeddedChannel listener = new EmbeddedChannel(new Acceptor(accepted -> {}));
        listener.freezeTime();

        listener.pipeline().fireExceptionCaught(new IOException("Too many open files"));
        assertThat(listener.config().isAutoRead()).isFalse();

        listener.advanceTimeBy(Acceptor.PAUSE_S, SECONDS);
        listener.runPendingTasks();
        assertThat(listener.config().isAutoRead()).isTrue();
    }

    @Test
    void closesAConnectionThatItCannotSetUp() {
        EmbeddedChannel listener = new EmbeddedChannel(new Acceptor(accepted -> {
            throw new IllegalStateException("unusable keys");
        }));
        Channel connection = new NioSocketChannel();

        listener.writeInbound(connection);

        assertThat(connection.isOpen()).isFalse();
    }
}
