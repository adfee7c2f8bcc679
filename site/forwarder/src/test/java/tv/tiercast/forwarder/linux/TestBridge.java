package tv.tiercast.forwarder.linux;

import static tv.tiercast.testing.TestNamespace.INSIDE;
import static tv.tiercast.testing.TestNamespace.run;
import static tv.tiercast.testing.TestNamespace.runInside;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A bridge br0 with the uplink up0 and ports p0 and on, in a namespace of its own. Their far ends are feed and v0 and on. */
final class TestBridge {

    private TestBridge() {}

    /** Runs this main class again in a new namespace, unless this is that run. Returns whether it is. */
    static boolean isInside(Class<?> main, String[] args) throws Exception {
        if (args.length > 0 && args[0].equals(INSIDE)) {
            return true;
        }
        System.out.print(runInside(main, ""));
        return false;
    }

    static void build(int ports) throws Exception {
        List<String> lines = new ArrayList<>(List.of(
                "link set lo up",
                "link add br0 type bridge mcast_igmp_version 3 mcast_hash_max 65536",
                "link set br0 up",
                "link add up0 master br0 up type veth peer name feed",
                "link set feed up",
                "addr add 192.0.2.1 dev feed"));
        for (int port = 0; port < ports; port++) {
            lines.add("link add p" + port + " master br0 up type veth peer name v" + port);
            lines.add("link set v" + port + " up");
        }
        Path batch = Files.write(Files.createTempFile("bridge", ".ip"), lines);
        run("ip", "-batch", batch.toString());
        Files.delete(batch);
    }
}
