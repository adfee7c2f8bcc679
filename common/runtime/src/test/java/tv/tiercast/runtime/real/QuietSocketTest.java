package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tv.tiercast.runtime.DatagramSieve.AT_ONCE;
import static tv.tiercast.runtime.DatagramSieve.MAY_WAIT;
import static tv.tiercast.runtime.DatagramSieve.ifBits;
import static tv.tiercast.runtime.DatagramSieve.ifByte;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramBatch;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.DatagramSieve;
import tv.tiercast.runtime.OperationFailedException;

class QuietSocketTest {
    private static final DatagramSieve SIEVE =
            ifBits(0, 1, ifByte(-3, 0, AT_ONCE, MAY_WAIT), ifByte(4, 2, MAY_WAIT, AT_ONCE));
    private static final byte[] QUIET = {1, 2, 3};
    private static final byte[] URGENT = {0};

    private final RealPlatform platform = RealPlatform.withoutLinks();
    private final RealLoop loop = platform.newLoop("sieve");
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    private DatagramPort port;
    private volatile int backlog;

    @BeforeEach
    void needsALargeBuffer() throws IOException {
        try (DatagramSocket probe = new DatagramSocket()) {
            probe.setReceiveBufferSize(QuietSocket.LEAST_BUFFER_BYTES);
            assumeTrue(Transport.EPOLL && probe.getReceiveBufferSize() >= QuietSocket.LEAST_BUFFER_BYTES / 2);
        }
    }

