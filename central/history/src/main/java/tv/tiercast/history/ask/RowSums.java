package tv.tiercast.history.ask;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Adds up rows. Their 64-bit numbers are figures, except for times, and a figure named {@code peak_} takes the highest. */
public final class RowSums {
    private RowSums() {}

    /** One row for all that differ only in their figures. */
    @SuppressWarnings("unchecked") // a row's builder builds the row's type
    public static <M extends Message> List<M> of(List<M> rows) {
        List<FieldDescriptor> figures =
                rows.isEmpty() ? List.of() : figuresOf(rows.get(0).getDescriptorForType());
        Map<Message, Message.Builder> sums = new LinkedHashMap<>();
        for (M row : rows) {
            Message.Builder key = row.toBuilder();
            figures.forEach(key::clearField);
            Message.Builder sum = sums.computeIfAbsent(key.build(), Message::toBuilder);
            figures.forEach(figure -> sum.setField(figure, add(figure, sum.getField(figure), row.getField(figure))));
        }
        return sums.values().stream().map(sum -> (M) sum.build()).toList();
    }

    /** The same figures, for a query with {@code GROUP BY}. */
    static String sql(Descriptor row) {
        return figuresOf(row).stream()
                .map(figure -> (isPeak(figure) ? "max(" : "sum(") + figure.getName() + ") AS " + figure.getName())
                .collect(Collectors.joining(", "));
    }

    private static Object add(FieldDescriptor figure, Object one, Object other) {
        if (one instanceof Double fraction) {
            return fraction + (Double) other;
        }
        return isPeak(figure) ? Math.max((Long) one, (Long) other) : (Long) one + (Long) other;
    }

    private static List<FieldDescriptor> figuresOf(Descriptor row) {
        return row.getFields().stream()
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.LONG
                        || field.getJavaType() == FieldDescriptor.JavaType.DOUBLE)
                .filter(field -> !field.getName().endsWith("_ms"))
                .toList();
    }

    private static boolean isPeak(FieldDescriptor figure) {
        return figure.getName().startsWith("peak_");
    }
}
