package tv.tiercast.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;

class DatedReaderTest {
    private static final long APART_MS = 100;

    private record Heard(int senderPort, int first, long waitedUs) {}

    private final CompletableFuture<DatagramPort> port = new CompletableFuture<>();
    private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();

    @Test
    void aDatagramKeepsItsOwnTimeWhenALaterOneWaitsBehindIt() throws Exception {
        try (RealPlatform platform = RealPlatform.withoutLinks();
                DatagramSocket agent = new DatagramSocket()) {
            CompletableFuture<Void> busy = openBusyPort(platform);
            Thread.sleep(APART_MS); // the kernel also takes a moment to begin stamping

            send(agent, 0);
            Thread.sleep(APART_MS);
            send(agent, 1);
            busy.complete(null);

            assertThat(heard.take().waitedUs).isGreaterThan(APART_MS * 1_000 / 2);
        }
    }

    @Test
    void eachOfSeveralBatchesComesInOrderAndWithItsSender() throws Exception {
        try (RealPlatform platform = RealPlatform.withoutLinks();
                DatagramSocket owner = new DatagramSocket();
                DatagramSocket standby = new DatagramSocket()) {
            CompletableFuture<Void> busy = openBusyPort(platform);
            int count = DatagramBatch.MAX_SIZE + 3;
            for (int i = 0; i < count; i++) {
                send(i % 3 == 0 ? standby : owner, i);
            }
            busy.complete(null);

            for (int i = 0; i < count; i++) {
                assertThat(heard.take())
                        .extracting(Heard::senderPort, Heard::first)
                        .containsExactly((i % 3 == 0 ? standby : owner).getLocalPort(), i);
            }
        }
    }

    /** Its loop reads nothing until the result is completed. */
    private CompletableFuture<Void> openBusyPort(RealPlatform platform) {
        assumeTrue(Transport.EPOLL);
        Loop loop = platform.newLoop("viewers");
        port.complete(platform.network()
                .bind(
                        Address.loopback(0),
                        loop,
                        (from, data, length) -> heard.add(
                                new Heard(from.getPort(), data[0], port.join().waitedUs()))));
        port.join().noteWaits();
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> busy = new CompletableFuture<>();
        loop.execute(() -> {
            held.complete(null);
            busy.join();
        });
        held.join();
        return busy;
    }

    private void send(DatagramSocket from, int first) throws Exception {
        from.send(new DatagramPacket(
                new byte[] {(byte) first}, 1, port.join().address().resolve()));
    }
}
