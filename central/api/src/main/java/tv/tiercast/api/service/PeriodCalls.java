package tv.tiercast.api.service;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tv.tiercast.api.model.EventPage;
import tv.tiercast.api.model.EventsRequest;
import tv.tiercast.api.model.HistoryReport;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.model.SiteTimeline;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.history.ask.EventCursor;
import tv.tiercast.history.ask.Investigation;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.runtime.BadInputException;

/** What happened at some sites over a period: as a timeline, as a report, and event by event. */
public final class PeriodCalls {
    private static final Duration USUAL = Duration.ofDays(1);
    private static final Duration USUAL_FOR_EVENTS = Duration.ofHours(1);

    /** By then a record that is dated earlier has been committed and heard of, so a cursor passes none over. */
    private static final long SETTLED_MS = 10_000;

    private static final int LISTED_EVENTS = 200;
    private static final int USUAL_PAGE = 10_000;
    private static final int MAX_PAGE = 50_000;

    private final HistoryAccess history;

    private final FleetQueries fleet;

    public PeriodCalls(HistoryAccess history, FleetQueries fleet) {
        this.fleet = fleet;
        this.history = history;
    }

    public SiteTimeline timeline(PeriodRequest request) {
        HistoryAccess.Period asked = history.period(request.getFromMs(), request.getToMs(), USUAL);
        long stepMs = asked.stepMs(request.getSteps());
        HistoryAccess.Period period = asked.fromWholeMinute();
        Investigation past = history.open(history.sites(request.getSites(), request.getRegion()), period);
        List<PastEvent> events = past.siteEvents(period.toMs() - 1, LISTED_EVENTS + 1, 0);
        // Alarms give way first, since they follow from the others.
        Set<PastEvent> listed = Lists.reverse(events).stream()
                .sorted(Comparator.comparing(event ->
                        event.getKind() == PastEvent.Kind.ALARM || event.getKind() == PastEvent.Kind.ALARM_ENDED))
                .limit(LISTED_EVENTS)
                .collect(Collectors.toSet());
        return SiteTimeline.newBuilder()
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .setStepMs(stepMs)
                .addAllSteps(past.timeline(stepMs))
                .setHasEarlierEvents(events.size() > LISTED_EVENTS)
                .addAllEvents(events.stream()
                        .filter(listed::contains)
                        .map(event -> PastExplanations.told(event, history.index()))
                        .toList())
                .addAllGaps(past.gaps())
                .build();
    }

    public HistoryReport report(PeriodRequest request) {
        HistoryAccess.Period period =
                history.period(request.getFromMs(), request.getToMs(), USUAL).fromWholeMinute();
        Investigation past = history.open(history.sites(request.getSites(), request.getRegion()), period);
        Map<Integer, Double> monitorShares = fleet.view().states().stream()
                .filter(SiteState::hasLinkShare)
                .collect(Collectors.toMap(SiteState::getSite, SiteState::getLinkShare));
        return SiteAccounts.report(past.siteTotals(), past.harms(), history.index(), monitorShares)
                .setFromMs(period.fromMs())
                .setToMs(period.toMs())
                .addAllGaps(past.gaps())
                .build();
    }

    public EventPage events(EventsRequest request, String who) {
        if (request.getWithViewers() && !history.maySeeViewers(who)) {
            throw new ApiException(403, "viewers' numbers need the role " + Endpoint.Kind.VIEWING.rolesInWords());
        }
        if (request.getLimit() > MAX_PAGE) {
            throw new BadInputException("'limit' can be at most " + MAX_PAGE);
        }
        List<Integer> sites = history.sites(request.getSites(), request.getRegion());
        EventCursor cursor = request.getAfter().isEmpty()
                ? new EventCursor(
                        history.period(request.getFromMs(), request.getToMs(), USUAL_FOR_EVENTS)
                                .fromMs(),
                        0)
                : EventCursor.parse(request.getAfter());
        long toMs = Math.min(request.getToMs() == 0 ? Long.MAX_VALUE : request.getToMs(), history.nowMs() - SETTLED_MS);
        if (cursor.learntMs() >= toMs) {
            return EventPage.newBuilder().setCursor(cursor.toString()).build();
        }
        Investigation past = history.open(
                sites,
                history.period(Math.max(1, cursor.learntMs()), toMs, USUAL_FOR_EVENTS),
                request.getWithViewers());
        EventCursor.Page page = cursor.read(past, toMs, request.getLimit() == 0 ? USUAL_PAGE : request.getLimit());
        return EventPage.newBuilder()
                .addAllEvents(
                        request.getWithViewers()
                                ? page.events()
                                : Lists.transform(
                                        page.events(),
                                        event -> event.toBuilder().clearViewer().build()))
                .setCursor(page.next().toString())
                .setMore(page.next().learntMs() < toMs)
                .addAllGaps(past.gaps().stream()
                        .filter(gap -> gap.getFromMs() <= page.next().learntMs())
                        .toList())
                .build();
    }
}
