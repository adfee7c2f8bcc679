package tv.tiercast.checker.history;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Tells what a history holds of one site, a line for each event, for whoever must trace a violation. */
public final class SiteStory {
    private record Line(long atUs, String text) {}

    private final int site;
    private final List<Line> lines = new ArrayList<>();

    private SiteStory(int site) {
        this.site = site;
    }

    /** In order of time, which counts from the start of measuring. */
    public static List<String> of(History history, int site) {
        SiteStory story = new SiteStory(site);
        history.faults().forEach(story::add);
        history.runEvents().forEach(story::add);
        history.parts().forEach(part -> history.readPart(part, story::add));
        long startUs = history.window().getStartUs();
        return story.lines.stream()
                .filter(line -> line.atUs != History.NEVER_US && !line.text.isEmpty())
                .sorted(Comparator.comparingLong(Line::atUs))
                .map(line -> String.format(Locale.ROOT, "%.4f %s", (line.atUs - startUs) / 1e6, line.text))
                .toList();
    }

    private void add(FaultSpan span) {
        Fault fault = span.fault();
        if (span.hits(Fault.Target.CONTROLLER) || fault.getSitesList().contains(site)) {
            String what = fault.getKind() + " " + fault.getNodesList() + " " + fault.getDetail();
            lines.add(new Line(span.fromUs(), "fault " + what));
            lines.add(new Line(span.untilUs(), "undone " + what));
        }
    }

    private void add(RunEvent event) {
        String text = switch (event.getBodyCase()) {
            case DECLARATION_SENT ->
                ifHere(
                        event.getDeclarationSent().getSite(),
                        "declared " + brief(event.getDeclarationSent().getDeclaration()));
            case DECLARATION_ANSWERED ->
                ifHere(
                        event.getDeclarationAnswered().getSite(),
                        "declaration answered " + brief(event.getDeclarationAnswered()));
            case STORED ->
                ifHere(
                        event.getStored().getSite(),
                        "stored " + event.getStored().getVersion());
            case GRANTED ->
                ifHere(
                        event.getGranted().getSite(),
                        "granted epoch " + event.getGranted().getEpoch()
                                + describe(event.getGranted().getLogList()));
            case LEDGER -> ifHere(event.getLedger().getSite(), "the controllers have " + describe(event.getLedger()));
            case NETWORK -> "network " + event.getNetwork().getVersion();
            default -> "";
        };
        lines.add(new Line(event.getAtUs(), text));
    }

    private void add(SiteEvent event) {
        if (event.getSite() != site) {
            return;
        }
        String text = switch (event.getBodyCase()) {
            case DELIVERY -> describe(event.getDelivery());
            case COUNTERS, TALLY -> "";
            default -> brief(event.toBuilder().clearAtUs().clearSite().clearWaitedUs());
        };
        lines.add(new Line(event.getAtUs(), text));
    }

    private String ifHere(int eventsSite, String text) {
        return eventsSite == site ? text : "";
    }

    private static String describe(Delivery delivery) {
        StringBuilder text = new StringBuilder("delivers ")
                .append(brief(delivery.toBuilder().clearAtUs().clearHoldings().clearDecisions()));
        if (delivery.getFallbackNumber() != 0 || delivery.getDecisionsCount() == 0) {
            delivery.getHoldingsList()
                    .forEach(held -> text.append(place(held.getViewer(), held.getChannel(), held.getKbps())));
        }
        return text + describe(delivery.getDecisionsList());
    }

    private static String describe(List<Decision> decisions) {
        return decisions.stream()
                .filter(decision -> !decision.hasFallback())
                .map(decision -> " | under " + decision.getBudgetKbps() + " "
                        + (decision.hasSnapshot() ? describe(decision.getSnapshot()) : describe(decision.getRecord())))
                .collect(Collectors.joining());
    }

    private static String describe(SiteRecord record) {
        StringBuilder text = new StringBuilder("record " + record.getVersion())
                .append(record.getParent() == 0 ? "" : " on " + record.getParent())
                .append(record.getEarly() ? ", early" : "");
        for (Change change : record.getChangesList()) {
            text.append(place(change.getViewer(), change.getChannel(), change.getKbps()))
                    .append('(')
                    .append(change.getReason())
                    .append(')');
        }
        record.getRefusalsList()
                .forEach(refusal -> text.append(" refuses ")
                        .append(brief(refusal.toBuilder().clearRequestKey())));
        return text.toString();
    }

    private static String describe(SiteSnapshot snapshot) {
        StringBuilder text = new StringBuilder("snapshot " + snapshot.getVersion() + " of epoch "
                + snapshot.getOwner().getEpoch());
        for (int row = 0; row < snapshot.getViewerCount(); row++) {
            text.append(place(snapshot.getViewer(row), snapshot.getChannel(row), snapshot.getKbps(row)));
        }
        return text.toString();
    }

    private static String place(long viewer, int channel, int kbps) {
        return " " + viewer + ":" + channel + "@" + kbps;
    }

    private static String brief(MessageOrBuilder message) {
        return TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(message)
                .strip();
    }
}
