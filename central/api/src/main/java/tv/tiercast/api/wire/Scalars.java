package tv.tiercast.api.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Collectors;
import tv.tiercast.config.field.Written;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.BadInputException;

/** Reads one field's value from the text of a JSON token or of a URL parameter. */
final class Scalars {
    private static final int SHOWN_CHARS = 60;

    private Scalars() {}

    static Object parse(FieldDescriptor field, String text, String path) {
        try {
            return switch (field.getType()) {
                case STRING -> whole(text, path);
                case BYTES -> ByteString.copyFrom(Base64.getDecoder().decode(text));
                case BOOL -> bool(text);
                case DOUBLE -> finite(text);
                case ENUM -> constant(field, text);
                case FIXED32 -> GroupAddress.parseSource(text);
                case FIXED64 -> HexFormat.fromHexDigitsToLong(text);
                case INT32 -> Integer.valueOf(text);
                case UINT32 -> Integer.valueOf((int) natural(text, Integer.MAX_VALUE));
                default -> Long.valueOf(natural(text, Long.MAX_VALUE));
            };
        } catch (IllegalArgumentException e) {
            throw new BadInputException("'" + path + "' must be " + wanted(field) + ", not '" + shorten(text) + "'", e);
        }
    }

    /** JSON can escape half of a character, which UTF-8 cannot hold and protobuf would store as a question mark. */
    static String whole(String text, String path) {
        if (!Written.isWhole(text)) {
            throw new BadInputException("'" + path + "' has half of a character, as when an emoji is cut in two");
        }
        return text;
    }

    /** Keeps an error short whatever it quotes. */
    static String shorten(String text) {
        return text.length() <= SHOWN_CHARS ? text : text.substring(0, SHOWN_CHARS) + "...";
    }

    private static boolean bool(String text) {
        require(text.equals("true") || text.equals("false"));
        return text.equals("true");
    }

    private static double finite(String text) {
        require(text.length() <= Written.MAX_NUMBER_CHARS);
        double value = Double.parseDouble(text);
        require(Double.isFinite(value));
        return value;
    }

    private static long natural(String text, long max) {
        long value = Long.parseLong(text);
        require(value >= 0 && value <= max);
        return value;
    }

    private static EnumValueDescriptor constant(FieldDescriptor field, String text) {
        EnumValueDescriptor value = field.getEnumType().findValueByName(text.toUpperCase(Locale.ROOT));
        require(value != null);
        return value;
    }

    private static void require(boolean condition) {
        if (!condition) {
            throw new IllegalArgumentException();
        }
    }

    private static String wanted(FieldDescriptor field) {
        return switch (field.getType()) {
            case BYTES -> "base64";
            case BOOL -> "true or false";
            case DOUBLE -> "a number";
            case FIXED32 -> "an IPv4 address";
            case FIXED64 -> "up to 16 hexadecimal digits";
            case ENUM ->
                field.getEnumType().getValues().stream()
                        .skip(1)
                        .map(JsonWriter::label)
                        .collect(Collectors.joining(", ", "one of ", ""));
            case UINT32 -> "a whole number from 0 to " + Integer.MAX_VALUE;
            default -> "a whole number, 0 or more";
        };
    }
}
