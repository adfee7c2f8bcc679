package tv.tiercast.api.service;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import tv.tiercast.api.model.PastViewer;
import tv.tiercast.api.model.PastViewerRequest;
import tv.tiercast.api.model.SitesRequest;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoint;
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
    /** A cut-off site tells of its refusals only when it returns. */
    private static final Duration LEARNT_WITHIN = Duration.ofDays(1);

    private static final Duration FOR_THE_FORGOTTEN = Duration.ofDays(1);
    private static final Duration CLOCKS_DIFFER = Duration.ofSeconds(5);
    private static final int EVENTS_EACH_WAY = 20;

    /** A search of a day takes the history a tenth of a second or more, so look-ups that miss must not all wait for one. */
    private final Semaphore searches = new Semaphore(Endpoint.Kind.VIEWING.callsAtOnce);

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
        Investigation past = history.open(
                only(request.getSite()),
                new HistoryAccess.Period(around.fromMs(), Math.min(nowMs, atMs + LEARNT_WITHIN.toMillis())),
                true);
        List<PastEvent> story = past.story(request.getViewer(), atMs, toMs, EVENTS_EACH_WAY, EVENTS_EACH_WAY);
        List<HistoryGap> gaps =
                past.gaps().stream().filter(gap -> gap.getFromMs() < toMs).toList();
        PastViewer.Builder answer =
                PastViewer.newBuilder().setViewer(request.getViewer()).setAtMs(atMs);
        if (story.isEmpty()) {
            return answer.addAllGaps(gaps).setExplanation(unseen(gaps)).build();
        }
        int site = likeliestSite(story, atMs);
        Optional<PastEvent> refusal = story.stream()
                .filter(event -> event.getAtMs() <= atMs && isRequest(event))
                .reduce((earlier, later) -> later)
                .filter(event -> event.getKind() == PastEvent.Kind.REFUSED);
        story = story.stream().filter(event -> event.getSite() == site).toList();
        List<PastEvent> before = Lists.reverse(
                story.stream().filter(event -> event.getAtMs() <= atMs).toList());
        Optional<PastEvent> last = before.stream()
                .filter(event -> event.getKind() != PastEvent.Kind.REFUSED)
                .findFirst();
        long sinceMs = last.map(PastEvent::getAtMs).orElse(0L);
        answer.addAllGaps(gaps.stream().filter(gap -> gap.getToMs() > sinceMs).toList());
        List<HistoryGap> doubts = answer.getGapsList().stream()
                .filter(gap -> gap.getFromMs() <= atMs)
                .toList();
        last.filter(event -> event.getKind() != PastEvent.Kind.LEFT).ifPresent(answer::setPlace);

        SiteIndex index = history.index();
        long minuteMs = atMs - atMs % HistoryTable.MINUTE_MS;
        Investigation atSite = history.open(List.of(site), around);
        atSite.timeline(HistoryTable.MINUTE_MS).stream()
                .filter(step -> step.getFromMs() == minuteMs)
                .forEach(answer::setSiteMinute);
        List<PastEvent> ofSite = atSite.siteEvents(atMs, EVENTS_EACH_WAY, EVENTS_EACH_WAY);
        Optional<PastBudget> budget =
                answer.hasSiteMinute() ? PastBudget.at(atMs, ofSite, answer.getSiteMinute()) : Optional.empty();
        String words;
        if (before.isEmpty()) {
            words = unseen(doubts);
        } else {
            words = (answer.hasPlace()
                            ? PastExplanations.place(
                                    answer.getPlace(),
                                    lastMove(answer.getPlace(), before),
                                    budget.filter(then -> then.hasEndedCut(answer.getSiteMinute()))
                                            .isPresent(),
                                    index)
                            : "It was not admitted.")
                    + refusal.map(refused -> " It had last been " + PastExplanations.words(refused, index)
                                    + (refused.getSite() == site ? "" : ", at site " + refused.getSite()) + ".")
                            .orElse("")
                    + (doubts.isEmpty()
                            ? ""
                            : " That is the last that is known, since the history has a gap before that time.");
        }
        Stream.concat(ofSite.stream(), story.stream())
                .sorted(Comparator.comparingLong(PastEvent::getAtMs))
                .forEach(event -> answer.addEvents(PastExplanations.told(event, index)));
        SiteConfig config = index.find(site);
        return answer.setSite(site)
                .setSiteName(config == null ? "" : config.getName())
                .setExplanation((answer.getPlace().getKbps() > 0
                                ? PastExplanations.blackout(atMs, ofSite, answer.getSiteMinute())
                                : "")
                        + words
                        + budget.map(PastBudget::words).orElse("")
                        + PastExplanations.cutLinks(atMs, ofSite)
                        + (answer.hasSiteMinute() ? PastExplanations.site(answer.getSiteMinute()) : ""))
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
            if (!searches.tryAcquire()) {
                throw ApiException.notFound(
                        unknown.getMessage() + ", and the history is too busy to be searched for it");
            }
            try {
                return lastDayOf(request).orElseThrow(() -> unknown);
            } catch (OperationFailedException noHistory) {
                throw ApiException.notFound(unknown.getMessage() + ", and " + noHistory.getMessage());
            } finally {
                searches.release();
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
                .setExplanation(Explanations.absent("") + " Its last moves are from the history.");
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

    /** The event that put it in its place, if that is among these, which are the newest first. */
    private static PastEvent lastMove(PastEvent place, List<PastEvent> before) {
        return before.stream()
                .filter(event -> event.getKind() != PastEvent.Kind.REFUSED && event.getKind() != PastEvent.Kind.STAYED)
                .findFirst()
                .filter(move -> move.getChannel() == place.getChannel() && move.getKbps() == place.getKbps())
                .orElse(place);
    }

    /** One where it had a session. A session outlives its viewer by minutes, so of several it is where it had last asked for something. */
    static int likeliestSite(List<PastEvent> story, long atMs) {
        Map<Integer, Boolean> admitted = new HashMap<>();
        story.stream()
                .filter(event -> event.getAtMs() <= atMs && event.getKind() != PastEvent.Kind.REFUSED)
                .forEach(event -> admitted.put(event.getSite(), event.getKind() != PastEvent.Kind.LEFT));
        return story.stream()
                .filter(event -> event.getAtMs() <= atMs)
                .max(Comparator.comparing((PastEvent event) -> admitted.getOrDefault(event.getSite(), false))
                        .thenComparing(PastViewerCalls::isRequest)
                        .thenComparingLong(PastEvent::getAtMs))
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
