package tv.tiercast.lab.fleet;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Whole-folder file operations. */
public final class FolderOperations {
    private FolderOperations() {}

    public static Path create(Path folder) {
        try {
            return Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void delete(Path folder) {
        try {
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces {@code to}. */
    static void copy(Path from, Path to) {
        delete(to);
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of a folder that may be changing. */
    public static long sizeBytes(Path folder) {
        File[] entries = folder.toFile().listFiles();
        return entries == null
                ? folder.toFile().length()
                : Stream.of(entries)
                        .mapToLong(entry -> sizeBytes(entry.toPath()))
                        .sum();
    }
}
