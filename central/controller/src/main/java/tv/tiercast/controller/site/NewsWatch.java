package tv.tiercast.controller.site;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tv.tiercast.controller.query.SiteAlarm;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.controller.story.SiteReports;
import tv.tiercast.controller.wire.SiteNews;
import tv.tiercast.protocol.site.LocalRefusal;

/** A leader's look at one site, for what its {@link NewsLog} lacks. */
final class NewsWatch {
    private static final long ALARMS_EVERY_MS = 900;

    /** A site that runs has reached a new replica by then. */
    private static final long HEARD_WITHIN_MS = 10_000;

    /** A full site has room for moments at a time, and one shortage should be one alarm. */
    private static final long REFUSING_FOR_MS = 60_000;

    private static final String REFUSING = SiteAlarm.SITE_REFUSING.label();

    private final NewsLog log;
    private final SiteHost host;
    private final SiteReports reports;
    private final WriteQueue queue;
    private long listensSinceMs = Long.MAX_VALUE;
    private long lookAtMs = Long.MIN_VALUE;
    private long refusingUntilMs = Long.MIN_VALUE;

    NewsWatch(NewsLog log, SiteHost host, SiteReports reports, WriteQueue queue) {
        this.log = log;
        this.host = host;
        this.reports = reports;
        this.queue = queue;
    }

    /** Call it at every tick with a quorum. */
    void tick(Supplier<SiteState> state) {
        listensSinceMs = Math.min(listensSinceMs, host.nowMs());
        if (!host.isLeading()
                || queue.hasOpenNews()
                || host.node().fleet().settings().getGenerationDue()) {
            return;
        }
        List<String> noted = log.noted().getAlarmsList();
        List<String> alarms = host.nowMs() < lookAtMs ? noted : alarmsOf(state.get(), noted);
        for (long series : reports.refusalSeries()) {
            // A log that is lost may have had the earlier ones.
            List<LocalRefusal> refusals = reports.refusalsAfter(
                    series,
                    log.lastRefusalOf(series),
                    Generations.beganWallMs(host.node().fleet().settings()));
            if (!refusals.isEmpty()) {
                queue.addNews(SiteNews.newBuilder()
                        .addAllAlarms(alarms)
                        .setRefusalSeries(series)
                        .addAllRefusals(refusals));
                return;
            }
        }
        if (!alarms.equals(noted)) {
            queue.addNews(SiteNews.newBuilder().addAllAlarms(alarms));
        }
    }

    private List<String> alarmsOf(SiteState state, List<String> noted) {
        lookAtMs = host.nowMs() + ALARMS_EVERY_MS;
        if (state.getSilentSinceStart() && host.nowMs() - listensSinceMs <= HEARD_WITHIN_MS) {
            return noted;
        }
        Set<String> names = SiteAlarm.namesAt(state, host.node().clock().likeliestMs());
        if (names.contains(REFUSING)) {
            refusingUntilMs = host.nowMs() + REFUSING_FOR_MS;
        } else if (noted.contains(REFUSING) && host.nowMs() < refusingUntilMs) {
            names.add(REFUSING);
        }
        if (!state.getConnected()) {
            noted.stream().filter(SiteAlarm::mayBeAConcern).forEach(names::add);
        }
        return List.copyOf(names);
    }
}
