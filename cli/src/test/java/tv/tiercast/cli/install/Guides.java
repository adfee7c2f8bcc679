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
        return commandsIn(read(page));
    }

    /** Those that come before a heading. */
    static String commandsBefore(String heading, String page) throws IOException {
        String text = read(page);
        return commandsIn(text.substring(0, text.indexOf(heading)));
    }

    /** Those between two headings. */
    static String commandsBetween(String heading, String next, String page) throws IOException {
        return commandsBefore(next, page)
                .substring(commandsBefore(heading, page).length());
    }

    /** Those from a heading on. */
    static String commandsFrom(String heading, String page) throws IOException {
        return commandsOf(page).substring(commandsBefore(heading, page).length());
    }

    private static String commandsIn(String text) {
        return SHELL_BLOCK.matcher(text).results().map(block -> block.group(1)).collect(joining());
    }

    private static String read(String page) throws IOException {
        return Files.readString(Distribution.ROOT.resolve("docs").resolve(page));
    }
}
