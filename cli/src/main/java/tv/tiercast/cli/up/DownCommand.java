package tv.tiercast.cli.up;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tv.tiercast.runtime.BadInputException;

/** It takes the folder and not the machine's file, since a wrong file is the usual reason why nodes have no supervisor. */
@Command(name = "down", description = "Stops the nodes that have outlived 'tiercast up'.")
public final class DownCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FOLDER",
            defaultValue = SiteFile.USUAL_FOLDER,
            description = "The 'folder' of the machine's file.")
    private Path folder;

    @Override
    public Integer call() throws IOException {
        if (!stopNodesOf(folder)) {
            throw new BadInputException("'tiercast up' has never used the folder " + folder);
        }
        return 0;
    }

    /** Returns false if no node was ever started there. */
    static boolean stopNodesOf(Path folder) throws IOException {
        if (Files.notExists(MachineLock.lockIn(folder))) {
            return false;
        }
        try (MachineLock run = new MachineLock(folder)) {
            run.stop(new Supervisor(run.processes(new HeapShares(0, List.of()), () -> 0)));
        }
        return true;
    }
}
