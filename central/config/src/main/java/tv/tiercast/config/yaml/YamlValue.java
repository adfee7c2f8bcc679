package tv.tiercast.config.yaml;

import java.math.BigDecimal;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;

/** One value of a YAML file. Reading it as the wrong type, or out of range, is an error that names file and line. */
public final class YamlValue {
    private final Path file;
    private final String name;
    private final Node node;

    YamlValue(Path file, String name, Node node) {
        this.file = file;
        this.name = name;
        this.node = node;
    }

    public int line() {
        return node.getStartMark().getLine() + 1;
    }

    /** An error at this value's line, for the caller to throw. */
    public BadInputException error(String message) {
        return BadInputException.at(file, line(), message);
    }

    public boolean isMap() {
        return node instanceof MappingNode;
    }

    public boolean isList() {
        return node instanceof SequenceNode;
    }

    /** Whether nothing, {@code ~} or {@code null} was written. */
    public boolean isNull() {
        return node.getTag().equals(Tag.NULL);
    }

    public YamlMap map() {
        if (isNull()) {
            return new YamlMap(file, this, List.of());
        }
        if (node instanceof MappingNode mapping) {
            return new YamlMap(file, this, mapping.getValue());
        }
        throw mustBe("a map of keys to values");
    }

    public List<YamlValue> list() {
        if (isNull()) {
            return List.of();
        }
        if (node instanceof SequenceNode sequence) {
            return sequence.getValue().stream()
                    .map(item -> new YamlValue(file, "an item of " + name, item))
                    .toList();
        }
        throw mustBe("a list");
    }

    /** A list, or a single value that stands for a list of one. */
    public List<YamlValue> oneOrMore() {
        return isList() ? list() : List.of(this);
    }

    /** As written: {@code no} and {@code 007} stay text. */
    public String text() {
        return scalar("a single value");
    }

    public int integer(int min, int max) {
        return (int) longInteger(min, max);
    }

    public long longInteger(long min, long max) {
        String wanted = "a whole number from " + min + " to " + max;
        requireUnambiguous(wanted, max);
        BigDecimal value = decimal(wanted, BigDecimal.valueOf(min), BigDecimal.valueOf(max));
        try {
            return value.longValueExact();
        } catch (ArithmeticException e) {
            throw mustBe(wanted);
        }
    }

    public double number(double min, double max) {
        BigDecimal low = BigDecimal.valueOf(min).stripTrailingZeros();
        BigDecimal high = BigDecimal.valueOf(max).stripTrailingZeros();
        return decimal("a number from " + low.toPlainString() + " to " + high.toPlainString(), low, high)
                .doubleValue();
    }

    double quantity(double min, double max) {
        requireUnambiguous("a number", (long) max);
        return number(min, max);
    }

    public boolean bool() {
        return Written.bool(scalar("true or false")).orElseThrow(() -> mustBe("true or false"));
    }

    public String oneOf(Collection<String> choices) {
        String wanted = "one of " + String.join(", ", choices);
        String text = scalar(wanted);
        if (!choices.contains(text)) {
            throw mustBe(wanted);
        }
        return text;
    }

    /** One of these constants, written in lower case. */
    public <E extends Enum<E>> E oneOf(E[] constants) {
        List<String> names = new ArrayList<>();
        Arrays.stream(constants).forEach(constant -> names.add(constant.name().toLowerCase(Locale.ROOT)));
        return constants[names.indexOf(oneOf(names))];
    }

    /** A path; a relative one starts from the YAML file's folder. */
    public Path path() {
        try {
            return file.resolveSibling(text());
        } catch (InvalidPathException e) {
            throw mustBe("a path");
        }
    }

    /** Parses the text, adding file and line to the parser's {@link BadInputException}. */
    public <T> T parse(Function<String, T> parser) {
        String text = text();
        try {
            return parser.apply(text);
        } catch (BadInputException e) {
            throw error(String.valueOf(e.getMessage()));
        }
    }

    private void requireUnambiguous(String wanted, long max) {
        if (Written.isAmbiguous(scalar(wanted), (double) max)) {
            throw error(name + " " + Written.quoted(text()) + " " + Written.AMBIGUOUS);
        }
    }

    private BigDecimal decimal(String wanted, BigDecimal min, BigDecimal max) {
        if (scalar(wanted).length() > Written.MAX_NUMBER_CHARS) {
            throw mustBe(wanted + ", in at most " + Written.MAX_NUMBER_CHARS + " characters");
        }
        try {
            BigDecimal value = new BigDecimal(scalar(wanted).replace("_", ""));
            if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
                throw mustBe(wanted);
            }
            return value;
        } catch (NumberFormatException e) {
            throw mustBe(wanted);
        }
    }

    private String scalar(String wanted) {
        if (node instanceof ScalarNode scalar && !isNull()) {
            if (scalar.getValue().length() > ShortLookahead.MAX_CHARS) {
                throw error(ShortLookahead.TOO_LONG);
            }
            return scalar.getValue();
        }
        throw mustBe(wanted);
    }

    private BadInputException mustBe(String wanted) {
        String found = isMap() ? "a map" : isList() ? "a list" : isNull() ? "empty" : Written.quoted(text());
        return error(name + " must be " + wanted + ", not " + found);
    }
}
