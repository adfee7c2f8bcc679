package tv.tiercast.lab.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import tv.tiercast.runtime.BadInputException;

/** Recorded links. Each viewer loops one trace from a random offset. */
public final class TraceLinks implements LinkModel {
    private static final Pattern NOT_A_TRACE = Pattern.compile("(?i)(LICEN[SC]E|ORIGIN|README|\\.).*");

    private final List<Tape> tapes;

    private TraceLinks(List<Tape> tapes) {
        this.tapes = tapes;
    }

    /** Loads a folder, one file, or the files that match a pattern such as {@code wifi/*office*}. */
    public static TraceLinks load(Path path) {
        List<Path> files;
        if (Files.isDirectory(path)) {
            files = list(path, "*");
        } else if (Files.isRegularFile(path)) {
            files = List.of(path);
        } else {
            Path folder = path.resolveSibling(".");
            files = Files.isDirectory(folder) ? list(folder, path.getFileName().toString()) : List.of();
        }
        if (files.isEmpty()) {
            throw new BadInputException(
                    "no trace files at " + path + "; a link is wifi, cellular, fiber or a folder of traces");
        }
        return new TraceLinks(files.stream().map(TraceFile::read).toList());
    }

    @Override
    public ViewerLink draw(RandomGenerator random) {
        Tape tape = tapes.get((int) (random.nextDouble() * tapes.size()));
        return new ViewerLink(tape, (int) (random.nextDouble() * tape.seconds()), 1);
    }

    private static List<Path> list(Path folder, String glob) {
        try (Stream<Path> files = Files.list(folder)) {
            PathMatcher wanted = folder.getFileSystem().getPathMatcher("glob:" + glob);
            return files.filter(Files::isRegularFile)
                    .filter(file -> wanted.matches(file.getFileName()))
                    .filter(file ->
                            !NOT_A_TRACE.matcher(file.getFileName().toString()).matches())
                    .sorted()
                    .toList();
        } catch (PatternSyntaxException e) {
            throw new BadInputException("'" + glob + "' is not a file pattern: " + e.getDescription(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
