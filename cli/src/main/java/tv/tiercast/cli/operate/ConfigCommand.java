package tv.tiercast.cli.operate;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.ConfigHistory;
import tv.tiercast.api.model.ConfigRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.cli.Screen;
import tv.tiercast.cli.Warnings;
import tv.tiercast.config.network.NetworkExport;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "config",
        description = "Checks, previews, applies, exports and rolls back the network's configuration.",
        subcommands = {
            ConfigCommand.Validate.class,
            ConfigCommand.Diff.class,
            ConfigCommand.Apply.class,
            ConfigCommand.Export.class,
            ConfigCommand.History.class,
            ConfigCommand.Rollback.class
        })
public final class ConfigCommand {
    private static final String FILE = "The network's YAML file.";

    private ConfigCommand() {}

    @Command(
            name = "validate",
            description = "Checks a network file, and the tables and manifests that it names. Needs no cluster.")
    static final class Validate implements Runnable {
        @Parameters(paramLabel = "FILE", description = FILE)
        private Path file;

        @Option(names = "--json", description = "Print the configuration as the API takes it.")
        private boolean json;

        @Spec
        private CommandSpec spec;

        @Override
        public void run() {
            NetworkConfig network = NetworkFile.readAsWritten(file, new Warnings(spec));
            int tiers = network.getChannelsList().stream()
                    .mapToInt(ChannelConfig::getTiersCount)
                    .sum();
            spec.commandLine()
                    .getOut()
                    .println(
                            json
                                    ? JsonWriter.pretty(network)
                                    : file + " is valid: " + network.getSitesCount() + " sites, "
                                            + network.getChannelsCount() + " channels with " + tiers + " tiers, "
                                            + network.getDevicesCount() + " devices");
        }
    }

    @Command(
            name = "diff",
            description = "Shows what a network file would change, and how many viewers it would move or park.")
    static final class Diff extends ConfigChangeCommand {
        @Parameters(paramLabel = "FILE", description = FILE)
        private Path file;

        @Override
        int run(OperatorClient client) {
            return show(preview(client, fromFile(file, client, spec)), ConfigChangeCommand::print);
        }
    }

    @Command(
            name = "apply",
            description =
                    "Shows the same preview as 'diff', then applies the file to the running cluster as a new version.")
    static final class Apply extends ConfigChangeCommand.Applying {
        @Parameters(paramLabel = "FILE", description = FILE)
        private Path file;

        @Override
        ConfigChange.Builder change(OperatorClient client) {
            return fromFile(file, client, spec);
        }
    }

    @Command(name = "rollback", description = "Previews an earlier version, then applies it as a new one.")
    static final class Rollback extends ConfigChangeCommand.Applying {
        @Parameters(
                arity = "0..1",
                paramLabel = "VERSION",
                description = "One that 'config history' lists. Default: the last with another network.")
        private @Nullable Long version;

        @Override
        ConfigChange.Builder change(OperatorClient client) {
            if (version != null) {
                return ConfigChange.newBuilder().setRollBackTo(version);
            }
            ConfigHistory kept = client.call(Endpoints.CONFIG_HISTORY);
            if (kept.getPreviousNetwork() == 0) {
                throw new OperationFailedException("no earlier version that is kept has another network");
            }
            return ConfigChange.newBuilder()
                    .setRollBackTo(kept.getPreviousNetwork())
                    .setBaseVersion(kept.getVersions(0).getVersion());
        }
    }

    @Command(name = "export", description = "Prints the running configuration as one network file.")
    static final class Export extends ClientCommand {
        @Parameters(arity = "0..1", paramLabel = "VERSION", description = "An earlier version instead.")
        private @Nullable Long version;

        @Override
        int run(OperatorClient client) {
            ConfigRequest request = ConfigRequest.newBuilder()
                    .setVersion(version == null ? 0 : version)
                    .build();
            return show(
                    client.call(Endpoints.CONFIG, request),
                    (network, screen) -> NetworkExport.toYaml(network).lines().forEach(screen::line));
        }
    }

    @Command(name = "history", description = "Lists the versions that can be rolled back to.")
    static final class History extends ClientCommand {
        @Override
        int run(OperatorClient client) {
            return show(
                    client.call(Endpoints.CONFIG_HISTORY),
                    (history, screen) -> screen.table(
                            ">VERSION|>SITES|>CHANNELS|WHEN|WHO|WHAT",
                            history.getVersionsList(),
                            kept -> List.of(
                                    kept.getVersion(),
                                    kept.getSites(),
                                    kept.getChannels(),
                                    kept.hasApplied()
                                            ? Screen.time(kept.getApplied().getWallMs())
                                            : "",
                                    kept.getApplied().getWho(),
                                    kept.getApplied().getDetail())));
        }
    }

    /** Connects while the file is read: each takes a good part of a second in a new JVM. */
    private static ConfigChange.Builder fromFile(Path file, OperatorClient client, CommandSpec spec) {
        client.connect();
        return ConfigChange.newBuilder().setConfig(NetworkFile.readAsWritten(file, new Warnings(spec)));
    }
}
