package tv.tiercast.api.server;

import java.util.List;
import tv.tiercast.api.server.SettingsGate.Need;
import tv.tiercast.api.service.AudienceCalls;
import tv.tiercast.api.service.FleetQueries;
import tv.tiercast.api.service.HistoryAccess;
import tv.tiercast.api.service.PastViewerCalls;
import tv.tiercast.api.service.PeriodCalls;
import tv.tiercast.api.wire.HistoryEndpoints;

/** The routes that read the history. They need no quorum, since an outage is when they are wanted. */
final class HistoryRoutes {
    private HistoryRoutes() {}

    static List<Route<?, ?>> of(HistoryAccess history, FleetQueries fleet, PastViewerCalls viewers) {
        PeriodCalls periods = new PeriodCalls(history, fleet);
        AudienceCalls audiences = new AudienceCalls(history);
        return List.of(
                new Route<>(HistoryEndpoints.VIEWER, Need.PREFERRED, (request, who) -> viewers.viewer(request)),
                new Route<>(HistoryEndpoints.TIMELINE, Need.PREFERRED, (request, who) -> periods.timeline(request)),
                new Route<>(HistoryEndpoints.REPORT, Need.PREFERRED, (request, who) -> periods.report(request)),
                new Route<>(HistoryEndpoints.CHANNELS, Need.PREFERRED, (request, who) -> audiences.channels(request)),
                new Route<>(HistoryEndpoints.CHANNEL, Need.PREFERRED, (request, who) -> audiences.channel(request)),
                // The exception: a controller that is cut off would move a cursor past what the others have.
                new Route<>(HistoryEndpoints.EVENTS, Need.CONFIRMED, periods::events));
    }
}
