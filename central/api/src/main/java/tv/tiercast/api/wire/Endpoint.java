package tv.tiercast.api.wire;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import tv.tiercast.api.model.Role;
import tv.tiercast.runtime.BadInputException;

/**
 * One call of the API. The server, the client and the OpenAPI document are all driven by these.
 *
 * @param path with {@code {field}} for each of the request's fields that it carries
 * @param request the request's default instance
 * @param answer the answer's default instance
 */
public record Endpoint<Q extends Message, A extends Message>(
        String method, String path, Kind kind, Q request, A answer, String summary) {

    public static final String JSON = "application/json";
    public static final String PROTOBUF = "application/x-protobuf";

    /** Who may make a call, and the limits that it shares with others of its kind. */
    public enum Kind {
        /** Needs no token. Its rate is for each address. */
        OPEN(1000, 8, 0),
        /** A site's machine, whose body proves who it is. Its rate is for each address. */
        MACHINE(200, 128, 32 << 10),
        /** How a client finds a controller that has a quorum. */
        LOCATE(1000, 8, 0, Role.OPERATOR, Role.READ_ONLY, Role.VIEWING_HISTORY, Role.POLLER, Role.SUBSCRIBER_SYSTEM),
        READ(1000, 24, 0, Role.OPERATOR, Role.READ_ONLY, Role.VIEWING_HISTORY),
        /** Looks for a viewer. A help desk may make many, which must not crowd out the status. */
        LOOK_UP(1000, 24, 0, Role.OPERATOR, Role.READ_ONLY, Role.VIEWING_HISTORY),
        /** Reads the history's files. */
        HISTORY(20, 8, 0, Role.OPERATOR, Role.READ_ONLY, Role.VIEWING_HISTORY),
        /** Reads one viewer's history. */
        VIEWING(20, 8, 0, Role.OPERATOR, Role.VIEWING_HISTORY),
        /** Replans sites, and changes nothing. */
        STUDY(20, 2, 16 << 20, Role.OPERATOR, Role.READ_ONLY, Role.VIEWING_HISTORY),
        /** Kept apart, so that nothing else can crowd a cut out. */
        BUDGET(1000, 64, 4 << 20, Role.OPERATOR),
        READING(1000, 16, 4 << 20, Role.OPERATOR, Role.POLLER),
        TICKET(10_000, 16, 4 << 10, Role.OPERATOR, Role.SUBSCRIBER_SYSTEM),
        TICKET_BATCH(100, 4, 8 << 20, Role.OPERATOR, Role.SUBSCRIBER_SYSTEM),
        PRIORITY(20, 16, 4 << 10, Role.OPERATOR, Role.SUBSCRIBER_SYSTEM),
        PORTS(20, 2, 32 << 20, Role.OPERATOR),
        CHANGE(20, 4, 16 << 20, Role.OPERATOR);

        public final ImmutableList<Role> roles;
        public final int callsPerSecond;
        public final int callsAtOnce;
        public final int maxBodyBytes;

        Kind(int callsPerSecond, int callsAtOnce, int maxBodyBytes, Role... roles) {
            this.roles = ImmutableList.copyOf(roles);
            this.callsPerSecond = callsPerSecond;
            this.callsAtOnce = callsAtOnce;
            this.maxBodyBytes = maxBodyBytes;
        }

        public boolean needsToken() {
            return !roles.isEmpty();
        }

        /** Such as "operator or poller". */
        public String rolesInWords() {
            return roles.stream().map(JsonWriter::label).collect(Collectors.joining(" or "));
        }
    }

    /** Such a call may take seconds, and can be answered in CSV. */
    public boolean readsHistory() {
        return kind == Kind.HISTORY || kind == Kind.VIEWING;
    }

    public boolean hasBody() {
        return method.equals("POST") || method.equals("PUT");
    }

    public boolean inPath(String field) {
        return path.contains("{" + field + "}");
    }

    /** The path and query that carry a request. */
    public String target(Q value) {
        if (!path.contains("{") && (hasBody() || value.getSerializedSize() == 0)) {
            return path;
        }
        String filled = path;
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (FieldDescriptor field : value.getDescriptorForType().getFields()) {
            String text = URLEncoder.encode(value.getField(field).toString(), StandardCharsets.UTF_8)
                    .replace("+", "%20");
            if (inPath(field.getName())) {
                if (text.isEmpty()) {
                    // The path would be that of another call.
                    throw new BadInputException("'" + field.getName() + "' cannot be empty");
                }
                filled = filled.replace("{" + field.getName() + "}", text);
            } else if (!hasBody() && value.hasField(field)) {
                query.add(field.getName() + "=" + text);
            }
        }
        return filled + query;
    }

    /** The inverse of {@link #target}: sets fields from path or query parameters. */
    public static void bind(Map<String, String> parameters, Message.Builder into) {
        parameters.forEach((name, text) -> {
            FieldDescriptor field = JsonReader.find(into, name, name);
            into.setField(field, Scalars.parse(field, text, name));
        });
    }

    /** A built message, as this call's request type. */
    @SuppressWarnings("unchecked") // a builder from the default instance builds that instance's type
    public static <M extends Message> M build(M prototype, Message.Builder builder) {
        return (M) prototype.getClass().cast(builder.build());
    }
}
