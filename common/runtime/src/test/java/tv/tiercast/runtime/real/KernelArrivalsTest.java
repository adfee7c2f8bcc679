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
import tv.tiercast.runtime.Loop;

class KernelArrivalsTest {
    private static final long APART_MS = 100;

    private final CompletableFuture<KernelArrivals> arrivals = new CompletableFuture<>();
    private final BlockingQueue<Long> arrivalsUs = new LinkedBlockingQueue<>();

    @Test
    void aDatagramKeepsItsOwnTimeWhenALaterOneWaitsBehindIt() throws Exception {
        try (RealPlatform platform = RealPlatform.withoutLinks();
                DatagramSocket agent = new DatagramSocket()) {
            Loop loop = platform.newLoop("viewers");
            RealDatagramPort port = (RealDatagramPort) platform.network()
                    .bind(
                            Address.loopback(0),
                            loop,
                            (from, data, length) ->
                                    arrivalsUs.add(arrivals.join().arrivedUs()));
            assumeTrue(port.descriptor() != RealDatagramPort.NO_DESCRIPTOR);
            arrivals.complete(new KernelArrivals(port));
            CompletableFuture<Void> busy = new CompletableFuture<>();
            loop.execute(busy::join);
            Thread.sleep(APART_MS); // the kernel also takes a moment to begin stamping

            DatagramPacket packet =
                    new DatagramPacket(new byte[1], 1, port.address().resolve());
            agent.send(packet);
            Thread.sleep(APART_MS);
            agent.send(packet);
            busy.complete(null);

            long firstUs = arrivalsUs.take();
            assertThat(arrivalsUs.take() - firstUs).isGreaterThan(APART_MS * 1_000 / 2);
        }
    }
}
