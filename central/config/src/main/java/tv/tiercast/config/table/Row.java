package tv.tiercast.config.table;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.config.field.Fields;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;

/** One row of a {@link Table}. Reading a cell as the wrong type, or out of range, is an error that names the line. */
public final class Row implements Fields {
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d{1,18}([.,]\\d{0,30})?|[.,]\\d{1,30})([eE][+-]?\\d{1,3})?");

    private static final Pattern GROUPED_BY_SPACES = Pattern.compile("\\d{1,3}(\\h\\d{3}){1,5}([.,]\\d+)?");

    private static final Pattern IDENTIFIER = Pattern.compile("(\\d+)([.,]0*)?");

    private final Path file;
    private final long line;
    private final char separator;
    private final List<String> columns;
    private final List<String> cells;

    Row(Path file, long line, char separator, List<String> columns, List<String> cells) {
        this.file = file;
        this.line = line;
        this.separator = separator;
        this.columns = columns;
        this.cells = cells;
        if (cells.stream().skip(columns.size()).anyMatch(cell -> !cell.isEmpty())) {
            throw error("the row has " + cells.size() + " cells, but the header has " + columns.size());
        }
    }

    public long line() {
        return line;
    }

    /** An error at this row's line, for the caller to throw. */
    @Override
    public BadInputException error(String message) {
        return BadInputException.at(file, line, message);
    }

    /** Whether the table has the column and this row's cell in it is not empty. */
    @Override
    public boolean has(String column) {
        return !cell(column).isEmpty();
    }

    @Override
    public String text(String column) {
        if (!has(column)) {
            throw error(column + " is empty");
        }
        if (cell(column).chars().anyMatch(Character::isISOControl)) {
            throw error(column + " has a line break, tab or other control character in it");
        }
        return written(column);
    }

    @Override
    public String text(String column, String otherwise) {
        return has(column) ? written(column) : otherwise;
    }

    /** The choice that the cell names, in any letter case. */
    public String oneOf(String column, Collection<String> choices) {
        return choices.stream()
                .filter(text(column)::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> mustBe(column, "one of " + String.join(", ", choices)));
    }

    @Override
    public int integer(String column, int min, int max) {
        double value = quantity(column, min, max);
        if (value != Math.rint(value)) {
            throw mustBe(column, "a whole number");
        }
        return (int) value;
    }

    /**
     * A number from 1 that names something, and so must have every digit. A spreadsheet's 1001.0 has, but its 1.23457E+11 has
     * not.
     */
    public long identifier(String column) {
        String text = ungrouped(column);
        if (Written.isAmbiguous(text, Long.MAX_VALUE)) {
            throw error(column + " '" + text + "' " + Written.AMBIGUOUS);
        }
        Matcher whole = IDENTIFIER.matcher(text);
        Long value = whole.matches() ? Longs.tryParse(whole.group(1)) : null;
        if (value == null || value < 1) {
            throw mustBe(column, "a whole number from 1, with all its digits");
        }
        return value;
    }

    @Override
    public double quantity(String column, double min, double max) {
        return number(column, min, max, "");
    }

    /** With a decimal point or comma, and with a percent sign if the column is in percent or is a share. */
    @Override
    public double number(String column, double min, double max) {
        return number(column, min, max, separator == ',' ? "." : separator == ';' ? "," : "");
    }

    /** {@code decimalMark} is the one that can be trusted before three digits, if any. */
    private double number(String column, double min, double max, String decimalMark) {
        String text = ungrouped(column);
        boolean isShare = column.endsWith("_share");
        boolean inPercent = (isShare || column.endsWith("_percent")) && text.endsWith("%");
        if (inPercent) {
            text = text.substring(0, text.length() - 1).strip();
        }
        if (Written.isAmbiguous(text, max) && (decimalMark.isEmpty() || !text.contains(decimalMark))) {
            throw error(column + " '" + text + "' " + Written.AMBIGUOUS);
        }
        double value = NUMBER.matcher(text).matches()
                ? new BigDecimal(text.replace(',', '.'))
                        .movePointLeft(isShare && inPercent ? 2 : 0)
                        .doubleValue()
                : Double.NaN;
        if (!(value >= min && value <= max)) {
            throw mustBe(column, "a number from " + plain(min) + " to " + plain(max));
        }
        return value;
    }

    @Override
    public boolean bool(String column, boolean otherwise) {
        return has(column) ? Written.bool(cell(column)).orElseThrow(() -> mustBe(column, "yes or no")) : otherwise;
    }

    @Override
    public double number(String column, double otherwise, double min, double max) {
        return has(column) ? number(column, min, max) : otherwise;
    }

    /** Parses the cell, adding file and line to the parser's {@link BadInputException}. */
    @Override
    public <T> T parse(String column, Function<String, T> parser) {
        String text = text(column);
        try {
            return parser.apply(text);
        } catch (BadInputException e) {
            throw error(String.valueOf(e.getMessage()));
        }
    }

    /** The cell in quotes, cut short if it is long. */
    public String quoted(String column) {
        return Written.quoted(cell(column));
    }

    private String ungrouped(String column) {
        String text = text(column);
        return GROUPED_BY_SPACES.matcher(text).matches() ? text.replaceAll("\\h", "") : text;
    }

    private String written(String column) {
        return Written.noDitto(this, column, cell(column));
    }

    private String cell(String column) {
        int index = columns.indexOf(column);
        return index < 0 || index >= cells.size() ? "" : cells.get(index);
    }

    private BadInputException mustBe(String column, String wanted) {
        return error(column + " must be " + wanted + ", not " + quoted(column));
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
