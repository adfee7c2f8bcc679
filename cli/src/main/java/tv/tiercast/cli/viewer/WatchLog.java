package tv.tiercast.cli.viewer;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Address;

/** What {@code watch} prints: a line for each assignment as it comes, or one JSON value at the end. */
final class WatchLog implements ViewerListener {
    private static final String RENUMBERED = "nothing changed but the assignment's number";
    private static final int MOST_KEPT = 10_000;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneId.systemDefault());

    private final PrintWriter out;
    private final boolean json;
    private final Ticket ticket;
    private final List<ChannelConfig> channels;
    private final Measurement link;
    private final ArrayNode assignments = JsonNodeFactory.instance.arrayNode();
    private Assignment held = Assignment.getDefaultInstance();
    private Measurement seen = Measurement.NOTHING;
    private Identify.@Nullable Cause hint;

    WatchLog(PrintWriter out, boolean json, Ticket ticket, List<ChannelConfig> channels, Measurement link) {
        this.out = out;
        this.json = json;
        this.ticket = ticket;
        this.channels = channels;
        this.link = link;
    }

    synchronized void begin(String device, Address agent) {
        say("Viewer " + ticket.viewer() + " (" + device + ", " + Priorities.label(ticket.priority()) + ") at site "
                + ticket.site() + ", through the agent at " + agent + ". Ctrl-C leaves.");
    }

    synchronized void end(boolean left) {
        if (!left) {
            say("The site did not confirm the leave, so it may keep the viewer's place for 260 s.");
        }
        if (json) {
            ObjectNode all = JsonNodeFactory.instance
                    .objectNode()
                    .put("viewer", ticket.viewer())
                    .put("site", ticket.site())
                    .put("left", left);
            if (seen.receivedKbps() != Measurement.UNKNOWN) {
                all.put("received_kbps", seen.receivedKbps()).put("loss_ppm", seen.lossPpm());
            }
            out.println(all.set("assignments", assignments).toPrettyString());
            out.flush();
        }
    }

    /** What the agent last said was wrong, to add to an error. */
    synchronized String hint() {
        return hint == null ? "" : "; it last said: " + lowerCase(hint).replace('_', ' ');
    }

    /** Of real video. Loss is told when it begins. */
    synchronized void onMeasurement(Measurement next) {
        if (next.lossPpm() > 0 && seen.lossPpm() == 0) {
            say(String.format(
                    Locale.ROOT,
                    "%s  receiving %d kbit/s, with %.2f%% lost",
                    TIME.format(Instant.now()),
                    next.receivedKbps(),
                    next.lossPpm() / 10_000.0));
        }
        seen = next.receivedKbps() == Measurement.UNKNOWN ? seen : next;
    }

    @Override
    public Measurement measure() {
        return link;
    }

    @Override
    public synchronized void onHint(Identify.Cause cause) {
        hint = cause;
    }

    @Override
    public synchronized void onAssignment(Assignment next) {
        Instant now = Instant.now();
        boolean reranked = held.getChannel() != 0 && next.getChannel() != 0 && next.getPriority() != held.getPriority();
        boolean renumbered =
                next.equals(held.toBuilder().setNumber(next.getNumber()).build());
        String cause = reranked ? Reasons.NEW_PRIORITY : renumbered ? RENUMBERED : Reasons.describe(next.getReason());
        say(TIME.format(now) + "  " + describe(next) + ": " + cause);
        if (assignments.size() == MOST_KEPT) {
            assignments.remove(0);
        }
        assignments
                .addObject()
                .put("at", now.toString())
                .put("number", next.getNumber())
                .put("channel", next.getChannel())
                .put("kbps", next.getKbps())
                .put("group", next.getKbps() == 0 ? null : GroupAddress.format(next.getAddress()))
                .put("source", next.getSource() == 0 ? null : GroupAddress.formatSource(next.getSource()))
                .put("reason", lowerCase(next.getReason()))
                .put("new_priority", reranked);
        held = next;
    }

    private String describe(Assignment next) {
        if (next.getChannel() == 0) {
            return "session ended";
        }
        String channel = channels.stream()
                .filter(each -> each.getNumber() == next.getChannel())
                .map(ChannelConfig::getName)
                .findFirst()
                .orElse("channel " + next.getChannel());
        if (next.getKbps() == 0) {
            return "parked on the slate of " + channel;
        }
        String tier =
                next.getKbps() + " kbit/s (group " + GroupAddress.format(next.getAddress(), next.getSource()) + ")";
        if (next.getChannel() != held.getChannel() || next.getKbps() == held.getKbps()) {
            return channel + " at " + tier;
        }
        return (next.getKbps() > held.getKbps() ? "up to " : "down to ") + tier;
    }

    synchronized void say(String line) {
        if (!json) {
            out.println(line);
            out.flush();
        }
    }

    private static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
