package tv.tiercast.runtime.real;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;

class BundlesTest {
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

    @Test
    void bundledDatagramsArriveOneByOneAtTheirOwnAddresses() throws InterruptedException {
        // More of one length than a bundle holds, then more lengths than there are bundles.
        List<String> texts = IntStream.range(0, 120)
                .mapToObj(i -> (100 + i) + "x".repeat(Math.max(0, i - 70)))
                .toList();
        try (RealPlatform platform = RealPlatform.withoutLinks()) {
            Loop loop = platform.newLoop("test");
            InetSocketAddress one = listen(platform, loop, "one ");
            InetSocketAddress other = listen(platform, loop, "other ");
            DatagramPort sender = platform.network().bind(Address.loopback(0), loop, (from, data, length) -> {});
            loop.execute(() -> texts.forEach(text -> {
                sender.sendBundled(one, text.getBytes(US_ASCII), text.length());
                sender.sendBundled(other, text.getBytes(US_ASCII), text.length());
            }));

            List<String> expected = new ArrayList<>();
            List<String> got = new ArrayList<>();
            texts.forEach(text -> expected.addAll(List.of("one " + text, "other " + text)));
            while (got.size() < expected.size() && !got.contains(null)) {
                got.add(heard.poll(1, MINUTES));
            }
            assertThat(got).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private InetSocketAddress listen(RealPlatform platform, Loop loop, String name) {
        return platform.network()
                .bind(
                        Address.loopback(0),
                        loop,
                        (from, data, length) -> heard.add(name + new String(data, 0, length, US_ASCII)))
                .address()
                .resolve();
    }
}
