package tv.tiercast.checker.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tv.tiercast.checker.history.BranchReading;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/** Plays one site's events to its rules. */
public final class SiteReplay {
    private final ReplayedSite site;
    private final List<PromiseRule> rules;
    private final DeliveryFeed feed;
    private final Map<String, LineMates> lines = new HashMap<>();
    private final Map<String, LineMates> ports = new HashMap<>();

    public SiteReplay(
            int id,
            RunFacts run,
            ForwarderClock clock,
            UnreadSpans unread,
            Findings findings,
            Function<ReplayedSite, List<PromiseRule>> rules) {
        this.site = new ReplayedSite(id, run, unread, findings);
        this.rules = rules.apply(site);
        this.feed = new DeliveryFeed(site, clock, this.rules);
    }

    public ReplayedSite site() {
        return site;
    }

    public void accept(SiteEvent event) {
        long atUs = event.getAtUs();
        switch (event.getBodyCase()) {
            case REQUEST -> onRequest(viewer(event), event.getRequest(), atUs);
            case ANSWER -> onAnswer(viewer(event), event.getAnswer(), atUs);
            case ASSIGNMENT -> {
                Assignment heard = event.getAssignment();
                viewer(event)
                        .heard()
                        .add(new Place(
                                heard.getNumber(), heard.getChannel(), heard.getKbps(), heard.getReason(), atUs));
            }
            case REPORTS -> viewer(event).noteReports(event.getReports(), atUs);
            case BOUNDS -> viewer(event).link().add(event.getBounds(), atUs);
            case ASLEEP -> viewer(event).setAsleep(event.getAsleep(), atUs);
            case DELIVERY -> feed.onDelivery(event.getDelivery());
            case COUNTERS -> feed.onCounters(event.getCounters());
            case FORWARDER_UP -> {
                if (!event.getForwarderUp()) {
                    feed.onLost(atUs);
                }
            }
            case TIERS -> rules.forEach(rule -> rule.onEncoders(event.getTiers(), atUs));
            case PATH -> rules.forEach(rule -> rule.onPath(event.getPath(), atUs));
            case INFERRED -> {
                long sentUs = atUs - event.getWaitedUs();
                rules.forEach(rule -> rule.onInferred(event.getInferred(), sentUs));
                site.setInferred(event.getInferred(), sentUs);
            }
            case BRANCH -> {
                BranchReading reading = event.getBranch();
                site.links().stream()
                        .filter(link -> link.isNamed(reading.getLink()))
                        .forEach(link -> link.setReading(
                                reading.hasKbps() ? reading.getKbps() : Long.MAX_VALUE,
                                reading.getDueUs(),
                                Math.max(atUs, reading.getDueUs())));
            }
            case UPLINK ->
                site.uplink()
                        .setReading(
                                event.getUplink().hasReadingKbps()
                                        ? event.getUplink().getReadingKbps()
                                        : Long.MAX_VALUE,
                                event.getUplink().getDueUs(),
                                Math.max(atUs, event.getUplink().getDueUs()));
            default -> {}
        }
    }

    public void end(long atUs) {
        rules.forEach(rule -> rule.onEnd(atUs));
    }

    private ReplayedViewer viewer(SiteEvent event) {
        return site.table().viewer(event.getViewer());
    }

    private void onRequest(ReplayedViewer viewer, RequestSent sent, long atUs) {
        viewer.describe(sent.getDevice(), sent.getPriorityValue());
        String port = viewer.lines().isEmpty() ? sent.getPort() : "";
        if (!port.isEmpty()) {
            viewer.setWay(site.branches().wayOf(port));
            viewer.share(lines.computeIfAbsent(port, name -> new LineMates(site, name, true)));
        }
        for (int end = port.length(); end > 0; end = port.lastIndexOf('/', end - 1)) {
            viewer.share(ports.computeIfAbsent(port.substring(0, end), name -> new LineMates(site, name, false)));
        }
        if (sent.getMadeUnder() != 0 || sent.getId() != 0) {
            viewer.requests().add(new Request(sent, atUs));
        } else {
            viewer.noteUnsentRequest();
        }
    }

    private void onAnswer(ReplayedViewer viewer, Answer answer, long atUs) {
        for (int i = viewer.requests().size() - 1; i >= 0; i--) {
            Request request = viewer.requests().get(i);
            if (request.isNamedBy(answer)) {
                request.hear(answer, atUs);
                rules.forEach(rule -> rule.onAnswer(viewer, request, answer, atUs));
                return;
            }
        }
    }
}
