package tv.tiercast.runtime;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Syncing a file does not sync its name: that belongs to its folder, whose own name belongs to the one above. */
public final class Folders {
    private Folders() {}

    /** Creates the folder and any missing above it, so that they survive a power loss. */
    public static void createDurably(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    /** Makes all creating, renaming and deleting in the folder durable. */
    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }
}
