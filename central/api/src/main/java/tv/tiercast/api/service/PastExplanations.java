package tv.tiercast.api.service;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.api.model.ToldEvent;
import tv.tiercast.api.wire.Units;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.core.fit.ViewerFit;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Pictures;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.TimelineStep;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Reason;

/** The history's events, in the words that {@link Explanations} has for recent ones. */
final class PastExplanations {
    private PastExplanations() {}

    static ToldEvent told(PastEvent event, SiteIndex index) {
        return ToldEvent.newBuilder()
                .setEvent(event)
                .setExplanation(words(event, index))
                .build();
    }

    static String words(PastEvent event, SiteIndex index) {
        return switch (event.getKind()) {
            case BUDGET -> "budget " + change(event) + event.getDetail();
            case LINK_BUDGET -> "budget of the link " + linkOf(event) + " " + change(event) + sourceOfLinks(event);
            case REFUSED ->
                ofViewer(event, index) + (event.getDetail().isEmpty() ? "" : ", on the link " + event.getDetail());
            case ALARM -> "alarm " + event.getDetail();
            case ALARM_ENDED -> "end of " + event.getDetail();
            case TAKEOVER -> "site taken over by " + event.getDetail();
            case OPENED -> "site opened by " + event.getDetail();
            case STAYED ->
                event.getKbps() == 0
                        ? "still " + ofViewer(event, index)
                        : "still on " + index.channelName(event.getChannel()) + " at " + event.getKbps()
                                + " kbit/s, and "
                                + (event.getRationed()
                                        ? "kept below its goal by the budget"
                                        : "not known to lack budget");
            default -> ofViewer(event, index);
        };
    }

    private static String change(PastEvent budget) {
        return (budget.getKbps() < budget.getFromKbps() ? "cut" : "raised") + " from "
                + Units.mbps(budget.getFromKbps()) + " to " + Units.mbps(budget.getKbps()) + " Mbit/s: ";
    }

    /** The links below its site's uplink that had last been cut. The history does not know which of them a viewer was behind. */
    static String cutLinks(long atMs, List<PastEvent> events) {
        Map<String, PastEvent> last = new TreeMap<>();
        events.stream()
                .filter(event -> event.getKind() == PastEvent.Kind.LINK_BUDGET && event.getAtMs() <= atMs)
                .forEach(event -> last.put(linkOf(event), event));
        return last.values().stream()
                .filter(event -> event.getKbps() < event.getFromKbps())
                .map(event -> " The site's link " + linkOf(event) + " had been cut to " + Units.mbps(event.getKbps())
                        + " Mbit/s: " + sourceOfLinks(event) + ".")
                .collect(Collectors.joining());
    }

    private static String linkOf(PastEvent linkBudget) {
        return linkBudget.getDetail().replaceFirst(": .*", "");
    }

    private static String sourceOfLinks(PastEvent linkBudget) {
        return linkBudget.getDetail().replaceFirst("^\\S*: ", "");
    }

    /** What a viewer held after this event. Its picture and score are by the present ladder. */
    static String place(PastEvent event, PastEvent lastMove, boolean holding, SiteIndex index) {
        String channel = index.channelName(event.getChannel());
        String who = "It was a " + Priorities.label(event.getPriority()) + " " + event.getDevice();
        if (event.getKbps() == 0) {
            return who + ", parked on " + channel + " without a picture: "
                    + (holding && event.getRationed()
                            ? "there was room again, but its site's hold after a cut had yet to pass"
                            : Reasons.describe(event.getReason()))
                    + ".";
        }
        Ladder ladder = index.lineup().ladder(event.getChannel());
        int tier = ladder == null ? -1 : ladder.tierOf((int) event.getKbps());
        int device = index.lineup().device(event.getDevice());
        String picture = ladder == null || tier < 0 || device < 0
                ? ""
                : " (" + Pictures.label(ladder.config().getTiers(tier)) + ", score "
                        + Units.roundedScore(ladder.score(device, tier, event.getLossPpm() / 1e6)) + ")";
        boolean poor = !picture.isEmpty()
                && ladder != null
                && !ViewerFit.reaches(
                        ladder.score(device, tier, event.getLossPpm() / 1e6),
                        index.lineup().minScore(Priorities.rank(event.getPriority())));
        return who + " on " + channel + " at " + event.getKbps() + " kbit/s" + picture
                + (!event.getRationed()
                        ? (poor
                                ? ", below the minimum score: its own reports or its channel's tiers allowed no better, as far as is known"
                                : "")
                        : holding
                                ? ", below its goal until its site's hold after a cut had passed"
                                : ", which its site's budget kept below its goal")
                + ". Its last move was " + ofViewer(lastMove, index) + ".";
    }

    /** It comes first, since a tier means nothing without a picture. The events are its site's, oldest first. */
    static String blackout(long atMs, List<PastEvent> events, TimelineStep minute) {
        boolean down = events.stream()
                .filter(event -> event.getAtMs() <= atMs && event.getDetail().equals(SiteAlarm.FORWARDER_DOWN.label()))
                .reduce((earlier, later) -> later)
                .filter(last -> last.getKind() == PastEvent.Kind.ALARM)
                .isPresent();
        return down && minute.getDark() > 0 ? "It had no picture, since its site's forwarder was down. " : "";
    }

    /** What its site's minute adds to that. */
    static String site(TimelineStep minute) {
        boolean steady = minute.getLowestBudgetKbps() == Math.round(minute.getBudgetKbps());
        return (steady ? " In that minute" : " The budget changed in that minute. Before and after that together,")
                + " the site carried " + mbps(minute.getLoadKbps()) + " Mbit/s and needed "
                + mbps(minute.getNeedKbps()) + " Mbit/s, on average."
                + (minute.getDark() > 0 ? " Viewers there had a tier and yet no picture; see the alarms." : "")
                + (minute.getSitesCutOff() > 0
                        ? " The site was cut off, so the viewer may have held less, or lost packets."
                        : "");
    }

    static ViewerEvent asRecent(PastEvent event) {
        return ViewerEvent.newBuilder()
                .setVersion(event.getVersion())
                .setWallMs(event.getAtMs())
                .setChannel(event.getChannel())
                .setKbps((int) event.getKbps())
                .setReason(event.getReason())
                .setRefused(event.getKind() == PastEvent.Kind.REFUSED)
                .setGone(event.getKind() == PastEvent.Kind.LEFT)
                .setCeilingKbps(event.getCeilingKbps())
                .setLossPpm(event.getLossPpm())
                .setFreeKbps(event.getFreeKbps())
                .setRationed(event.getRationed())
                .setNewPriority(event.getKind() == PastEvent.Kind.MOVED && event.getReason() == Reason.REQUESTED)
                .setAsked(event.getKind() == PastEvent.Kind.JOINED || event.getKind() == PastEvent.Kind.TUNED)
                .build();
    }

    private static String mbps(double kbps) {
        return Units.mbps(100 * Math.round(kbps / 100));
    }

    /** Nobody can tell any more whether a poor measurement was the fault of the viewer's own line. */
    private static String ofViewer(PastEvent past, SiteIndex index) {
        ViewerEvent event = asRecent(past);
        ViewerEvent previous = past.getFromChannel() == 0
                ? null
                : ViewerEvent.newBuilder()
                        .setChannel(past.getFromChannel())
                        .setKbps((int) past.getFromKbps())
                        .build();
        return Explanations.event(
                event,
                previous,
                index.channelName(past.getChannel()),
                Blame.isForLink(event) ? Optional.of(Blame.AS_REPORTED) : Optional.empty());
    }
}
