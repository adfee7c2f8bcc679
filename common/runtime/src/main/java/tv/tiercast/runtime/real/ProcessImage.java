package tv.tiercast.runtime.real;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.StringArray;
import java.io.IOException;
import java.util.List;

/** The program that this process runs. */
public final class ProcessImage {
    private static final class Libc {
        static {
            NativeCalls.bind(Libc.class);
        }

        static native int execvp(String program, Pointer arguments);

        /** It is here so that the library has been found by then. */
        static Pointer pack(List<String> words) {
            return new StringArray(words.toArray(String[]::new));
        }
    }

    private ProcessImage() {}

    /** Runs the command in place of the JVM, under the same process id. It never returns. */
    public static void replaceWith(List<String> command) throws IOException {
        try {
            Libc.execvp(command.get(0), Libc.pack(command));
        } catch (LinkageError e) {
            throw new IOException("the C library cannot be called: " + e, e);
        }
        throw new IOException("cannot run " + command.get(0) + ": error " + Native.getLastError());
    }
}
