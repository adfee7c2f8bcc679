package tv.tiercast.testing;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Makes odd messages from sound ones, for fuzzers. */
public final class Spoiler {
    private static final long[] ODD_NUMBERS = {0, 1, -1, 3, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE
    };

    private Spoiler() {}

    /** Changes, adds or drops one value somewhere in the message. */
    @SuppressWarnings("unchecked")
    public static <T extends Message> T spoil(T message, SplittableRandom random) {
        List<FieldDescriptor> fields = new ArrayList<>(message.getAllFields().keySet());
        if (fields.isEmpty() || random.nextInt(6) == 0) {
            fields = message.getDescriptorForType().getFields();
        }
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        Message.Builder builder = message.toBuilder();
        if (!field.isRepeated()) {
            return (T) builder.setField(field, odd(field, message.getField(field), random))
                    .build();
        }
        List<Object> values = new ArrayList<>((List<?>) message.getField(field));
        int index = random.nextInt(values.size() + 1);
        if (index == values.size()) {
            boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
            Object blank = nested ? builder.newBuilderForField(field).build() : 0L;
            values.add(values.isEmpty() ? odd(field, blank, random) : values.get(0));
        } else if (random.nextInt(4) == 0) {
            values.remove(index);
        } else {
            values.set(index, odd(field, values.get(index), random));
        }
        return (T) builder.setField(field, values).build();
    }

    private static Object odd(FieldDescriptor field, Object value, SplittableRandom random) {
        long number = value instanceof Number near && random.nextBoolean()
                ? near.longValue() + random.nextInt(-2, 3)
                : ODD_NUMBERS[random.nextInt(ODD_NUMBERS.length)];
        return switch (field.getJavaType()) {
            case MESSAGE -> spoil((Message) value, random);
            case INT -> Integer.valueOf((int) number);
            case LONG -> Long.valueOf(number);
            case DOUBLE -> Double.valueOf(number == 3 ? Double.NaN : (double) number);
            case BOOLEAN -> random.nextBoolean();
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
            case STRING -> "x".repeat(random.nextInt(100));
            case FLOAT -> Float.valueOf((float) number);
            case BYTE_STRING -> ByteString.EMPTY;
        };
    }
}
