package tv.tiercast.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;

/**
 * Threads that rehearse on a made-up site. They write nothing to the process's log and announce no {@link CutStage},
 * since the site would pass for a real one there.
 */
public final class Backstage implements AutoCloseable {
    private static final InheritableThreadLocal<Boolean> HERE = new InheritableThreadLocal<>();

    private Backstage() {}

    /** Takes the calling thread backstage, and all that it starts from now on. */
    public static synchronized Backstage enter() {
        if (!(System.err instanceof MuffledLog)) {
            System.setErr(new MuffledLog(System.err));
        }
        HERE.set(true);
        return new Backstage();
    }

    public static boolean isHere() {
        return HERE.get() != null;
    }

    /** Brings the calling thread back. Those that it has started stay. */
    @Override
    public void close() {
        HERE.remove();
    }

    private static final class MuffledLog extends PrintStream {
        MuffledLog(OutputStream log) {
            super(
                    new FilterOutputStream(log) {
                        @Override
                        public void write(int single) throws IOException {
                            write(new byte[] {(byte) single}, 0, 1);
                        }

                        @Override
                        public void write(byte[] bytes, int from, int length) throws IOException {
                            if (!isHere()) {
                                out.write(bytes, from, length);
                            }
                        }
                    },
                    true,
                    UTF_8);
        }
    }
}
