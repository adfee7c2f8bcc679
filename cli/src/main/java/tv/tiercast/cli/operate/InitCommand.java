package tv.tiercast.cli.operate;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.cli.Warnings;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.replication.Cluster;

@Command(
        name = "init",
        description = {
            "Creates a controller's data folder for a new cluster.",
            "",
            "Run it once for each controller that 'keys create' named, with the same --network and --shards."
                    + " Never run it to mend a controller of an existing cluster: start that one with an empty folder."
        })
public final class InitCommand implements Runnable {
    @Option(names = "--keys", required = true, paramLabel = "DIR", description = "This controller's key folder.")
    private Path keys;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "A new or empty folder.")
    private Path data;

    @Option(
            names = "--network",
            paramLabel = "FILE",
            description = "The network's YAML file. Default: no channels and no sites until 'config apply'.")
    private @Nullable Path network;

    @Option(
            names = "--shards",
            paramLabel = "N",
            defaultValue = "" + Cluster.DEFAULT_SHARDS,
            description = "It never changes. Allow at least 3 for each controller that the cluster may grow to.")
    private int shards;

    @Spec
    private CommandSpec spec;

    @Override
    public void run() {
        NetworkConfig config = network == null ? NetworkFile.empty() : NetworkFile.read(network, new Warnings(spec));
        List<String> peers = ClusterInit.init(keys, data, shards, config).stream()
                .map(member -> member.peerAddress().toString())
                .toList();
        spec.commandLine()
                .getOut()
                .println("Created " + data + " with " + config.getSitesCount() + " sites and "
                        + config.getChannelsCount() + " channels. Start it: tiercast controller --keys " + keys
                        + " --data " + data + (peers.size() > 1 ? " --peer " + String.join(",", peers) : ""));
    }
}
