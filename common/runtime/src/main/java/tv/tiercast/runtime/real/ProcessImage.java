package tv.tiercast.runtime.real;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.StringArray;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The program that this process runs. */
public final class ProcessImage {
    private static final class Libc {
        static {
            NativeCalls.bind(Libc.class);
        }

        static native int execvp(String program, Pointer arguments);

        static native int fcntl(int descriptor, int command, int argument);

        /** It is here so that the library has been found by then. */
        static Pointer pack(List<String> words) {
            return new StringArray(words.toArray(String[]::new));
        }
    }

    private static final int STANDARD_ERROR = 2;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    private ProcessImage() {}

    /** Runs the command in place of the JVM, under the same process id and with none of its files and ports. It never returns. */
    public static void replaceWith(List<String> command) throws IOException {
        try (Stream<Path> open = Files.list(Path.of("/dev/fd"))) {
            Pointer words = Libc.pack(command);
            open.mapToInt(file -> Integer.parseInt(file.getFileName().toString()))
                    .filter(descriptor -> descriptor > STANDARD_ERROR)
                    .forEach(descriptor -> Libc.fcntl(descriptor, F_SETFD, FD_CLOEXEC));
            Libc.execvp(command.get(0), words);
        } catch (LinkageError e) {
            throw new IOException("the C library cannot be called: " + e, e);
        }
        throw new IOException("cannot run " + command.get(0) + ": error " + Native.getLastError());
    }
}
