package tv.tiercast.lab.summary;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.lab.summary.wire.PartFigures;

/** Replays one part of a history. Parts share nothing that changes, so they run in parallel. */
final class PartReplay {
    private final SummaryFacts run;
    private final PartTimer timer;
    private final Figures figures = new Figures();
    private final Int2ObjectMap<SiteMeters> sites = new Int2ObjectLinkedOpenHashMap<>();
    private Tally tally = Tally.getDefaultInstance();
    private long lastUs = Long.MIN_VALUE;

    private PartReplay(SummaryFacts run) {
        this.run = run;
        this.timer = new PartTimer(run.window().getStartUs());
    }

    static PartFigures of(History history, String part, SummaryFacts run) {
        PartReplay replay = new PartReplay(run);
        history.readPart(part, replay::accept);
        long endUs = Math.max(replay.lastUs, run.window().getEndUs());
        replay.sites.values().forEach(site -> site.finish(endUs));
        return replay.figures
                .toMessage()
                .setTally(replay.tally)
                .setTimes(replay.timer.finish(part, replay.figures, replay.tally))
                .build();
    }

    private void accept(SiteEvent event) {
        lastUs = event.getAtUs();
        if (event.hasTally()) {
            tally = event.getTally();
            return;
        }
        if (event.hasUnread()) {
            return;
        }
        SiteMeters site = sites.get(event.getSite());
        if (site == null) {
            site = new SiteMeters(event.getSite(), run, figures, timer);
            sites.put(event.getSite(), site);
        }
        site.accept(event);
    }
}
