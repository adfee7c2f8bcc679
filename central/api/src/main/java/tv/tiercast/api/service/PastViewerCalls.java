package tv.tiercast.api.service;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import tv.tiercast.api.model.PastViewer;
import tv.tiercast.api.model.PastViewerRequest;
import tv.tiercast.api.model.SitesRequest;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.OperationFailedException;

/** Tells a viewer's story from the history. */
public final class PastViewerCalls {
    /** Whoever is watching has an event within two roll calls. */
    private static final Duration LOOK_BACK = Duration.ofMinutes(62);

    private static final Duration LOOK_AHEAD = Duration.ofMinutes(15);
    private static final Duration FOR_THE_FORGOTTEN = Duration.ofDays(1);
    private static final Duration CLOCKS_DIFFER = Duration.ofSeconds(5);
    private static final int EVENTS_EACH_WAY = 20;

    private final HistoryAccess history;
    private final FleetQueries fleet;

    public PastViewerCalls(HistoryAccess history, FleetQueries fleet) {
        this.history = history;
        this.fleet = fleet;
    }

    public PastViewer viewer(PastViewerRequest request) {
        long nowMs = history.nowMs();
        boolean now = request.getAtMs() == 0
                || (request.getAtMs() >= nowMs && request.getAtMs() < nowMs + CLOCKS_DIFFER.toMillis());
        long atMs = now ? nowMs - 1 : request.getAtMs();
        long toMs = Math.min(history.period(atMs, 0, LOOK_BACK).toMs(), atMs + LOOK_AHEAD.toMillis());
        HistoryAccess.Period around = history.period(atMs - LOOK_BACK.toMillis(), toMs, LOOK_BACK);
        Investigation past = history.open(only(request.getSite()), around, true);
        List<PastEvent> story = past.story(request.getViewer(), atMs, EVENTS_EACH_WAY, EVENTS_EACH_WAY);
        PastViewer.Builder answer =
                PastViewer.newBuilder().setViewer(request.getViewer()).setAtMs(atMs);
        if (story.isEmpty()) {
            return answer.addAllGaps(past.gaps())
                    .setExplanation(unseen(past.gaps()))
                    .build();
        }
        int site = likeliestSite(story, atMs);
        story = story.stream().filter(event -> event.getSite() == site).toList();
        List<PastEvent> before = Lists.reverse(
                story.stream().filter(event -> event.getAtMs() <= atMs).toList());
        Optional<PastEvent> last = before.stream()
                .filter(event -> event.getKind() != PastEvent.Kind.REFUSED)
                .findFirst();
        long sinceMs = last.map(PastEvent::getAtMs).orElse(0L);
        answer.addAllGaps(
                past.gaps().stream().filter(gap -> gap.getToMs() > sinceMs).toList());
        List<HistoryGap> doubts = answer.getGapsList().stream()
                .filter(gap -> gap.getFromMs() <= atMs)
                .toList();
        last.filter(event -> event.getKind() != PastEvent.Kind.LEFT).ifPresent(answer::setPlace);

        SiteIndex index = history.index();
        String words;
        if (before.isEmpty()) {
            words = unseen(doubts);
        } else {
            words = (answer.hasPlace() ? PastExplanations.place(answer.getPlace(), index) : "It was not admitted.")
                    + (before.get(0).getKind() == PastEvent.Kind.REFUSED
                            ? " It had last been " + PastExplanations.words(before.get(0), index) + "."
                            : "")
                    + (doubts.isEmpty()
                            ? ""
                            : " That is the last that is known, since the history has a gap before that time.");
        }
        long minuteMs = atMs - atMs % HistoryTable.MINUTE_MS;
        Investigation atSite = history.open(List.of(site), around);
        atSite.timeline(HistoryTable.MINUTE_MS).stream()
                .filter(step -> step.getFromMs() == minuteMs)
                .forEach(answer::setSiteMinute);
        Stream.concat(atSite.siteEvents(atMs, EVENTS_EACH_WAY, EVENTS_EACH_WAY).stream(), story.stream())
                .sorted(Comparator.comparingLong(PastEvent::getAtMs))
                .forEach(event -> answer.addEvents(PastExplanations.told(event, index)));
        SiteConfig config = index.find(site);
        return answer.setSite(site)
                .setSiteName(config == null ? "" : config.getName())
                .setExplanation(words + (answer.hasSiteMinute() ? PastExplanations.site(answer.getSiteMinute()) : ""))
                .build();
    }

    /** What the sites say of a viewer. If they have forgotten it, a caller that may see the history gets its last day. */
    public Viewer presentOrPast(ViewerRequest request, String who, Function<ViewerRequest, Viewer> present) {
        try {
            return present.apply(request);
        } catch (ApiException unknown) {
            if (unknown.status() != 404 || !history.maySeeViewers(who)) {
                throw unknown;
            }
            try {
                return lastDayOf(request).orElseThrow(() -> unknown);
            } catch (OperationFailedException noHistory) {
                throw ApiException.notFound(unknown.getMessage() + ", and " + noHistory.getMessage());
            }
        }
    }

    private Optional<Viewer> lastDayOf(ViewerRequest request) {
        HistoryAccess.Period day = history.period(0, 0, FOR_THE_FORGOTTEN);
        List<PastEvent> story = history.open(only(request.getSite()), day, true)
                .story(request.getViewer(), day.toMs() - 1, 2 * EVENTS_EACH_WAY, 0);
        if (story.isEmpty()) {
            return Optional.empty();
        }
        int site = likeliestSite(story, day.toMs());
        Viewer.Builder viewer = Viewer.newBuilder()
                .setViewer(request.getViewer())
                .setExplanation(Explanations.absent(false) + " Its last moves are from the history.");
        story.stream()
                .filter(event -> event.getSite() == site)
                .forEach(event -> viewer.addEventsBuilder()
                        .setRecord(PastExplanations.asRecent(event))
                        .setExplanation(PastExplanations.words(event, history.index())));
        return fleet.sites(SitesRequest.getDefaultInstance()).getSitesList().stream()
                .filter(summary -> summary.getSite() == site)
                .findFirst()
                .map(summary -> viewer.setSite(summary).build());
    }

    private List<Integer> only(String site) {
        return site.isEmpty() ? List.of() : List.of(history.index().site(site).getId());
    }

    /** A session outlives its viewer by minutes, so it is where it had last asked for something. */
    private static int likeliestSite(List<PastEvent> story, long atMs) {
        return story.stream()
                .filter(event -> event.getAtMs() <= atMs)
                .max(Comparator.comparing(PastViewerCalls::isRequest).thenComparingLong(PastEvent::getAtMs))
                .orElse(story.get(0))
                .getSite();
    }

    private static boolean isRequest(PastEvent event) {
        return event.getKind() == PastEvent.Kind.JOINED
                || event.getKind() == PastEvent.Kind.TUNED
                || event.getKind() == PastEvent.Kind.REFUSED;
    }

    private static String unseen(List<HistoryGap> gaps) {
        return gaps.isEmpty()
                ? "It was not admitted, and had asked for nothing in the hour before."
                : "Nothing is known of it at that time, but the history is incomplete, so it may have been watching.";
    }
}
