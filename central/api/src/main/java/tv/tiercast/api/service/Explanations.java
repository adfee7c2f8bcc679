package tv.tiercast.api.service;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.wire.Units;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.vitals.ViewerDamage;

/** A viewer's moves, in words for whoever is on call. */
final class Explanations {
    private Explanations() {}

    static String absent(String doubt) {
        return doubt.isEmpty()
                ? "It is not admitted now."
                : "Nobody can tell whether it is watching: " + doubt
                        + ", so the newest part of its story may be missing.";
    }

    static String unreported(String sites) {
        return "sites " + sites + " have yet to report after a restore or a recovery";
    }

    /** The move that its site has stored, and has yet to deliver or void. */
    static String stored(Change move) {
        return " A move is stored, and the site has not confirmed it: once it is delivered, it will "
                + (move.getGone()
                        ? "be gone"
                        : move.getKbps() == 0 ? "be parked" : "have " + move.getKbps() + " kbit/s")
                + " (" + Reasons.describe(move.getReason()) + ").";
    }

    /** Stands in for the whole explanation when the controllers cannot tell which tier the viewer holds; else null. */
    static @Nullable String unconfirmed(SiteSummary site, int kbps) {
        if (site.getUnheard()) {
            return "Its tier is not known: this controller has not heard its site since it started. What is committed is "
                    + (kbps == 0 ? "the slate" : kbps + " kbit/s") + ", but the site may not have applied that.";
        }
        if (!site.hasFallback() || kbps == 0) {
            return null; // a fallback resumes nobody
        }
        StandingFallback fallback = site.getFallback();
        return "Its tier is not known: " + fallback.getLastedMs() / 1_000 + " s ago its site fell back to fit "
                + Units.mbps(fallback.getBudgetKbps()) + " Mbit/s, and lowered or parked " + fallback.getMoved()
                + " of its " + site.getViewers() + " viewers by itself. Before that, this one had " + kbps + " kbit/s.";
    }

    /** Whether the assignment with this number has reached the site, and the viewer. */
    static String delivery(ViewerTrace trace, long number) {
        if (!LinkState.isFresh(trace.getLink()) && wasMovedUnderEarlierAgent(trace, number)) {
            return " Whether it was told of this assignment is unknown: it is silent, and its site's agent has started or"
                    + " changed since.";
        }
        if (trace.getUntold()) {
            return " It has not been told, as far as its agent knows: it has not confirmed this assignment, so it"
                    + " may be tuned to a group that it no longer gets.";
        }
        return (trace.getSite().getConnected() && !trace.getSite().getForwarderDown())
                        || number <= trace.getSite().getInstalledVersion()
                ? ""
                : " The site is not known to have applied this assignment, so it may still hold an earlier one.";
    }

    private static boolean wasMovedUnderEarlierAgent(ViewerTrace trace, long number) {
        return trace.getEventsList().stream()
                .filter(event -> !event.getRefused() && event.getVersion() <= number)
                .allMatch(
                        event -> event.getWallMs() < trace.getSite().getOwner().getSinceWallMs());
    }

    /** Stands in for the reasons of its tier, which then count for nothing. */
    static String dark(Darkness.Cause cause) {
        String silence = "no packet of its group has reached the site for " + cause.silentMs() / 1_000 + " s";
        return "It has no picture: "
                + switch (cause.alarm()) {
                    case Concerns.TIER_DEAD ->
                        silence + ", though other groups arrive. The tier's encoder is dead, or its address is wrong.";
                    case Concerns.CHANNEL_DEAD ->
                        silence
                                + ", nor of any other tier of its channel that the site has room to try, though other channels arrive. The channel's encoders are dead, or its addresses are wrong.";
                    case Concerns.UPLINK_SILENT ->
                        silence
                                + ", and no other group arrives to show that the uplink works. The fault is in the uplink, or in"
                                + " the tier's encoder or address.";
                    case Concerns.NO_PORT -> "it is not in the ports table of its site's forwarder.";
                    case "relay" ->
                        "its site's relay is down, cannot send to it, or cannot play its tier, as when that has no key frames.";
                    default -> "its port is not on the site's bridge, or does not take its group.";
                }
                + " See the alarm " + cause.alarm() + ".";
    }

