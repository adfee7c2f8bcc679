package tv.tiercast.history.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that hold some of a table's rows, each row once. */
public final class TableFiles implements AutoCloseable {
    private final HistoryFolder folder;
    private final List<HistoryFile> written;
    private final @Nullable Path draft;

    /** @param draft has the rows that are not written yet. Closing deletes it. */
    TableFiles(HistoryFolder folder, List<HistoryFile> written, @Nullable Path draft) {
        this.folder = folder;
        this.written = written;
        this.draft = draft;
    }

    /** It reads them whole. */
    public List<Path> verifiedPaths() throws IOException {
        return Stream.concat(folder.verified(written).stream(), Stream.ofNullable(draft))
                .toList();
    }

    @Override
    public void close() throws IOException {
        if (draft != null) {
            Files.deleteIfExists(draft);
        }
    }
}
