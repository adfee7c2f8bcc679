package tv.tiercast.agent.web;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.BadInputException;

/** The JSON that web players send and get. */
final class PlayerJson {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    private static final List<String> READING = List.of(
            "bandwidth_kbps", "received_kbps", "loss_percent", "burst_packets", "age_ms", "clock", "measured_ms");
    private static final List<String> TUNE = Stream.concat(Stream.of("channel", "device", "id"), READING.stream())
            .toList();

    private PlayerJson() {}

    static ObjectNode object() {
        return JSON.createObjectNode();
    }

    /** An empty text is an empty object. */
    static ObjectNode parse(String text) {
        try {
            JsonNode value = text.isBlank() ? object() : JSON.readTree(text);
            if (value instanceof ObjectNode object) {
                return object;
            }
            throw Rejection.badRequest("expected a JSON object");
        } catch (JsonProcessingException e) {
            throw Rejection.badRequest("not valid JSON: " + e.getOriginalMessage());
        }
    }

    static Ticket ticket(String text) {
        try {
            return Ticket.parse(text);
        } catch (BadInputException e) {
            throw new Rejection(HttpResponseStatus.UNAUTHORIZED, String.valueOf(e.getMessage()));
        }
    }

    static Call tune(ObjectNode body) {
        allow(body, TUNE);
        if (!body.hasNonNull("channel")) {
            throw Rejection.badRequest("'channel' is missing");
        }
        int channel = (int) Math.round(number(body, "channel", 1, Ledger.MAX_CHANNEL));
        if (!body.get("channel").canConvertToExactIntegral()) {
            throw Rejection.badRequest("'channel' must be a whole number");
        }
        boolean measured = READING.stream().anyMatch(body::hasNonNull);
        return new Call(new Call.Wish(channel, text(body, "device"), id(body)), measured ? reading(body) : null);
    }

    static Call leave(ObjectNode body) {
        allow(body, List.of("id"));
        return new Call(new Call.Wish(0, "", id(body)), null);
    }

    static Call report(ObjectNode body) {
        allow(body, READING);
        return new Call(null, reading(body));
    }

    static Call checkIn(ObjectNode body) {
        return Call.checkInUnder(body.hasNonNull("epoch") ? (long) number(body, "epoch", 0, Ticket.MAX_VIEWER) : -1);
    }

    static String text(ObjectNode body, String key) {
        if (!body.path(key).isTextual()) {
            throw Rejection.badRequest("'" + key + "' must be given, as a string");
        }
        return body.get(key).asText();
    }

    /** The agent that the message sends its player to; null if it may stay. */
    static @Nullable String destination(ToViewer message) {
        if (message.hasRedirect()) {
            return message.getRedirect().getAddress();
        }
        return message.getStandby().getStandsIn() ? message.getStandby().getAddress() : null;
    }

    /** Its {@link #destination}, with what a player needs to judge whether to follow. */
    static ObjectNode whither(ToViewer message) {
        ObjectNode json = object().put("agent", destination(message));
        if (message.hasRedirect()) {
            return json.put("epoch", message.getRedirect().getEpoch());
        }
        return message.getStandby().getStandsIn() ? json.put("stands_in", true) : json;
    }

    /** The number of the newest assignment that a player has heard. */
    static long after(ObjectNode body) {
        return (long) number(body, "after", 0, Ticket.MAX_VIEWER);
    }

    static ObjectNode of(Welcome welcome) {
        return object().put("clock", Long.toHexString(welcome.getClockId()))
                .put("now_ms", welcome.getNowMs())
                .put("epoch", welcome.getEpoch());
    }

    static ObjectNode of(Assignment assignment) {
        ObjectNode json = object().put("number", assignment.getNumber());
        if (assignment.getChannel() == 0) {
            json.put("state", "ended");
        } else if (assignment.getKbps() == 0) {
            json.put("state", "parked").put("channel", assignment.getChannel());
        } else {
            json.put("state", "watching")
                    .put("channel", assignment.getChannel())
                    .put("kbps", assignment.getKbps())
                    .put("group", GroupAddress.format(assignment.getAddress()));
            if (assignment.getSource() != 0) {
                json.put("source", GroupAddress.formatSource(assignment.getSource()));
            }
        }
        return json.put("reason", word(assignment.getReason()));
    }

    static ObjectNode of(Answer answer) {
        ObjectNode json = object().put("outcome", word(answer.getOutcome()))
                .put("id", RequestId.of(answer).toString());
        if (answer.getReason() != Reason.REASON_UNSPECIFIED) {
            json.put("reason", word(answer.getReason()));
        }
        if (answer.getNeededKbps() != 0) {
            json.put("needed_kbps", answer.getNeededKbps()).put("free_kbps", answer.getFreeKbps());
        }
        return json;
    }

    static ObjectNode of(Rejection rejection) {
        return object().put("error", rejection.getMessage());
    }

    private static Call.Reading reading(ObjectNode body) {
        Report.Builder report = Report.newBuilder()
                .setLossPpm((int) Math.round(number(body, "loss_percent", 0, 100) * 10_000))
                .setBurstPackets(count(body, "burst_packets"));
        if (body.hasNonNull("bandwidth_kbps")) {
            report.setBandwidthKbps(count(body, "bandwidth_kbps"));
        }
        if (body.hasNonNull("received_kbps")) {
            report.setReceivedKbps(count(body, "received_kbps"));
        }
        if (!body.hasNonNull("measured_ms")) {
            return new Call.Reading(report.build(), 0, count(body, "age_ms"));
        }
        report.setMeasuredMs((long) number(body, "measured_ms", 0, Ticket.MAX_VIEWER));
        return new Call.Reading(report.build(), clockId(text(body, "clock")), 0);
    }

    static long clockId(String text) {
        try {
            return Long.parseUnsignedLong(text, 16) | 1;
        } catch (NumberFormatException e) {
            throw Rejection.badRequest("'clock' must be the one that the agent gave");
        }
    }

    private static @Nullable RequestId id(ObjectNode body) {
        return body.hasNonNull("id") ? RequestId.parse(text(body, "id")) : null;
    }

    private static int count(ObjectNode body, String key) {
        return (int) Math.round(number(body, key, 0, Integer.MAX_VALUE));
    }

    /** 0 if absent. */
    private static double number(ObjectNode body, String key, long least, long most) {
        JsonNode value = body.path(key);
        if (body.hasNonNull(key) && !(value.isNumber() && value.asDouble() >= least && value.asDouble() <= most)) {
            throw Rejection.badRequest("'" + key + "' must be a number from " + least + " to " + most);
        }
        return value.asDouble();
    }

    private static void allow(ObjectNode body, List<String> known) {
        body.fieldNames().forEachRemaining(key -> {
            if (!known.contains(key)) {
                throw Rejection.badRequest("unknown key '" + key + "'; known are " + String.join(", ", known));
            }
        });
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
