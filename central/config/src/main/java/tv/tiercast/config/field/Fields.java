package tv.tiercast.config.field;

import java.util.function.Function;
import tv.tiercast.runtime.BadInputException;

/** Named values at one place in a file. Reading one that is missing or wrong is an error that names the line. */
public interface Fields {
    boolean has(String name);

    String text(String name);

    String text(String name, String otherwise);

    int integer(String name, int min, int max);

    double number(String name, double min, double max);

    double number(String name, double otherwise, double min, double max);

    /** A number of which thousands are usual, so that {@code 2.500} is refused: it may have been meant as 2500. */
    double quantity(String name, double min, double max);

    boolean bool(String name, boolean otherwise);

    /** Parses the text, adding file and line to the parser's {@link BadInputException}. */
    <T> T parse(String name, Function<String, T> parser);

    /** An error at this place, for the caller to throw. */
    BadInputException error(String message);
}
