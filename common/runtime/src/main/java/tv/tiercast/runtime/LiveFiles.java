package tv.tiercast.runtime;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node has read from files that its operator may replace while it runs. A replacement that cannot be used leaves the
 * last good value in place, and is a {@link #refusal} until it is mended. Any thread may call it.
 */
public final class LiveFiles<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(LiveFiles.class);

    /** No reader takes a longer file. */
    private static final long MOST_BYTES = 64 << 20;

    private final String what;
    private final List<Path> files;
    private final UnaryOperator<T> reader;
    private volatile T value;
    private volatile @Nullable String refusal;
    private List<String> taken;
    private List<String> seen = List.of();

    private LiveFiles(String what, List<Path> files, List<String> taken, T value, UnaryOperator<T> reader) {
        this.what = what;
        this.files = files;
        this.taken = taken;
        this.value = value;
        this.reader = reader;
    }

    /**
     * Throws whatever {@code first} throws.
     *
     * @param what such as "ports table"
     * @param reader is given the value in use, and returns the changed files' or throws {@link BadInputException}
     */
    public static <T> LiveFiles<T> read(String what, List<Path> files, Supplier<T> first, UnaryOperator<T> reader) {
        return new LiveFiles<>(what, files, fingerprints(files), first.get(), reader);
    }

    /** Starts with a value that was saved earlier, which the files replace at once if they can. */
    public static <T> LiveFiles<T> resume(String what, List<Path> files, T saved, UnaryOperator<T> reader) {
        LiveFiles<T> live = new LiveFiles<>(what, files, List.of(), saved, reader);
        live.refresh();
        return live;
    }

    /** It never waits for a disk. */
    @Override
    public T get() {
        return value;
    }

    /** Why the files are not in use, if they are not. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** Takes up files that have stood still since the last look, since half of a file may pass for a whole one. */
    public synchronized void look() {
        List<String> before = seen;
        seen = fingerprints(files);
        if (seen.equals(before)) {
            take(seen);
        }
    }

    /** Takes them up without that wait. */
    public synchronized void refresh() {
        take(fingerprints(files));
    }

    /** Refused files are tried again each time, since the cause may lie outside them, as in a clock. */
    private void take(List<String> now) {
        if (now.equals(taken)) {
            refusal = null;
            return;
        }
        try {
            value = reader.apply(value);
            taken = now;
            refusal = null;
            LOG.info("Has read the {} from {}", what, files);
        } catch (BadInputException | UncheckedIOException e) {
            String why = "it keeps its earlier " + what + ": " + e.getMessage();
            if (!why.equals(refusal)) {
                LOG.warn("file_refused: {}", why);
            }
            refusal = why;
        }
    }

    /** Not the files' dates, which a copy may keep. */
    private static List<String> fingerprints(List<Path> files) {
        return files.stream().map(LiveFiles::fingerprint).toList();
    }

    private static String fingerprint(Path file) {
        try {
            return MoreFiles.asByteSource(file)
                    .slice(0, MOST_BYTES)
                    .hash(Hashing.murmur3_128())
                    .toString();
        } catch (IOException e) {
            return "unreadable"; // the reader says why
        }
    }
}
