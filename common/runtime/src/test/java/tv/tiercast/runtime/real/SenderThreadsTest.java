package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BurstSender.Datagram;
import tv.tiercast.runtime.DatagramPort;

class SenderThreadsTest {
    private record Heard(int fromPort, int value, int length) {}

    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final RealLoop loop = platform.newLoop("ports");
    private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
    private final DatagramPort port = platform.network().bind(Address.loopback(0), loop, (from, data, length) -> {});
    private final InetSocketAddress viewer = platform.network()
            .bind(
                    Address.loopback(0),
                    loop,
                    (from, data, length) -> heard.add(new Heard(from.getPort(), data[0], length)))
            .address()
            .resolve();

    @BeforeEach
    void needsLinux() {
        assumeTrue(Transport.EPOLL);
    }

    @AfterEach
    void stop() {
        platform.close();
    }

    @Test
    void eachDatagramLeavesOnceFromItsPort() throws Exception {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        platform.network().bursts().send(burst(1, 100), () -> sent.complete(null));
        sent.get(10, SECONDS);

        List<Heard> all = new ArrayList<>();
        while (all.size() < 100) {
            all.add(heard.poll(10, SECONDS));
        }
        assertThat(all)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 100)
                        .mapToObj(value -> new Heard(port.address().port(), value, value))
                        .toList());
    }

    @Test
    void aSmallBurstOvertakesALargeOne() throws Exception {
        SenderThreads one = new SenderThreads(1, () -> {});
        CompletableFuture<Void> busy = new CompletableFuture<>();
        BlockingQueue<String> finished = new LinkedBlockingQueue<>();
        one.send(burst(1, 1), busy::join);
        one.send(burst(1, 60), () -> finished.add("large"));
        one.send(burst(1, 30), () -> finished.add("small"));
        busy.complete(null);

        assertThat(List.of(finished.take(), finished.take())).containsExactly("small", "large");
        one.stop();
    }

    @Test
    void aRepeatWaitsForEveryOtherBurst() throws Exception {
        SenderThreads one = new SenderThreads(1, () -> {});
        CompletableFuture<Void> busy = new CompletableFuture<>();
        one.send(burst(1, 1), busy::join);
        one.sendLast(burst(2, 2));
        one.send(burst(3, 70), () -> {});
        busy.complete(null);

        for (int others = 0; others < 69; others++) {
            assertThat(heard.take().value).isNotEqualTo(2);
        }
        assertThat(heard.take().value).isEqualTo(2);
        one.stop();
    }

    @Test
    void aBurstMayMixPortsAndGoesOnPastADatagramThatCannotBeSent() throws Exception {
        DatagramPort other = platform.network().bind(Address.loopback(0), loop, (from, data, length) -> {});
        InetSocketAddress nowhere = new InetSocketAddress(viewer.getAddress(), 0);

        platform.network()
                .bursts()
                .send(
                        List.of(
                                new Datagram(port, nowhere, new byte[] {1}),
                                new Datagram(port, viewer, new byte[] {2}),
                                new Datagram(other, viewer, new byte[] {3})),
                        () -> {});

        assertThat(List.of(heard.take(), heard.take()))
                .containsExactly(
                        new Heard(port.address().port(), 2, 1),
                        new Heard(other.address().port(), 3, 1));
    }

    @Test
    void aClosedPortSendsNothing() throws Exception {
        port.close();
        CompletableFuture.runAsync(() -> {}, loop).join();
        DatagramPort next = platform.network().bind(Address.loopback(0), loop, (from, data, length) -> {});
        CompletableFuture<Void> sent = new CompletableFuture<>();

        platform.network().bursts().send(burst(1, 5), () -> sent.complete(null));
        sent.get(10, SECONDS);
        loop.execute(() -> next.send(viewer, new byte[] {9}, 1));

        assertThat(heard.take().value).isEqualTo(9);
    }

    private List<Datagram> burst(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(value -> {
                    byte[] bytes = new byte[value];
                    bytes[0] = (byte) value;
                    return new Datagram(port, viewer, bytes);
                })
                .toList();
    }
}
