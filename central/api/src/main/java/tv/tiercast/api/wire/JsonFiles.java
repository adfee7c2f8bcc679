package tv.tiercast.api.wire;

import com.google.common.base.Utf8;
import com.google.protobuf.Message;
import java.nio.file.Path;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.TextFile;
import tv.tiercast.runtime.keys.SecretFiles;

/** JSON files that hold secrets and carry a {@code format} number: profiles, founding lists and backups. */
public final class JsonFiles {
    public static final int FORMAT = 1;

    private static final int MAX_MIB = 256;

    private JsonFiles() {}

    public static <B extends Message.Builder> B read(Path file, B into) {
        try {
            JsonReader.read(file, TextFile.read(file, MAX_MIB), into);
        } catch (BadInputException e) {
            // Another format may have other fields, and its number, which comes first, explains more.
            if (formatOf(into) == 0 || formatOf(into) == FORMAT) {
                throw e;
            }
        }
        if (formatOf(into) != FORMAT) {
            throw new BadInputException(
                    file + ": has format " + formatOf(into) + "; this version reads format " + FORMAT);
        }
        return into;
    }

    private static int formatOf(Message.Builder file) {
        return (Integer) file.getField(file.getDescriptorForType().findFieldByName("format"));
    }

    /** Replaces the file in one step, and only with one that can be read back. Only its owner can read it. */
    public static void write(Path file, Message message) {
        write(file, message, MAX_MIB);
    }

    static void write(Path file, Message message, int maxMib) {
        String text = JsonWriter.pretty(message) + "\n";
        if (Utf8.encodedLength(text) > maxMib << 20) {
            throw new OperationFailedException(
                    file + ": is left alone, since it would be larger than the " + maxMib + " MiB that can be read");
        }
        SecretFiles.write(file, text);
    }
}
