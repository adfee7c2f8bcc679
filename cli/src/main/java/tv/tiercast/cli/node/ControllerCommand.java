package tv.tiercast.cli.node;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;
import tv.tiercast.api.server.ApiServer;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.cli.HeapHeadroom;
import tv.tiercast.cli.Main;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.cli.WarmStart;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.ControllerSettings;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.history.ControllerHistory;
import tv.tiercast.history.HistorySettings;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.RemovedException;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "controller",
        description = {
            "Runs a controller, which stores the sites' decisions, and serves the API and the console.",
            "It listens at the three addresses that the cluster lists for it. A founding controller needs"
                    + " 'tiercast init' once; any other starts with an empty folder and --peer."
        })
public final class ControllerCommand implements Runnable {
    /** With room for garbage, at some 700 viewers a site. */
    private static final long HEAP_BYTES_PER_SITE = 200_000;

    @Spec
    private CommandSpec spec;

    @ParentCommand
    private Main main;

    @Option(
            names = "--keys",
            required = true,
            paramLabel = "DIR",
            description = "The controller's folder from 'tiercast keys'. Its certificate gives its number.")
    private Path keys;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where its log and snapshots live.")
    private Path data;

    @Option(
            names = "--peer",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Peer ports of other controllers, from which an empty folder is filled, and with"
                    + " which any other is compared.")
    private List<Address> peers = new ArrayList<>();

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "Listen on this host, such as 0.0.0.0, in place of the listed ones.")
    private @Nullable String bind;

    @Option(
            names = "--route",
            paramLabel = "LISTED=DIALLED",
            description = "Reach another controller's peer port through a different address, such as a proxy.")
    private Map<Address, Address> routes = new LinkedHashMap<>();

    @Mixin
    private HistoryOptions historyOptions;

    @Override
    public void run() {
        HistorySettings kept = historyOptions.settings(data);
        HeapHeadroom headroom = HeapHeadroom.keep();
        SoftHeapLimit softLimit = new SoftHeapLimit(Runtime.getRuntime().maxMemory(), headroom::suppliedBytes);
        WarmStart.beside(RealPlatform::loadLibraries);
        WarmStart.beside(softLimit::follow);
        WarmStart.beside(() -> WarmStart.loadModuleOf(ClusterSettings.class));
        Credentials credentials = Credentials.load(keys);
        int id = ClusterInit.controllerId(keys, credentials);
        Address listen = bind == null ? null : new Address(bind, 0);
        ControllerSettings settings = new ControllerSettings(
                new ClusterSettings(id, data, listen, peers, routes),
                listen,
                new Queries(),
                ClusterInit.foundingKey(keys));
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            historyOptions.lockFolder(platform);
            ControllerHistory history = new ControllerHistory(kept, platform::wallMs, HistoryMain.starter());
            ControllerNode node = new ControllerNode(main.adapt(platform), settings, history.chronicler());
            history.join(node);
            Runtime.getRuntime().addShutdownHook(new Thread(history::close));
            Thread joining =
                    new Thread(() -> serveApi(platform, node, history, credentials, headroom, softLimit), "api-start");
            joining.setDaemon(true);
            joining.start();
            platform.awaitFailure();
        } catch (OperationFailedException e) {
            if (!(e.getCause() instanceof RemovedException)) {
                throw e;
            }
            spec.commandLine().getOut().println(e.getMessage());
        }
    }

    /** Waits until the node has its addresses and its shards, which may never happen if it fails first. */
    private void serveApi(
            RealPlatform platform,
            ControllerNode node,
            ControllerHistory history,
            Credentials credentials,
            HeapHeadroom headroom,
            SoftHeapLimit softLimit) {
        try {
            Address listed = node.membership().join().apiAddress();
            ApiServer.start(node, history, credentials, keys, bind == null ? listed : new Address(bind, listed.port()));
            ReadyFile.announce(spec, "API at " + listed);
            long sites = node.operator().settings().getConfig().getSitesCount();
            softLimit.makeRoomFor(node::viewers);
            headroom.expect(() -> Math.max(HEAP_BYTES_PER_SITE * sites, softLimit.dueBytes()));
            WarmStart.begin(ControllerNode.class, ClusterSettings.class);
        } catch (RuntimeException e) {
            platform.fail("the API did not start", e);
        }
    }
}
