package tv.tiercast.history.store;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;

/** Maps the fields of a flat message to columns, and back. */
final class RowColumns {
    private static final Map<EnumValueDescriptor, String> LABELS = new ConcurrentHashMap<>();

    private RowColumns() {}

    static String declare(Descriptor row) {
        return row.getFields().stream()
                .map(field -> field.getName() + " " + typeOf(field))
                .collect(Collectors.joining(", "));
    }

    /** SQL for each field, in its own type. */
    static String casts(Descriptor row) {
        return row.getFields().stream()
                .map(field -> field.getName() + "::" + typeOf(field) + " AS " + field.getName())
                .collect(Collectors.joining(", "));
    }

    static void append(Message row, DuckDBAppender to) throws SQLException {
        to.beginRow();
        for (FieldDescriptor field : row.getDescriptorForType().getFields()) {
            Object value = row.getField(field);
            if (field.hasPresence() && !row.hasField(field)) {
                to.appendNull();
            } else if (value instanceof Long number) {
                to.append(number.longValue());
            } else if (value instanceof Integer number) {
                to.append(number.intValue());
            } else if (value instanceof Boolean flag) {
                to.append(flag.booleanValue());
            } else if (value instanceof EnumValueDescriptor constant) {
                to.append(constant.getIndex() <= 0 ? null : LABELS.computeIfAbsent(constant, RowColumns::label));
            } else {
                to.append((String) value);
            }
        }
        to.endRow();
    }

    @SuppressWarnings("unchecked") // a builder from an instance builds that instance's type
    static <M extends Message> List<M> read(M prototype, ResultSet rows) throws SQLException {
        List<FieldDescriptor> fields = new ArrayList<>();
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            fields.add(prototype
                    .getDescriptorForType()
                    .findFieldByName(rows.getMetaData().getColumnLabel(column)));
        }
        List<M> messages = new ArrayList<>();
        while (rows.next()) {
            Message.Builder message = prototype.newBuilderForType();
            for (int column = 0; column < fields.size(); column++) {
                Object cell = rows.getObject(column + 1);
                if (cell instanceof Array list) {
                    for (Object item : (Object[]) list.getArray()) {
                        message.addRepeatedField(fields.get(column), valueOf(fields.get(column), item));
                    }
                } else if (cell != null) {
                    message.setField(fields.get(column), valueOf(fields.get(column), cell));
                }
            }
            messages.add((M) message.build());
        }
        return messages;
    }

    private static Object valueOf(FieldDescriptor field, Object cell) {
        return switch (field.getJavaType()) {
            case LONG -> Long.valueOf(((Number) cell).longValue());
            case INT -> Integer.valueOf(((Number) cell).intValue());
            case ENUM ->
                Objects.requireNonNullElse(
                        field.getEnumType().findValueByName(cell.toString().toUpperCase(Locale.ROOT)),
                        field.getDefaultValue());
            default -> cell;
        };
    }

    private static String typeOf(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case LONG -> "BIGINT";
            case INT -> "INTEGER";
            case BOOLEAN -> "BOOLEAN";
            default -> "VARCHAR";
        };
    }

    private static String label(EnumValueDescriptor constant) {
        return constant.getName().toLowerCase(Locale.ROOT);
    }
}
