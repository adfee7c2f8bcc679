package tv.tiercast.config.table;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.config.field.Written;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.TextFile;

/**
 * A CSV file as people and spreadsheets save it. The header is the first row that names the required columns, whatever
 * their case and order, and whichever of comma, semicolon and tab separates them. Rows before it and empty rows are
 * skipped.
 */
public final class Table {
    private static final int MAX_MIB = 32;
    private static final int MAX_COLUMNS = 1000;
    private static final int MAX_TITLE_ROWS = 20;
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
    private static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");

    private record Header(char separator, long line, List<String> columns, List<String> missing) {}

    private final Path file;
    private final String text;
    private final List<String> required;
    private final Header header;

    private Table(Path file, String text, Headings headings) {
        this.file = file;
        this.text = text;
        this.required = headings.required();
        this.header = findHeader(headings);
    }

    /** Finds the header, and warns of the columns that will be ignored. */
    public static Table open(Path file, Headings headings, Consumer<String> warnings) {
        return parse(file, text(file), headings, warnings);
    }

    /** What {@link #open} reads. */
    public static String text(Path file) {
        return text(file, MAX_MIB);
    }

    public static String text(Path file, int maxMib) {
        try {
            return TextFile.read(file, maxMib);
        } catch (BadInputException e) {
            throw e.getCause() instanceof CharacterCodingException
                    ? new BadInputException(e.getMessage() + "; save it as \"CSV UTF-8\"", e)
                    : e;
        }
    }

    /** As {@link #open}, for the file's text. */
    public static Table parse(Path file, String text, Headings headings, Consumer<String> warnings) {
        Table table = new Table(file, text, headings);
        table.checkColumns(headings, warnings);
        return table;
    }

    /** The header's names in lower case, and the known ones as {@link Headings} spells them. */
    public List<String> columns() {
        return header.columns();
    }

    /** An error at the header's line, for the caller to throw. */
    public BadInputException error(String message) {
        return BadInputException.at(file, header.line(), message);
    }

    public void forEach(Consumer<Row> rows) {
        long line = header.line();
        try {
            for (CsvRecord record : records(header.separator())) {
                line = record.getStartingLineNumber();
                List<String> cells =
                        record.getFields().stream().map(Table::trim).toList();
                requireNothingSwallowed(record);
                if (line > header.line() && !cells.stream().allMatch(String::isEmpty)) {
                    rows.accept(new Row(file, line, header.separator(), columns(), cells));
                }
            }
        } catch (CsvParseException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw BadInputException.at(file, line + 1, "broken quoting in or after this line: " + cause.getMessage());
        }
    }

    /**
     * A stray quotation mark and a later one, such as two ditto marks, make one cell of all that is between them. No rule can
     * tell that from a note of several lines, and refusing a note loses nothing.
     */
    private void requireNothingSwallowed(CsvRecord record) {
        String separator = String.valueOf(header.separator());
        for (int column = 0; column < record.getFieldCount(); column++) {
            String cell = record.getField(column);
            boolean joinsLines = LINE_BREAKS.matchesAnyOf(cell);
            boolean joinsCells = trim(cell).startsWith(separator)
                    && trim(cell).endsWith(separator)
                    && record.getFieldCount() < columns().size();
            if (joinsLines || joinsCells) {
                throw BadInputException.at(
                        file,
                        record.getStartingLineNumber(),
                        "a quotation mark in column " + (column + 1) + " makes one cell of several "
                                + (joinsLines ? "lines" : "cells")
                                + "; remove it, or write it as \"\"\"\", or put a note of several lines on one");
            }
        }
    }

    private Header findHeader(Headings headings) {
        Header best = new Header(',', 1, List.of(), required);
        for (char separator : SEPARATORS) {
            for (CsvRecord record : firstRecords(separator)) {
                List<String> columns = record.getFields().stream()
                        .limit(MAX_COLUMNS + 1)
                        .map(cell -> headings.column(trim(cell)))
                        .toList();
                List<String> missing = required.stream()
                        .filter(name -> !columns.contains(name))
                        .toList();
                if (missing.size() < best.missing().size()) {
                    best = new Header(separator, record.getStartingLineNumber(), columns, missing);
                }
            }
        }
        if (!best.missing().isEmpty()) {
            throw BadInputException.at(
                    file,
                    best.line(),
                    "the header has no column " + String.join(", ", best.missing()) + "; it needs "
                            + String.join(",", required));
        }
        if (best.columns().size() > MAX_COLUMNS) {
            throw BadInputException.at(file, best.line(), "a table may have at most " + MAX_COLUMNS + " columns");
        }
        return best;
    }

    /** A column that is ignored may hold what its author counts on, such as a site's TV share. */
    private void checkColumns(Headings headings, Consumer<String> warnings) {
        List<String> ignored = new ArrayList<>();
        for (String column : columns()) {
            if (headings.isKnown(column)
                    && columns().indexOf(column) != columns().lastIndexOf(column)) {
                throw error("the header has column " + column + " twice");
            }
            if (!headings.isKnown(column) && !column.isEmpty()) {
                headings.meant(column, columns()).ifPresent(name -> {
                    throw error(
                            "column " + Written.quoted(column) + " is nearly " + name
                                    + "; if it is that column, name it so and write its values in that unit, and if not, give it a name that is further off");
                });
                ignored.add(Written.quoted(column));
            }
        }
        if (!ignored.isEmpty()) {
            warnings.accept(file + ":" + header.line() + ": ignored columns: " + String.join(", ", ignored));
        }
    }

    private List<CsvRecord> firstRecords(char separator) {
        List<CsvRecord> first = new ArrayList<>();
        try {
            records(separator).stream().limit(MAX_TITLE_ROWS + 1).forEach(first::add);
        } catch (CsvParseException e) {
            // Quotes look broken under the wrong separator; under the right one, reading the rows reports them.
        }
        return first;
    }

    private CsvReader<CsvRecord> records(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text);
    }

    private static String trim(String cell) {
        return cell.replace('\u00A0', ' ').strip();
    }
}
