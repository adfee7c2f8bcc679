package tv.tiercast.api.wire;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import tv.tiercast.protocol.GroupAddress;

/**
 * Writes a message as the API's JSON. Protobuf's own mapping would quote every 64-bit rate and
 * counter; here they are numbers, enum values are lower case, and only {@code fixed64} keys, which
 * JavaScript cannot hold, are hexadecimal text. A {@code fixed32} is an IPv4 address, and is dotted.
 * Unset optional fields are left out.
 */
public final class JsonWriter {
    /** Whoever reads a text bounds it as a whole. A backup's is nearly all one string. */
    static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private JsonWriter() {}

    public static byte[] compact(Message message) {
        return write(message, false).toByteArray();
    }

    public static String pretty(Message message) {
        return write(message, true).toString(StandardCharsets.UTF_8);
    }

    /** The name of an enum value in JSON and on the command line. */
    public static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    public static String label(EnumValueDescriptor value) {
        return value.getName().toLowerCase(Locale.ROOT);
    }

    private static ByteArrayOutputStream write(Message message, boolean pretty) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
            if (pretty) {
                out.setPrettyPrinter(new DefaultPrettyPrinter(
                        Separators.createDefaultInstance().withObjectFieldValueSpacing(Separators.Spacing.AFTER)));
            }
            object(out, message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    private static void object(JsonGenerator out, Message message) throws IOException {
        out.writeStartObject();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.hasPresence() && !message.hasField(field)) {
                continue;
            }
            out.writeFieldName(field.getName());
            Object value = message.getField(field);
            if (field.isMapField()) {
                map(out, field.getMessageType().findFieldByName("value"), (List<?>) value);
            } else if (field.isRepeated()) {
                out.writeStartArray();
                for (Object item : (List<?>) value) {
                    value(out, field, item);
                }
                out.writeEndArray();
            } else {
                value(out, field, value);
            }
            if (PackedAddresses.isOne(field)) {
                PackedAddresses.writeText(out, value);
            }
        }
        out.writeEndObject();
    }

    private static void map(JsonGenerator out, FieldDescriptor valueField, List<?> entries) throws IOException {
        out.writeStartObject();
        for (Object item : entries) {
            MapEntry<?, ?> entry = (MapEntry<?, ?>) item;
            out.writeFieldName(entry.getKey().toString());
            value(out, valueField, entry.getValue());
        }
        out.writeEndObject();
    }

    private static void value(JsonGenerator out, FieldDescriptor field, Object value) throws IOException {
        switch (field.getType()) {
            case MESSAGE -> object(out, (Message) value);
            case ENUM -> out.writeString(label((EnumValueDescriptor) value));
            case STRING -> out.writeString((String) value);
            case BYTES -> out.writeBinary(((ByteString) value).toByteArray());
            case BOOL -> out.writeBoolean((Boolean) value);
            case DOUBLE -> out.writeNumber((Double) value);
            case FIXED32 -> out.writeString(GroupAddress.formatSource((Integer) value));
            case FIXED64 -> out.writeString(HexFormat.of().toHexDigits((Long) value));
            default -> out.writeNumber(((Number) value).longValue());
        }
    }
}
