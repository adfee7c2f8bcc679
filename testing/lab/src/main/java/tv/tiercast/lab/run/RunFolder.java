package tv.tiercast.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.lab.fleet.FolderOperations;
import tv.tiercast.runtime.BadInputException;

/** Where a run keeps its history, logs, keys and the nodes' disks. */
public record RunFolder(Path path, boolean temporary) {
    private static final String MARK = ".tiercast-run";
    private static final List<String> RESULTS = List.of("history", "usage.csv", "summary.json", "video");
    private static final List<String> STATE = List.of("data", "keys");

    /**
     * Makes the folder, or clears an earlier run out of it.
     *
     * @param wanted null for a temporary folder
     * @param resume keeps an earlier run's disks and logs, for a machine that rejoins a run
     */
    public static RunFolder open(@Nullable Path wanted, boolean resume) {
        try {
            Path path = wanted == null
                    ? Files.createTempDirectory("tiercast-run-")
                    : wanted.toAbsolutePath().normalize();
            if (Files.exists(path) && !Files.exists(path.resolve(MARK)) && !isEmptyFolder(path)) {
                throw new BadInputException(path + " holds something other than a run; name a new or empty folder");
            }
            Files.writeString(FolderOperations.create(path).resolve(MARK), "");
            RunFolder folder = new RunFolder(path, wanted == null);
            folder.delete(RESULTS);
            if (!resume) {
                folder.delete(STATE);
                folder.delete(List.of("logs"));
            }
            return folder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether the file lies in some run's folder. */
    public static boolean holds(Path file) {
        Path parent = file.getParent();
        return parent != null && (Files.exists(parent.resolve(MARK)) || holds(parent));
    }

    private static boolean isEmptyFolder(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.findAny().isEmpty();
        }
    }

    /** Drops the disks and keys, and all of a temporary folder unless it holds the evidence of a failure. */
    public void tidy(boolean failed) {
        if (temporary && !failed) {
            FolderOperations.delete(path);
        } else {
            delete(STATE);
        }
    }

    private void delete(List<String> names) {
        names.forEach(name -> FolderOperations.delete(path.resolve(name)));
    }
}
