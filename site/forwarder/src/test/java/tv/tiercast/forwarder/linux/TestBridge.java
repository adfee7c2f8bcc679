package tv.tiercast.forwarder.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A bridge br0 with the uplink up0 and ports p0 and on, in a namespace of its own. Their far ends are feed and v0 and on. */
final class TestBridge {
    private static final String INSIDE = "inside-own-network";

    private TestBridge() {}

    /** Runs this main class again in a new namespace, unless this is that run. Returns whether it is. */
    static boolean isInside(Class<?> main, String[] args) throws Exception {
        if (args.length > 0 && args[0].equals(INSIDE)) {
            return true;
        }
        System.out.print(runInside(main, ""));
        return false;
    }

    /** The main method gets the argument as its second. */
    static String runInside(Class<?> main, String argument) throws Exception {
        return run(
                "timeout",
                "240",
                "unshare",
                "--map-root-user",
                "--net",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                INSIDE,
                argument);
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

    static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new AssertionError(command[0] + " failed: " + said);
        }
        return said;
    }
}
