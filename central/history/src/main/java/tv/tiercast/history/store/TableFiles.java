package tv.tiercast.history.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold some of a table's rows, each row once.
 *
 * @param draft one of them that has the rows that are not written yet. Closing deletes it.
 */
public record TableFiles(List<Path> paths, @Nullable Path draft) implements AutoCloseable {
    @Override
    public void close() throws IOException {
        if (draft != null) {
            Files.deleteIfExists(draft);
        }
    }
}