    static String damage(ViewerDamage damage) {
        if (damage.getSeconds() == 0) {
            return "";
        }
        return (damage.getAgoS() < 2
                        ? " Its picture is damaged, and has been for " + damage.getSeconds() + " s in all"
                        : " Its picture was damaged for " + damage.getSeconds() + " s in all, last " + damage.getAgoS()
                                + " s ago")
                + ": packets were lost before they reached its site, which its score leaves out.";
    }

    static String lineLoss(ViewerDamage damage) {
        return damage.getBeforeRepairPpm() == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        " In the last 30 s it lost %.3f%% of its packets, and %.3f%% after repair.",
                        damage.getBeforeRepairPpm() / 1e4,
                        damage.getAfterRepairPpm() / 1e4);
    }

    static String override(@Nullable Priority ruling) {
        if (ruling == null) {
            return "";
        }
        if (ruling == PriorityOverrides.STOPPED) {
            return " An operator has stopped it: it may have no session until that is cleared.";
        }
        return ruling == PriorityOverrides.REVOKED
                ? " Its tickets are revoked: it may watch on as basic, but neither join nor change channel."
                : " An override makes it " + Priorities.label(ruling) + ", whatever its ticket says.";
    }

    static String refusedOnLink(List<Refusal> lately, long viewer) {
        return lately.stream()
                .filter(refusal ->
                        refusal.getViewer() == viewer && !refusal.getLink().isEmpty())
                .map(refusal -> " Its last request was refused for lack of room on the link " + refusal.getLink() + ".")
                .findFirst()
                .orElse("");
    }

    /** What the state of its site adds to any explanation. */
    static String caveat(SiteSummary site) {
        String cut = site.hasPendingBudgetKbps() && site.getPendingBudgetKbps() < site.getCommittedKbps()
                ? " A cut to " + Units.mbps(site.getPendingBudgetKbps())
                        + " Mbit/s is pending, so it may be lowered or parked once its site has that."
                : "";
        return cut
                + switch (site.getCondition()) {
                    case UNKNOWN ->
                        " Its site's shard has no quorum, so all this may be out of date. Joins and channel changes are refused meanwhile.";
                    case CUT_OFF, BUDGET_PENDING ->
                        " Its site is cut off, and refuses joins and channel changes. Those refusals are listed here once the site is back."
                                + (site.hasFallback()
                                        ? ""
                                        : " If its link shrank as it was cut off, its viewers are losing packets, or it has lowered them unheard.");
                    case FORWARDER_DOWN -> " Its site's forwarder is down, so nobody there has a picture.";
                    default -> "";
                };
    }

    /** @param previous the last event that was not a refusal */
    static String event(ViewerEvent event, @Nullable ViewerEvent previous, String channel, Blame blame) {
        return event(event, previous, channel, blame.ofMove(event, isDown(event, previous)));
    }

    static String event(
            ViewerEvent event, @Nullable ViewerEvent previous, String channel, Optional<String> otherCause) {
        String cause = otherCause.orElseGet(() -> cause(event));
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
        return direction + rate + ": " + cause + measurement(event);
    }

    /** A move whose earlier tier is forgotten counts too. */
    static boolean isDown(ViewerEvent event, @Nullable ViewerEvent previous) {
        return previous == null || event.getKbps() < previous.getKbps();
    }

    private static String cause(ViewerEvent event) {
        String cause = event.getNewPriority() ? Reasons.NEW_PRIORITY : Reasons.describe(event.getReason());
        return event.getReason() == Reason.REQUESTED && event.getRationed()
                ? cause + ", and the site's budget kept it below its goal"
                : cause;
    }

    private static String measurement(ViewerEvent event) {
        StringJoiner parts = new StringJoiner(", ", " (measured: ", ")").setEmptyValue("");
        if (event.getCeilingKbps() > 0 && event.getCeilingKbps() <= Ladder.MAX_KBPS) {
            parts.add("room for tiers up to " + event.getCeilingKbps() + " kbit/s");
        }
        if (event.getLossPpm() > 0) {
            parts.add(String.format(Locale.ROOT, "%.3f%% loss", event.getLossPpm() / 1e4));
        }
        return parts.toString();
    }
}
