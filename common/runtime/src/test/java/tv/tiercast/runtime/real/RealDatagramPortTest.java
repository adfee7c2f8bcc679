package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.OperationFailedException;

class RealDatagramPortTest {
    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final RealLoop loop = platform.newLoop("echo");
    private final BlockingQueue<Integer> inARow = new LinkedBlockingQueue<>();
    private final DatagramPort port = platform.network().bind(new Address("0.0.0.0", 0), loop, this::echo);

    @AfterEach
    void stop() {
        platform.close();
    }

    /** Linux has all of 127/8, and its route would send every reply from 127.0.0.1. */
    @Test
    void aPortOnEveryAddressAnswersFromTheOneThatWasWrittenTo() throws IOException {
        assumeTrue(Transport.EPOLL);
        for (String host : new String[] {"127.0.0.2", "127.0.0.1", "127.0.0.3", "127.0.0.2"}) {
            try (DatagramSocket client = client(host)) {
                client.send(new DatagramPacket(new byte[] {7}, 1));
                DatagramPacket reply = new DatagramPacket(new byte[1], 1);
                client.receive(reply);
                assertThat(reply.getAddress().getHostAddress()).isEqualTo(host);
            }
        }
        assertThatThrownBy(() -> platform.network().bind(port.address(), loop, (from, data, length) -> {}))
                .isInstanceOf(OperationFailedException.class);
    }

    @Test
    void itCountsWhatPiledUpUntilTheSocketIsEmpty() throws Exception {
        try (DatagramSocket client = client("127.0.0.1")) {
            CompletableFuture<Void> stalled = new CompletableFuture<>();
            CompletableFuture<Void> sent = new CompletableFuture<>();
            loop.execute(() -> {
                stalled.complete(null);
                sent.join();
            });
            stalled.join();
            for (int i = 0; i < 300; i++) {
                client.send(new DatagramPacket(new byte[1], 1));
            }
            sent.complete(null);
            for (int i = 1; i <= 300; i++) {
                assertThat(inARow.poll(10, SECONDS)).isEqualTo(i);
            }
            CompletableFuture.runAsync(() -> {}, loop).join();
            client.send(new DatagramPacket(new byte[1], 1));
            assertThat(inARow.poll(10, SECONDS)).isEqualTo(1);
        }
    }

    private DatagramSocket client(String host) throws IOException {
        DatagramSocket client = new DatagramSocket();
        client.setSoTimeout(10_000);
        client.connect(new InetSocketAddress(host, port.address().port()));
        return client;
    }

    private void echo(InetSocketAddress from, byte[] data, int length) {
        inARow.add(port.readInARow());
        if (data[0] != 0) {
            port.replyPort().send(from, data, length);
        }
    }
}
