package tv.tiercast.api.wire;

import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import tv.tiercast.history.row.HistoryGap;

/** An answer's first list as a table, with a column for each field. A time gets a second column, which spreadsheets read. */
public final class AnswerCsv {
    public static final String TYPE = "text/csv";

    private static final Set<String> TIMES = Set.of("at_ms", "from_ms", "minute_ms", "peak_ms");
    private static final DateTimeFormatter UTC =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Pattern FORMULA = Pattern.compile("\\s*[=+\\-@]|[\\t\\r]");

    private record Column(String name, Function<Message, String> cell) {}

    private AnswerCsv() {}

    public static String of(Message answer, boolean withHeadings) {
        FieldDescriptor list = answer.getDescriptorForType().getFields().get(0);
        List<Column> columns = columnsOf(list.getMessageType());
        StringWriter text = new StringWriter();
        try (CsvWriter csv = CsvWriter.builder().build(text)) {
            if (withHeadings) {
                csv.writeRecord(columns.stream().map(Column::name).toList());
            }
            for (Object row : (List<?>) answer.getField(list)) {
                csv.writeRecord(Lists.transform(columns, column -> column.cell.apply((Message) row)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    /** What a table has no place for. */
    public static List<HistoryGap> gapsOf(Message answer) {
        List<?> gaps = (List<?>) answer.getField(answer.getDescriptorForType().findFieldByName("gaps"));
        return gaps.stream().map(HistoryGap.class::cast).toList();
    }

    private static List<Column> columnsOf(Descriptor type) {
        List<Column> columns = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                columnsOf(field.getMessageType())
                        .forEach(inner -> columns.add(
                                new Column(inner.name, row -> inner.cell.apply((Message) row.getField(field)))));
            } else {
                columns.add(new Column(
                        field.getName(),
                        row -> field.hasPresence() && !row.hasField(field) ? "" : cell(row.getField(field))));
            }
            if (TIMES.contains(field.getName())) {
                columns.add(new Column(
                        field.getName().replace("_ms", "_utc"),
                        row -> row.hasField(field)
                                ? UTC.format(Instant.ofEpochMilli((Long) row.getField(field)))
                                : ""));
            }
        }
        return columns;
    }

    private static String cell(Object value) {
        if (value instanceof EnumValueDescriptor constant) {
            return constant.getNumber() == 0 ? "" : JsonWriter.label(constant);
        }
        if (value instanceof Double number) {
            return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
        }
        return value instanceof String text && FORMULA.matcher(text).lookingAt() ? "'" + text : value.toString();
    }
}
