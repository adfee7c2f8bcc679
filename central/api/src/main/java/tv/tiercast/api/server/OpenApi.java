package tv.tiercast.api.server;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tv.tiercast.api.model.Health;
import tv.tiercast.api.model.Problem;
import tv.tiercast.api.wire.AnswerCsv;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.api.wire.PackedAddresses;

/** Writes the OpenAPI 3.0 document from the endpoints and their messages, so that it cannot drift from them. */
final class OpenApi {
    private final ObjectNode root = JsonNodeFactory.instance.objectNode().put("openapi", "3.0.3");
    private final ObjectNode paths;
    private final ObjectNode schemas;

    private OpenApi() {
        root.putObject("info")
                .put("title", "Tiercast")
                .put("version", "1")
                .put(
                        "description",
                        "Any controller answers any call. Rates are in kbit/s, and times in Unix milliseconds.");
        root.putArray("security").addObject().putArray("token");
        paths = root.putObject("paths");
        ObjectNode components = root.putObject("components");
        components
                .putObject("securitySchemes")
                .putObject("token")
                .put("type", "http")
                .put("scheme", "bearer");
        schemas = components.putObject("schemas");
    }

    static byte[] describe(List<Endpoint<?, ?>> endpoints) {
        OpenApi document = new OpenApi();
        endpoints.forEach(document::add);
        ObjectNode metrics =
                document.paths.putObject("/metrics").putObject("get").put("summary", "Prometheus metrics");
        metrics.putObject("responses")
                .putObject("200")
                .put("description", "Prometheus text")
                .putObject("content")
                .putObject("text/plain")
                .putObject("schema")
                .put("type", "string");
        return document.root.toPrettyString().getBytes(StandardCharsets.UTF_8);
    }

    private void add(Endpoint<?, ?> endpoint) {
        Endpoint.Kind kind = endpoint.kind();
        ObjectNode call = paths.withObjectProperty(endpoint.path())
                .putObject(endpoint.method().toLowerCase(Locale.ROOT))
                .put("summary", endpoint.summary())
                .put(
                        "description",
                        "At most " + kind.callsPerSecond + " such calls a second, and " + kind.callsAtOnce + " at once."
                                + (kind.roles.isEmpty() ? "" : " Needs the role " + kind.rolesInWords() + "."));
        if (!kind.needsToken()) {
            call.putArray("security");
        }
        Descriptor request = endpoint.request().getDescriptorForType();
        for (FieldDescriptor field : request.getFields()) {
            boolean inPath = endpoint.inPath(field.getName());
            if (inPath || !endpoint.hasBody()) {
                call.withArrayProperty("parameters")
                        .addObject()
                        .put("name", field.getName())
                        .put("in", inPath ? "path" : "query")
                        .put("required", inPath)
                        .set("schema", schema(field));
            }
        }
        if (endpoint.hasBody()) {
            content(call.putObject("requestBody"), request);
        }
        ObjectNode responses = call.putObject("responses");
        content(
                responses.putObject("200").put("description", "Done"),
                endpoint.answer().getDescriptorForType());
        if (endpoint.readsHistory()) {
            responses.withObject("/200/content").putObject(AnswerCsv.TYPE).set("schema", type("string"));
        }
        if (endpoint.equals(Endpoints.READY)) {
            content(responses.putObject("503").put("description", "Not ready"), Health.getDescriptor());
        }
        content(responses.putObject("default").put("description", "Refused, with the cause"), Problem.getDescriptor());
    }

    private void content(ObjectNode parent, Descriptor message) {
        parent.putObject("content").putObject(Endpoint.JSON).set("schema", reference(message));
    }

    private ObjectNode reference(Descriptor message) {
        if (!schemas.has(message.getName())) {
            ObjectNode schema = schemas.putObject(message.getName()).put("type", "object");
            ObjectNode properties = schema.putObject("properties");
            for (FieldDescriptor field : message.getFields()) {
                properties.set(field.getName(), schema(field));
                if (PackedAddresses.isOne(field)) {
                    ObjectNode text = field.isRepeated() ? type("array").set("items", type("string")) : type("string");
                    properties.set(PackedAddresses.TEXT_FIELD, text.put("readOnly", true));
                }
            }
            message.getRealOneofs().stream()
                    .map(choice -> choice.getFields().stream()
                            .map(FieldDescriptor::getName)
                            .collect(Collectors.joining(", ", "Exactly one of ", ".")))
                    .reduce((first, second) -> first + " " + second)
                    .ifPresent(text -> schema.put("description", text));
        }
        return root.objectNode().put("$ref", "#/components/schemas/" + message.getName());
    }

    private ObjectNode schema(FieldDescriptor field) {
        if (field.isMapField()) {
            return type("object")
                    .set("additionalProperties", single(field.getMessageType().findFieldByName("value")));
        }
        return field.isRepeated() ? type("array").set("items", single(field)) : single(field);
    }

    private ObjectNode single(FieldDescriptor field) {
        return switch (field.getType()) {
            case MESSAGE -> reference(field.getMessageType());
            case ENUM -> constants(field);
            case STRING, FIXED32, FIXED64 -> type("string");
            case BYTES -> type("string").put("format", "byte");
            case BOOL -> type("boolean");
            case DOUBLE -> type("number");
            case UINT64, INT64, SINT64, SFIXED64 -> type("integer").put("format", "int64");
            case UINT32, INT32, SINT32, SFIXED32 -> type("integer").put("format", "int32");
            case FLOAT, GROUP ->
                throw new IllegalStateException("the API's JSON has no form for " + field.getFullName());
        };
    }

    private ObjectNode constants(FieldDescriptor field) {
        ObjectNode schema = type("string");
        ArrayNode values = schema.putArray("enum");
        field.getEnumType().getValues().forEach(value -> values.add(JsonWriter.label(value)));
        return schema;
    }

    private ObjectNode type(String name) {
        return root.objectNode().put("type", name);
    }
}
