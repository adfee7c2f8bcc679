package tv.tiercast.controller.link;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.datagram.Probes;
import tv.tiercast.protocol.site.ProbeKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** Echoes agents' {@link Probes}, each once, on the UDP port that has the site port's number. */
final class ProbePort {
    private static final class Prober {
        final ProbeKey key;
        long newestMs;

        Prober(ProbeKey key) {
            this.key = key;
        }
    }

    private final Platform platform;
    private final Map<Long, Prober> probers = new ConcurrentHashMap<>();
    private volatile @Nullable DatagramPort port;

    ProbePort(Platform platform) {
        this.platform = platform;
    }

    /** Call it before any key is issued. */
    void bind(Address address, Loop loop) {
        DatagramPort bound = platform.network().bind(address, loop, this::onDatagram);
        bound.markAsControl();
        port = bound;
    }

    /** Any thread may call it. */
    ProbeKey issueKey() {
        ProbeKey key = ProbeKey.newBuilder()
                .setId(platform.randomLong())
                .setKey0(platform.randomLong())
                .setKey1(platform.randomLong())
                .build();
        probers.put(key.getId(), new Prober(key));
        return key;
    }

    /** Any thread may call it. */
    void withdraw(ProbeKey key) {
        probers.remove(key.getId());
    }

    private void onDatagram(InetSocketAddress from, byte[] data, int length) {
        Prober prober = probers.get(Probes.keyId(data));
        if (prober != null
                && Probes.verify(Probes.PROBE, prober.key, data, length)
                && Probes.agentMs(data) > prober.newestMs) {
            prober.newestMs = Probes.agentMs(data);
            byte[] echo = Probes.write(Probes.ECHO, prober.key, prober.newestMs);
            requireNonNull(port).replyPort().send(from, echo, echo.length);
        }
    }
}
