package tv.tiercast.lab.audience;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.population.AudienceScript;
import tv.tiercast.lab.population.LastMileEvents;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.ledger.Priority;

/** Plays the scenario's events that act on one site's viewers. */
final class SiteScript implements AudienceScript.Stage<SimViewer> {
    private final AudienceLane lane;
    private final SimSite site;
    private final List<Event> events;
    private final long startUs;

    SiteScript(AudienceLane lane, SimSite site, List<Event> events, long startUs) {
        this.lane = lane;
        this.site = site;
        this.events = events;
        this.startUs = startUs;
    }

    void schedule() {
        AudienceScript<SimViewer> audience = new AudienceScript<>(this, lane.population.habits(), lane.random);
        for (Event event : events) {
            if (!(event.action() instanceof Action.OnSites action)
                    || !action.sites().contains(site.number)) {
                continue;
            }
            audience.schedule(event);
            if (action instanceof Action.Sleep sleep) {
                at(event.atS(), () -> putToSleep(sleep.share(), event.untilS()));
            } else if (action instanceof Action.Renew renew) {
                at(event.atS(), () -> renewTickets(renew.share()));
            } else if (action instanceof Action.StopTier || action instanceof Action.OverrunTier) {
                for (double atS : List.of(event.atS(), event.untilS())) {
                    at(atS, () -> site.encode(EncoderFaults.at(events, lane.population.lineup(), site.number, atS)));
                }
            } else if (action instanceof Action.Budget budget && budget.by() == Action.Budget.By.NOBODY) {
                site.lose(FeedLosses.NONE);
            } else if (action instanceof Action.UpstreamLoss) {
                site.lose(FeedLosses.NONE); // a real forwarder measures from its start
                at(event.atS(), () -> site.lose(FeedLosses.at(events, site.number, event.atS())));
                at(event.untilS(), () -> site.lose(FeedLosses.at(events, site.number, event.untilS())));
            } else if (action instanceof Action.LastMile || action instanceof Action.DelayReports) {
                at(event.atS(), () -> setConditions(event.atS()));
                at(event.untilS(), () -> setConditions(event.untilS()));
            }
        }
    }

    @Override
    public Stream<SimViewer> viewers() {
        return site.viewers().filter(SimViewer::present);
    }

    @Override
    public int channel(SimViewer viewer) {
        return viewer.channel();
    }

    @Override
    public Priority priority(SimViewer viewer) {
        return Priorities.ofRank(viewer.rank);
    }

    @Override
    public void tune(SimViewer viewer, int channel) {
        viewer.tune(channel, lane.pacer.dueUs());
    }

    @Override
    public @Nullable SimViewer arrive(@Nullable Priority priority, int channel) {
        long dueUs = lane.pacer.dueUs();
        return lane.mayAsk(dueUs) ? site.arrive(site.nextProfile().with(priority, channel), dueUs) : null;
    }

    @Override
    public boolean leave(SimViewer viewer) {
        return viewer.depart(lane.pacer.dueUs());
    }

    @Override
    public void at(double atS, Runnable task) {
        if (Double.isFinite(atS)) {
            lane.pacer.at(startUs + BudgetSchedule.micros(atS), task);
        }
    }

    @Override
    public void tuneAt(double atS, Runnable task) {
        lane.pacer.promptlyAt(startUs + BudgetSchedule.micros(atS), task);
    }

    private void putToSleep(double share, double untilS) {
        List<SimViewer> sleepers = viewers()
                .filter(viewer -> lane.random.nextDouble() < share && viewer.fallAsleep())
                .toList();
        // Requests make a lane late, so every site's sleepers wake before any asks. Or they would sleep through a cut.
        at(untilS, () -> {
            sleepers.forEach(SimViewer::wake);
            at(untilS, () -> sleepers.forEach(SimViewer::zapOnWaking));
        });
    }

    private void renewTickets(double share) {
        viewers().filter(viewer -> lane.random.nextDouble() < share).toList().forEach(SimViewer::renewTicket);
    }

    private void setConditions(double nowS) {
        Lineup lineup = lane.population.lineup();
        for (int device = 0; device < site.lastMile.length; device++) {
            site.lastMile[device] = LastMileEvents.at(events, site.number, lineup.deviceName(device), nowS);
        }
    }
}
