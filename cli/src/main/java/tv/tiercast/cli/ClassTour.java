package tv.tiercast.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import tv.tiercast.cli.rehearsal.ShadowSite;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.keys.Credentials;

/**
 * Starts each kind of node once, on loopback and with keys of its own, so that the JVM can list the classes that they
 * load. {@code bin/class-archive.sh} runs it.
 */
public final class ClassTour {
    private static final int CUTS = 6;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private ClassTour() {}

    /** Takes the folder, and "cluster" for all nodes or "site" for a site's. The second needs the keys that the first leaves there. */
    public static void main(String[] args) throws IOException {
        Path keys = Path.of(args[0], "keys");
        if (args[1].equals("cluster")) {
            tourCluster(keys, "--data=" + Path.of(args[0], "data"));
        }
        tourSite(keys);
        System.exit(0);
    }

    private static void tourSite(Path keys) {
        for (String node : List.of("agent", "forwarder")) {
            require(node, "--version");
        }
        ShadowSite.play(Credentials.load(keys.resolve("controller-0")), CUTS, false);
    }

    private static void tourCluster(Path keys, String data) throws IOException {
        String controller = "--keys=" + keys.resolve("controller-0");
        require("keys", "create", keys.toString(), "--controller=" + Address.LOOPBACK + ":" + freePorts());
        require("init", controller, data, "--shards=1");
        new Thread(() -> System.exit(run("controller", controller, data))).start();
        List.of(SiteRecord.class, Ledger.class, ControllerNode.class, ClusterSettings.class)
                .forEach(WarmStart::loadModuleOf);
        Instant deadline = Instant.now().plus(PATIENCE);
        while (run("sites", "--cluster=" + keys.resolve("cluster.json")) != 0) {
            if (Instant.now().isAfter(deadline)) {
                System.exit(1);
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    private static void require(String... command) {
        if (run(command) != 0) {
            System.exit(1);
        }
    }

    private static int run(String... command) {
        return Main.commandLine(UnaryOperator.identity(), command).execute(command);
    }

    private static String freePorts() throws IOException {
        InetAddress loopback = Address.loopback(0).resolve().getAddress();
        try (ServerSocket peers = new ServerSocket(0, 1, loopback);
                ServerSocket sites = new ServerSocket(0, 1, loopback);
                ServerSocket api = new ServerSocket(0, 1, loopback)) {
            return peers.getLocalPort() + "," + sites.getLocalPort() + "," + api.getLocalPort();
        }
    }
}
