package tv.tiercast.controller.link;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tv.tiercast.protocol.datagram.Probes;
import tv.tiercast.protocol.site.ProbeKey;
import tv.tiercast.runtime.DatagramPort;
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

    ProbePort(Platform platform) {
        this.platform = platform;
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

    void onDatagram(DatagramPort port, InetSocketAddress from, byte[] data, int length) {
        Prober prober = probers.get(Probes.keyId(data));
        if (prober != null
                && Probes.verify(Probes.PROBE, prober.key, data, length)
                && Probes.agentMs(data) > prober.newestMs) {
            prober.newestMs = Probes.agentMs(data);
            byte[] echo = Probes.write(Probes.ECHO, prober.key, prober.newestMs);
            port.replyPort().send(from, echo, echo.length);
        }
    }
}
