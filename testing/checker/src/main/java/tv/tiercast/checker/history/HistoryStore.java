package tv.tiercast.checker.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/** Where a history's files are kept. Any thread may use it. */
public interface HistoryStore {
    /** The history of the run whose folder this is; the files are in its {@code history} folder. */
    static HistoryStore inRunFolder(Path runFolder) {
        return new FolderStore(runFolder.resolve("history"));
    }

    static HistoryStore inMemory() {
        return new MemoryStore();
    }

    /** Creates or replaces a file. */
    OutputStream create(String name) throws IOException;

    InputStream open(String name) throws IOException;

    /** The files' names, sorted. */
    List<String> names() throws IOException;
}
