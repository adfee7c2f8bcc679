package tv.tiercast.runtime.keys;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import tv.tiercast.runtime.Folders;

/** Writes files that only their owner may read. */
public final class SecretFiles {
    private SecretFiles() {}

    /** Replaces the file in one step, creating its folder if need be. It is durable once this returns. */
    public static void write(Path file, String text) {
        try {
            Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
            Folders.createDurably(folder);
            Path draft = Files.createTempFile(folder, ".new", ""); // mode 0600
            try {
                Files.writeString(draft, text, StandardOpenOption.SYNC);
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            Folders.sync(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
