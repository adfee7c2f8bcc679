package tv.tiercast.runtime.keys;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Folders;

/** Writes files that only their owner may read. */
public final class SecretFiles {
    private static final String LOCK = ".keys-lock";

    /** A file lock keeps out only other processes. */
    private static final Striped<Lock> TURNS = Striped.lazyWeakLock(1 << 16);

    private SecretFiles() {}

    /** Runs one writer of a folder at a time. */
    public static <T> T locked(Path folder, Supplier<T> writer) {
        try {
            Lock turn = TURNS.get(folder.toRealPath());
            turn.lock();
            try (FileChannel lock =
                    FileChannel.open(folder.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                return writer.get();
            } finally {
                turn.unlock();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces the file in one step, creating its folder if need be. It is durable once this returns. */
    public static void write(Path file, String text) {
        write(file, text, false);
    }

    static void write(Path file, String text, boolean readByAll) {
        try {
            Path draft = newDraft(file);
            try {
                if (readByAll) {
                    Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
                }
                Files.writeString(draft, text, StandardOpenOption.SYNC);
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            Folders.sync(folderOf(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Writes files that belong together. A new folder appears whole or not at all. In one that exists, nothing is
     * replaced until all of them are on the disk. The caller keeps other writers out.
     */
    static void writeAll(Path folder, Map<String, String> textByName) {
        try {
            Path parent = folderOf(folder);
            boolean exists = Files.exists(folder);
            Path draft = (exists ? folder : parent).resolve(".new-" + folder.getFileName());
            textByName.forEach((name, text) -> write(draft.resolve(name), text));
            if (exists) {
                for (String name : textByName.keySet()) {
                    Files.move(draft.resolve(name), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                }
                MoreFiles.deleteRecursively(draft, RecursiveDeleteOption.ALLOW_INSECURE);
            } else {
                Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
            }
            Folders.sync(exists ? folder : parent);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Refuses a path to which {@link #write} could not write, before a secret is made that would then be lost. */
    public static void requireWritable(Path file) {
        if (Files.isDirectory(file)) {
            throw new BadInputException(file + " is a folder");
        }
        try {
            Files.delete(newDraft(file));
        } catch (IOException e) {
            throw new BadInputException(file + " cannot be written: " + e, e);
        }
    }

    private static Path newDraft(Path file) throws IOException {
        Folders.createDurably(folderOf(file));
        return Files.createTempFile(folderOf(file), ".new", ""); // mode 0600
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }
}
