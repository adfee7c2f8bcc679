package tv.tiercast.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.history.HistorySettings;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/** A controller's options for what it keeps of the past. */
final class HistoryOptions {
    @Option(
            names = "--history",
            paramLabel = "DIR",
            description = "Where its history lives, if not in 'history' in the data folder.")
    private @Nullable Path folder;

    @Option(
            names = "--history-days",
            paramLabel = "N",
            description = "How long it keeps history. With 0 it keeps none.")
    private int days = HistorySettings.USUAL_DAYS;

    @Option(
            names = "--history-gib",
            paramLabel = "N",
            description = "Past this size, the oldest history is deleted early.")
    private double gib = HistorySettings.USUAL_GIB;

    @Option(names = "--history-without-viewers", description = "Leave viewers' numbers out of the history.")
    private boolean withoutViewers;

    /** Two controllers would delete each other's files. A folder that fails stops only the history, which then warns. */
    void lockFolder(Platform platform) {
        try {
            if (folder != null) {
                platform.disk(folder);
            }
        } catch (OperationFailedException e) {
            if (!(e.getCause() instanceof IOException)) {
                throw e;
            }
        }
    }

    HistorySettings settings(Path data) {
        if (days < 0 || days > HistorySettings.MAX_DAYS) {
            throw new BadInputException("--history-days must be 0 to " + HistorySettings.MAX_DAYS);
        }
        if (!(gib >= 0.01)) {
            throw new BadInputException("--history-gib must be at least 0.01; --history-days 0 turns the history off");
        }
        return new HistorySettings(
                folder == null ? data.resolve("history") : folder, days, (long) (gib * (1 << 30)), !withoutViewers);
    }
}
