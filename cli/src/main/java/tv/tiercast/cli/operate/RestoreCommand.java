package tv.tiercast.cli.operate;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.service.RestoredAccess;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.cli.Screen;
import tv.tiercast.controller.operator.Settings;

@Command(
        name = "restore",
        description = {
            "Creates a controller's data folder from a backup, after the loss of the cluster's disks.",
            "",
            "Stop every controller first. Run this for each of them, with the same backup and options, then start"
                    + " them. Each site hands back its ledger, its own settings and the channels."
        })
public final class RestoreCommand implements Runnable {
    private static final String LOSS =
            "Of the changes since the backup, sites hand back what they hold. The rest is lost: new API tokens, changes to"
                    + " the controllers, audit entries, and whatever no site had heard of, such as a pending budget.";

    @Parameters(paramLabel = "FILE", description = "What 'tiercast backup' wrote.")
    private Path file;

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
        Backup.Builder backup = JsonFiles.read(file, Backup.newBuilder());
        Settings restored = ClusterInit.restore(keys, data, backup.build(), without, revoked, keptTokens);
        spec.commandLine()
                .getOut()
                .println("Created " + data + " from the backup of " + Screen.time(backup.getWallMs())
                        + ", for controllers "
                        + backup.getControllersList().stream()
                                .map(ControllerAddresses::getId)
                                .filter(id -> !without.contains(id))
                                .toList());
        if (backup.hasMayLack()) {
            spec.commandLine()
                    .getOut()
                    .println("The backup was taken without a quorum, and may lack " + backup.getMayLack() + ".");
        }
        if (restored.getFormerPeersCount() > 0) {
            spec.commandLine()
                    .getOut()
                    .println("Take " + String.join(", ", restored.getFormerPeersList())
                            + " out of --peer, unless controllers"
                            + " will run there again. A cluster of one waits for every peer when it restarts.");
        }
        spec.commandLine().getOut().println(LOSS);
        RestoredAccess.warnings(restored).forEach(spec.commandLine().getOut()::println);
    }
}
