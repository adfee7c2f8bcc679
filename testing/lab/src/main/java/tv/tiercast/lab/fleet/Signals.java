package tv.tiercast.lab.fleet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Stops and continues processes, which Java cannot do itself. One waiting shell sends the signals,
 * since starting {@code kill} for each would make a pause several milliseconds late.
 */
final class Signals implements AutoCloseable {
    private final Process shell;

    Signals() {
        try {
            shell = new ProcessBuilder("sh", "-c", "while read -r signal pid; do kill -s \"$signal\" \"$pid\"; done")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void send(String signal, long pid) {
        try {
            OutputStream in = shell.getOutputStream();
            in.write((signal + " " + pid + "\n").getBytes(US_ASCII));
            in.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        shell.destroyForcibly();
    }
}
