package tv.tiercast.api.service;

import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Reason;

/** A viewer's moves, in words for whoever is on call. */
final class Explanations {
    private Explanations() {}

    static String absent(boolean unsure) {
        return unsure
                ? "Nobody can tell whether it is watching: without a quorum, the newest part of its story may be missing."
                : "It is not admitted now.";
    }

    /** What the state of its site adds to any explanation. */
    static String caveat(SiteSummary site) {
        return switch (site.getCondition()) {
            case UNKNOWN ->
                " Its site's shard has no quorum, so all this may be out of date. Joins and channel changes are refused meanwhile.";
            case CUT_OFF, BUDGET_PENDING ->
                " Its site is cut off, and refuses joins and channel changes. Those refusals are listed here once the site is back.";
            case FORWARDER_DOWN -> " Its site's forwarder is down, so nobody there has a picture.";
            default -> "";
        };
    }

    /** @param previous the last event that was not a refusal */
    static String event(ViewerEvent event, @Nullable ViewerEvent previous, String channel) {
        String cause = Reasons.describe(event.getReason());
        if (event.getRefused()) {
            String figures = event.getKbps() == 0
                    ? ""
                    : " (it needed " + event.getKbps() + " kbit/s; " + event.getFreeKbps() + " were free)";
            return "refused " + channel + ": " + cause + figures;
        }
        if (event.getGone()) {
            return "session ended: " + cause;
        }
        if (event.getKbps() == 0) {
            return "parked on " + channel + ": " + cause;
        }
        String rate = event.getKbps() + " kbit/s";
        if (previous == null || previous.getGone() || previous.getChannel() != event.getChannel()) {
            return channel + " at " + rate + ": " + cause + measurement(event);
        }
        String direction = previous.getKbps() == 0
                ? "resumed at "
                : event.getKbps() == previous.getKbps()
                        ? "kept at "
                        : event.getKbps() > previous.getKbps() ? "up to " : "down to ";
        if (event.getReason() == Reason.CONSOLIDATION && event.getKbps() > previous.getKbps()) {
            cause = "it shares a group that the site carries for other viewers";
        }
        if (event.getReason() == Reason.REQUESTED) {
            cause = "it asked for the same channel, or its priority changed"; // the records are alike
        }
        return direction + rate + ": " + cause + measurement(event);
    }

    private static String measurement(ViewerEvent event) {
        StringJoiner parts = new StringJoiner(", ", " (measured: ", ")").setEmptyValue("");
        if (event.getCeilingKbps() > 0 && event.getCeilingKbps() <= Ladder.MAX_KBPS) {
            parts.add("its link carries tiers up to " + event.getCeilingKbps() + " kbit/s");
        }
        if (event.getLossPpm() > 0) {
            parts.add(String.format(Locale.ROOT, "%.3f%% loss", event.getLossPpm() / 1e4));
        }
        return parts.toString();
    }
}
