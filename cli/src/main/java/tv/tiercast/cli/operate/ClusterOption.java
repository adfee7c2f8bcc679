package tv.tiercast.cli.operate;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;

/** Names the cluster that a command talks to. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "The cluster's profile. Default: $TIERCAST_CLUSTER, or else ~/.config/tiercast/cluster.json,"
                    + " which 'demo --keep' writes.")
    private @Nullable Path file;

    public Path file() {
        return ClientProfile.locate(file);
    }

    public OperatorClient client() {
        return new OperatorClient(
                ClientProfile.load(file()), file().toAbsolutePath().getParent());
    }
}
