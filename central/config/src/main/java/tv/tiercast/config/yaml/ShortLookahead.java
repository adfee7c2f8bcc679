package tv.tiercast.config.yaml;

import java.nio.file.Path;
import org.yaml.snakeyaml.reader.StreamReader;
import tv.tiercast.runtime.BadInputException;

/** The parser's time grows with the square of the length of a word or a comment, so this refuses a very long one. */
final class ShortLookahead extends StreamReader {
    static final int MAX_CHARS = 100_000;
    static final String TOO_LONG = "a value or comment may have at most " + MAX_CHARS + " characters";

    private final Path file;

    ShortLookahead(Path file, String text) {
        super(text);
        this.file = file;
    }

    @Override
    public int peek(int index) {
        if (index > MAX_CHARS) {
            throw BadInputException.at(file, getLine() + 1L, TOO_LONG);
        }
        return super.peek(index);
    }
}
