package tv.tiercast.api.server;

import com.google.protobuf.Message;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import tv.tiercast.api.model.EventPage;
import tv.tiercast.api.model.Health;
import tv.tiercast.api.server.SettingsGate.Need;
import tv.tiercast.api.service.Caller;
import tv.tiercast.api.wire.AnswerCsv;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.JsonReader;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.runtime.BadInputException;

/** An endpoint with what a request needs of the settings, and what answers it, given the caller's name. */
record Route<Q extends Message, A extends Message>(
        Endpoint<Q, A> endpoint, Function<Q, Need> need, BiFunction<Q, String, A> handler) {
    Route(Endpoint<Q, A> endpoint, BiFunction<Q, String, A> handler) {
        this(endpoint, Need.CONFIRMED, handler);
    }

    Route(Endpoint<Q, A> endpoint, Need need, BiFunction<Q, String, A> handler) {
        this(endpoint, request -> need, handler);
    }

    /** {@code who} has been admitted. {@code authorize} checks its token again last of all, since the body may have taken any time. */
    void serve(
            Context http,
            String who,
            Consumer<Need> authorize,
            ApiAuthorizer gate,
            SettingsGate settings,
            BodyReader bodies,
            PauseWatch pauses) {
        Function<byte[], A> call = body -> gate.run(endpoint.kind(), () -> {
            Q request = read(http, body);
            Need needed = need.apply(request);
            return settings.answer(needed, () -> {
                authorize.accept(needed);
                try (OpenCall open = new OpenCall(http, pauses)) {
                    return Caller.serve(open, () -> handler.apply(request, who));
                }
            });
        });
        A answer = endpoint.hasBody()
                ? bodies.withBody(http, who, endpoint.kind().maxBodyBytes, call)
                : call.apply(new byte[0]);
        if (endpoint.readsHistory() && String.valueOf(http.header("Accept")).startsWith(AnswerCsv.TYPE)) {
            replyInCsv(http, answer);
            return;
        }
        boolean unready = endpoint.equals(Endpoints.READY) && answer instanceof Health health && !health.getReady();
        reply(http, unready ? 503 : 200, answer);
    }

    /** In protobuf for a client that asks for it, and otherwise in JSON. */
    static void reply(Context http, int status, Message answer) {
        boolean binary = Endpoint.PROTOBUF.equals(http.header("Accept"));
        if (binary) {
            http.disableCompression();
        }
        http.status(status)
                .contentType(binary ? Endpoint.PROTOBUF : Endpoint.JSON)
                .result(binary ? answer.toByteArray() : JsonWriter.compact(answer));
    }

    private static void replyInCsv(Context http, Message answer) {
        if (answer instanceof EventPage page) {
            http.header("Tiercast-Cursor", page.getCursor());
        }
        http.header("Tiercast-Gaps", Integer.toString(AnswerCsv.gapsOf(answer).size()))
                .contentType(AnswerCsv.TYPE + "; charset=utf-8")
                .result(AnswerCsv.of(answer, true).getBytes(StandardCharsets.UTF_8));
    }

    private Q read(Context http, byte[] body) {
        Message.Builder request = endpoint.request().newBuilderForType();
        Map<String, String> parameters = new LinkedHashMap<>();
        if (endpoint.hasBody()) {
            if (http.queryString() != null) {
                throw new BadInputException("this call takes its fields in the body, not in the URL");
            }
            parse(http, body, request);
        } else {
            http.queryParamMap().forEach((name, values) -> parameters.put(name, String.join(",", values)));
        }
        parameters.putAll(http.pathParamMap());
        Endpoint.bind(parameters, request);
        return Endpoint.build(endpoint.request(), request);
    }

    private static void parse(Context http, byte[] body, Message.Builder into) {
        try {
            if (Endpoint.PROTOBUF.equals(http.contentType())) {
                into.mergeFrom(body);
            } else if (body.length > 0) {
                JsonReader.read(
                        "body",
                        StandardCharsets.UTF_8
                                .newDecoder()
                                .decode(ByteBuffer.wrap(body))
                                .toString(),
                        into);
            }
        } catch (CharacterCodingException e) {
            throw new BadInputException("the body is not UTF-8 text", e);
        } catch (IOException e) {
            throw new BadInputException("the body cannot be read: " + e.getMessage(), e);
        }
    }
}
