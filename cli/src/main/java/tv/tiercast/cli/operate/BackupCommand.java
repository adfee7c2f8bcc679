package tv.tiercast.cli.operate;

import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.BackupRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "backup",
        description = {
            "Saves a running cluster's configuration, budgets, tokens and ticket keys.",
            "",
            "The file holds secrets. Viewers' assignments are not in it: each site keeps its own."
                    + " Without a quorum the command fails, and leaves the file alone."
        })
public final class BackupCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "Where to save it.")
    private Path file;

    @Option(
            names = "--without-quorum",
            description = "Save what a lone controller has, into a new file. It says what that may lack.")
    private boolean withoutQuorum;

    @Override
    int run(OperatorClient client) {
        if (withoutQuorum && Files.exists(file)) {
            throw new BadInputException(file + " exists, and may be the last whole backup; name a new file");
        }
        Backup backup = client.call(
                Endpoints.BACKUP,
                BackupRequest.newBuilder().setWithoutQuorum(withoutQuorum).build());
        JsonFiles.write(file, backup);
        return show(backup.toBuilder().clearSettings().build(), (saved, screen) -> {
            screen.line("Wrote " + file);
            if (saved.hasMayLack()) {
                screen.line("It was taken without a quorum, and may lack " + saved.getMayLack() + ".");
            }
        });
    }
}
