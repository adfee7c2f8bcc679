package tv.tiercast.cli.operate;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.service.RestoredAccess;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.RestoreChoices;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.cli.Screen;
import tv.tiercast.cli.Warnings;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.replication.Cluster;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "restore",
        description = {
            "Creates a controller's data folder from a backup, or without one, after the loss of the cluster's disks.",
            "",
            "Stop every controller first. Run this for each of them, with the same backup and options, then start"
                    + " them. Each site hands back its ledger, its own settings and the channels."
        })
public final class RestoreCommand implements Runnable {
    private static final String LOSS =
            "Of the changes since the backup, sites hand back what they hold. The rest is lost: new API tokens, changes to"
                    + " the controllers, audit entries, and whatever no site had heard of, such as a pending budget.";

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "What 'tiercast backup' wrote.")
    private @Nullable Path file;

    @Option(
            names = "--network",
            paramLabel = "FILE",
            description = "Without a backup: a network that lists the sites to wait for. What they hold replaces it.")
    private @Nullable Path network;

    @Option(names = "--shards", paramLabel = "N", description = "Without a backup: as for 'init'.")
    private @Nullable Integer shards;

    @Option(names = "--keys", required = true, paramLabel = "DIR", description = "This controller's key folder.")
    private Path keys;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "A new or empty folder.")
    private Path data;

    @Option(
            names = "--without",
            paramLabel = "ID",
            split = ",",
            description = "Controllers of the backup that are gone for good.")
    private List<Integer> without = new ArrayList<>();

    @Option(
            names = "--revoke",
            paramLabel = "NAME",
            split = ",",
            description = "API tokens of the backup to leave out, without waiting for a site to report.")
    private List<String> revoked = new ArrayList<>();

    @Option(
            names = "--keep",
            paramLabel = "NAME",
            split = ",",
            description = "API tokens of the backup that must work at once, even if they were revoked since.")
    private List<String> keptTokens = new ArrayList<>();

    @Spec
    private CommandSpec spec;

    @Override
    public void run() {
        RestoreChoices choices = new RestoreChoices(without, revoked, keptTokens);
        Settings restored;
        if (file != null && network == null && shards == null) {
            restored = fromBackup(JsonFiles.read(file, Backup.newBuilder()).build(), choices);
        } else if (file == null && network != null) {
            restored = ClusterInit.restore(
                    keys,
                    data,
                    requireNonNullElse(shards, Cluster.DEFAULT_SHARDS),
                    NetworkFile.read(network, new Warnings(spec)),
                    choices);
            say("Created " + data + " without a backup. The controllers and tokens of 'keys create' stand in for one.");
        } else {
            throw new BadInputException("give either a backup, or else --network and perhaps --shards");
        }
        if (restored.getFormerPeersCount() > 0) {
            say("Take " + String.join(", ", restored.getFormerPeersList()) + " out of --peer, unless controllers"
                    + " will run there again. A cluster of one waits for every peer when it restarts.");
        }
        say(LOSS);
        RestoredAccess.warnings(restored).forEach(this::say);
    }

    private Settings fromBackup(Backup backup, RestoreChoices choices) {
        Settings restored = ClusterInit.restore(keys, data, backup, choices);
        say("Created " + data + " from the backup of " + Screen.time(backup.getWallMs()) + ", for controllers "
                + backup.getControllersList().stream()
                        .map(ControllerAddresses::getId)
                        .filter(id -> !without.contains(id))
                        .toList());
        if (backup.hasMayLack()) {
            say("The backup was taken without a quorum, and may lack " + backup.getMayLack() + ".");
        }
        return restored;
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
