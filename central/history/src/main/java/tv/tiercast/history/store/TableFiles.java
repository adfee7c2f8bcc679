package tv.tiercast.history.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

    /** Queries that together give the rows, each with its {@code parcel}. It reads the files whole, to verify them. */
    public List<String> verifiedRows() throws IOException {
        List<Path> own = new ArrayList<>(
                folder.verified(written.stream().filter(file -> !file.copied()).toList()));
        Optional.ofNullable(draft).ifPresent(own::add);
        List<Path> copied =
                folder.verified(written.stream().filter(HistoryFile::copied).toList());
        List<String> queries = new ArrayList<>();
        if (!own.isEmpty()) {
            queries.add("SELECT *, 0::BIGINT AS parcel FROM " + SqlEngine.rowsOf(own));
        }
        if (!copied.isEmpty()) {
            queries.add("SELECT * FROM " + SqlEngine.rowsOf(copied));
        }
        return queries;
    }

    @Override
    public void close() throws IOException {
        if (draft != null) {
            Files.deleteIfExists(draft);
        }
    }
}
