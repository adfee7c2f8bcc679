package tv.tiercast.api.wire;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Reading;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** Reads what {@link JsonWriter} writes. An error names the line and the field's path. */
public final class JsonReader {
    private final JsonParser in;

    private JsonReader(JsonParser in) {
        this.in = in;
    }

    /** Errors name {@code origin} as they would a file. */
    public static <B extends Message.Builder> B read(Object origin, String json, B into) {
        try (JsonParser in = JsonWriter.FACTORY.createParser(json)) {
            // Pollers write NaN. It is then refused as a value, with its path.
            in.enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
            try {
                in.nextToken();
                new JsonReader(in).object(into, "");
                if (in.nextToken() != null) {
                    throw new BadInputException("more follows the JSON object");
                }
                return into;
            } catch (BadInputException e) {
                throw BadInputException.at(origin, in.currentLocation().getLineNr(), String.valueOf(e.getMessage()));
            }
        } catch (JsonProcessingException e) {
            JsonLocation at = e.getLocation();
            String cause = e.getOriginalMessage().replaceFirst("\\s*\\((start marker|for \\w+ starting) at .*", "");
            throw BadInputException.at(origin, at == null ? 1 : at.getLineNr(), "not JSON: " + cause);
        } catch (IOException e) {
            throw new BadInputException(origin + ": " + e.getMessage(), e);
        }
    }

    private void object(Message.Builder into, String path) throws IOException {
        expect(JsonToken.START_OBJECT, path, "a JSON object");
        Set<String> names = new HashSet<>();
        GroupAddress written = null;
        String shown = null;
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            boolean isText = PackedAddresses.isTextOfOne(into, in.currentName());
            GroupAddress address = field(into, path, names);
            shown = isText && in.currentToken() == JsonToken.VALUE_STRING ? in.getText() : shown;
            written = address != null ? address : written;
        }
        if (written != null && into instanceof TierConfig.Builder tier) {
            tier.setAddress(written.packed()).setSource(written.source() == 0 ? tier.getSource() : written.source());
        } else if (shown != null && into instanceof TierConfig.Builder tier) {
            PackedAddresses.requireSame(tier.getAddress(), shown, path);
        }
    }

    /** A wrong reading keeps its error and spoils no other, since they may be cuts. */
    private Reading reading(String path) throws IOException {
        Reading.Builder reading = Reading.newBuilder();
        if (in.currentToken() != JsonToken.START_OBJECT) {
            in.skipChildren();
            return reading.setError("'" + path + "' must be a JSON object").build();
        }
        Set<String> names = new HashSet<>();
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            try {
                field(reading, path, names);
            } catch (BadInputException e) {
                reading.setError(String.valueOf(e.getMessage()));
                in.skipChildren();
            }
        }
        return reading.build();
    }

    /** Moves from a field's name to its value before any error. Returns a tier's address, if that is given as text. */
    private @Nullable GroupAddress field(Message.Builder into, String parent, Set<String> names) throws IOException {
        String name = key(parent, names);
        String path = parent.isEmpty() ? name : parent + "." + name;
        if (PackedAddresses.isTextOfOne(into, name)) {
            in.skipChildren();
            return null;
        }
        FieldDescriptor field = find(into, name, path);
        if (in.currentToken() == JsonToken.VALUE_NULL) {
            return null;
        }
        OneofDescriptor choice = field.getRealContainingOneof();
        if (choice != null && into.hasOneof(choice)) {
            throw new BadInputException("'" + path + "' cannot be given together with '"
                    + into.getOneofFieldDescriptor(choice).getName() + "'");
        }
        if (field.isMapField()) {
            map(into, field, path);
        } else if (field.isRepeated()) {
            expect(JsonToken.START_ARRAY, path, "a list");
            for (int i = 0; in.nextToken() != JsonToken.END_ARRAY; i++) {
                into.addRepeatedField(field, value(into, field, path + "[" + i + "]"));
            }
        } else if (into instanceof TierConfig.Builder
                && PackedAddresses.isOne(field)
                && in.getText().contains(":")) {
            return GroupAddress.parse(in.getText());
        } else {
            into.setField(field, value(into, field, path));
        }
        return null;
    }

    private String key(String path, Set<String> earlier) throws IOException {
        String key = in.currentName();
        in.nextToken();
        if (!earlier.add(key)) {
            throw new BadInputException(
                    "Duplicate field '" + Scalars.shorten(key) + "'" + (path.isEmpty() ? "" : " in '" + path + "'"));
        }
        return key;
    }

    /** The field of that name, or an error that lists those there are. */
    static FieldDescriptor find(Message.Builder in, String name, String path) {
        FieldDescriptor field = in.getDescriptorForType().findFieldByName(name);
        if (field == null) {
            String known = in.getDescriptorForType().getFields().stream()
                    .map(FieldDescriptor::getName)
                    .collect(Collectors.joining(", "));
            throw new BadInputException("unknown field '" + Scalars.shorten(path) + "'; "
                    + (known.isEmpty() ? "this call takes none" : "the fields here are " + known));
        }
        return field;
    }

    private void map(Message.Builder into, FieldDescriptor field, String path) throws IOException {
        expect(JsonToken.START_OBJECT, path, "a JSON object");
        Set<String> keys = new HashSet<>();
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            String key = key(path, keys);
            Message.Builder entry = into.newBuilderForField(field);
            FieldDescriptor valueField = find(entry, "value", path);
            entry.setField(find(entry, "key", path), Scalars.whole(key, path))
                    .setField(valueField, value(entry, valueField, path + "." + key));
            into.addRepeatedField(field, entry.build());
        }
    }

    private Object value(Message.Builder parent, FieldDescriptor field, String path) throws IOException {
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            Message.Builder child = parent.newBuilderForField(field);
            if (child instanceof Reading.Builder) {
                return reading(path);
            }
            object(child, path);
            return child.build();
        }
        if (!in.currentToken().isScalarValue() || in.currentToken() == JsonToken.VALUE_NULL) {
            throw new BadInputException("'" + path + "' must be a single value");
        }
        return Scalars.parse(field, in.getText(), path);
    }

    private void expect(JsonToken token, String path, String wanted) {
        if (in.currentToken() != token) {
            throw new BadInputException((path.isEmpty() ? "it" : "'" + path + "'") + " must be " + wanted);
        }
    }
}