    @AfterEach
    void stop() {
        platform.close();
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 127.0.0.1", "0.0.0.0, 127.0.0.2", "::1, ::1"})
    void whatMayWaitIsReadOnlyWhenAskedForAndAnsweredFromTheSameAddress(String bound, String written) throws Exception {
        assumeTrue(!bound.equals("::1") || NetworkInterface.getByInetAddress(InetAddress.getByName(bound)) != null);
        open(bound);
        try (DatagramSocket client = client(written)) {
            exchange(client, URGENT);
            send(client, QUIET);
            exchange(client, URGENT);
            assertThat(heard).isEmpty();

            loop.execute(port::readWaiting);
            assertThat(heard.poll(10, SECONDS)).isEqualTo("later [1, 2, 3] " + client.getLocalSocketAddress());
            assertThat(List.of(receive(client), receive(client))).containsExactlyInAnyOrder(QUIET, URGENT);
        }
        assertThatThrownBy(() -> open(bound, port.address().port())).isInstanceOf(OperationFailedException.class);
    }

    @Test
    void theKernelSortsAsTheSieveDoes() throws Exception {
        open("127.0.0.1");
        Random random = new Random(1);
        try (DatagramSocket client = client("127.0.0.1")) {
            for (int i = 0; i < 300; i++) {
                byte[] data = new byte[1 + random.nextInt(7)];
                for (int at = 0; at < data.length; at++) {
                    data[at] = (byte) random.nextInt(4);
                }
                send(client, data);
                String way = null;
                while (way == null) {
                    CompletableFuture.runAsync(port::readWaiting, loop).join();
                    way = heard.poll();
                }
                assertThat(way)
                        .startsWith((SIEVE.mayWait(data, data.length) ? "later " : "now ") + Arrays.toString(data));
            }
        }
    }

    @Test
    void onlyMoreThanUsualCountsAsABacklog() throws Exception {
        open("127.0.0.1");
        try (DatagramSocket client = client("127.0.0.1")) {
            assertThat(backlogOf(client, 200)).isEqualTo(200);
            assertThat(backlogOf(client, 200)).isZero();
            assertThat(backlogOf(client, 330)).isEqualTo(130);
        }
    }

    @Test
    void aCrowdIsHandledInOrderWithoutTheRepeatsOfThoseThatStillWait() throws Exception {
        open("127.0.0.1");
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        CompletableFuture<Void> sent = new CompletableFuture<>();
        loop.execute(() -> {
            stalled.complete(null);
            sent.join();
        });
        stalled.join();
        try (DatagramSocket client = client("127.0.0.1")) {
            for (int i = 0; i < 150; i++) {
                send(client, new byte[] {0, (byte) (i < 120 ? i : i - 30)});
            }
            send(client, URGENT);
            sent.complete(null);

            for (int i = 0; i < 120; i++) {
                assertThat(heard.poll(10, SECONDS)).startsWith("now [0, " + i + "]");
            }
            assertThat(heard.poll(10, SECONDS)).startsWith("now [0]");
            send(client, new byte[] {0, 119});
            assertThat(heard.poll(10, SECONDS)).startsWith("now [0, 119]");
        }
    }

    @Test
    void aFullBacklogHandlesItsOldestAndLosesNone() throws Exception {
        BlockingQueue<Integer> handled = new LinkedBlockingQueue<>();
        DatagramBacklog<Integer> full = new DatagramBacklog<>(loop, () -> false, handled::add);
        int count = DatagramBacklog.MOST_WAITING + 2;
        CompletableFuture.runAsync(
                        () -> {
                            IntStream.range(0, count).forEach(full::add);
                            assertThat(handled).containsExactly(0, 1);
                        },
                        loop)
                .join();

        for (int i = 0; i < count; i++) {
            assertThat(handled.poll(10, SECONDS)).isEqualTo(i);
        }
    }

    @Test
    void closingThePortFreesItsNumber() throws Exception {
        open("127.0.0.1");
        port.close();
        CompletableFuture.runAsync(port::readWaiting, loop).join();
        CompletableFuture.runAsync(() -> {}, loop).join();

        try (DatagramSocket next = new DatagramSocket(port.address().resolve())) {
            assertThat(next.isBound()).isTrue();
        }
    }

    private int backlogOf(DatagramSocket client, int count) throws Exception {
        for (int i = 0; i < count; i++) {
            send(client, QUIET);
        }
        send(client, URGENT);
        assertThat(heard.poll(10, SECONDS)).startsWith("now");
        loop.execute(port::readWaiting);
        for (int i = 0; i < count; i++) {
            assertThat(heard.poll(10, SECONDS)).startsWith("later");
        }
        return backlog;
    }

    private void open(String host) {
        open(host, 0);
    }

    private void open(String host, int number) {
        port = platform.network()
                .bind(new Address(host, number), loop, (from, data, length) -> echo("now", from, data, length));
        CompletableFuture.runAsync(() -> port.letWait(SIEVE, this::onBatch), loop)
                .join();
    }

    private void onBatch(DatagramBatch batch, int behind) {
        backlog = behind;
        for (int i = 0; i < batch.size(); i++) {
            boolean agrees = batch.fingerprint(i) == DatagramBatch.fingerprint(batch.sender(i));
            batch.reply(i, URGENT, URGENT.length);
            echo(agrees ? "later" : "wrong fingerprint", batch.sender(i), batch.data(i), batch.length(i));
        }
    }

    private void echo(String way, InetSocketAddress from, byte[] data, int length) {
        port.replyPort().send(from, data, length);
        heard.add(way + " " + Arrays.toString(Arrays.copyOf(data, length)) + " " + from);
    }

    private DatagramSocket client(String host) throws IOException {
        DatagramSocket client = new DatagramSocket();
        client.setSoTimeout(10_000);
        client.connect(new InetSocketAddress(host, port.address().port()));
        return client;
    }

    private void exchange(DatagramSocket client, byte[] data) throws Exception {
        send(client, data);
        assertThat(heard.poll(10, SECONDS)).startsWith("now");
        assertThat(receive(client)).isEqualTo(data);
    }

    private static byte[] receive(DatagramSocket client) throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[10], 10);
        client.receive(packet);
        return Arrays.copyOf(packet.getData(), packet.getLength());
    }

    private static void send(DatagramSocket client, byte[] data) throws IOException {
        client.send(new DatagramPacket(data, data.length));
    }
}
