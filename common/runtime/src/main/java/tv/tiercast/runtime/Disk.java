package tv.tiercast.runtime;

import java.io.IOException;
import java.util.List;

/** One flat folder. Creating, renaming and deleting are durable only after {@link #syncFolder}. */
public interface Disk {
    /** Opens a file, creating it if it is missing. */
    DiskFile open(String name) throws IOException;

    /** The files' names, sorted. */
    List<String> list() throws IOException;

    /** Replaces {@code to} atomically. */
    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    void syncFolder() throws IOException;

    long freeBytes() throws IOException;
}
