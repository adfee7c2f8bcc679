package tv.tiercast.cli.operate;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;
import tv.tiercast.runtime.keys.SecretFiles;

/** Keeps a place in the stream of events. It may be a link, or a mount of its own, so it is never replaced. */
final class CursorFile {
    private CursorFile() {}

    /** Returns its cursor, or nothing. It fails now if it could not take the next one. */
    static String open(Path file) {
        if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            SecretFiles.requireWritable(file);
        }
        String cursor = Files.exists(file) ? TextFile.read(file, 1).strip() : "";
        save(file, cursor);
        return cursor;
    }

    /** One short write covers the old cursor, so a crash leaves one or the other. */
    static void save(Path file, String cursor) {
        try (FileChannel out =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.SYNC)) {
            out.write(StandardCharsets.UTF_8.encode(Strings.padEnd(cursor + "\n", (int) out.size(), '\n')));
        } catch (IOException e) {
            throw new BadInputException(file + " cannot be written: " + e, e);
        }
    }
}
