package tv.tiercast.cli.install;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Pattern;
import tv.tiercast.cli.Distribution;

final class Guides {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    private Guides() {}

    /** The shell blocks of a page in docs/, as one script. */
    static String commandsOf(String page) throws IOException {
        return SHELL_BLOCK
                .matcher(Files.readString(Distribution.ROOT.resolve("docs").resolve(page)))
                .results()
                .map(block -> block.group(1))
                .collect(joining());
    }
}
