package tv.tiercast.lab.compare;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.lab.compare.rules.ComparedViewer;
import tv.tiercast.lab.compare.rules.GroupingRule;
import tv.tiercast.lab.compare.rules.Load;
import tv.tiercast.lab.optimum.Demand;
import tv.tiercast.lab.population.LastMileEvents;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Event;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Plays one site under one rule. Links change on whole seconds, and a viewer reports a second once it is over, so
 * every rule is at least a second behind the truth.
 */
final class SiteRun implements SiteAudience.Listener {
    private static final int RETRY_TICKS = 5 * ComparisonTimeline.TICKS_PER_S;

    // The picture that a move costs, as decoded with key frames 1 s apart. Every rule pays the same.
    private static final int KEY_FRAME_SWITCH_MS = 40;
    private static final int FORCED_SWITCH_MS = 700;

    private final Lineup lineup;
    private final int site;
    private final ComparisonTimeline timeline;
    private final List<Event> events;
    private final long[] budgetKbps;
    private final long uplinkKbps;
    private final GroupingRule rule;
    private final SiteAudience audience;
    private final RuleOutcome outcome;
    private final LastMileEvents[] lastMileByDevice;
    private final BitSet recovering = new BitSet();
    private final int lastRiseTick;
    private long loadKbps;
    private int stragglersAllowed;
    private int tick = -ComparisonTimeline.WARM_UP_TICKS;

    SiteRun(Population population, ComparisonTimeline timeline, int site, GroupingRule rule) {
        this.lineup = population.lineup();
        this.site = site;
        this.timeline = timeline;
        events = timeline.eventsAt(site);
        budgetKbps = timeline.budgetKbps(site);
        uplinkKbps = population.uplinkKbps(site);
        this.rule = rule;
        outcome = new RuleOutcome(lineup.deviceCount(), timeline, 1);
        lastMileByDevice = new LastMileEvents[lineup.deviceCount()];
        int rise = budgetKbps.length - 1;
        while (rise > 0 && budgetKbps[rise] <= budgetKbps[rise - 1]) {
            rise--;
        }
        lastRiseTick = rise > 0 ? rise : Integer.MAX_VALUE;
        audience = new SiteAudience(population, site, events, ComparisonTimeline.seconds(tick), this);
    }

    /** @param atSample told of each sampled moment, by its number, while the viewers stand as they are then */
    RuleOutcome play(IntConsumer atSample) {
        for (; tick < timeline.ticks(); tick++) {
            if (tick % ComparisonTimeline.TICKS_PER_S == 0) {
                startSecond();
            }
            audience.advanceTo(ComparisonTimeline.seconds(tick));
            for (ComparedViewer viewer : viewers()) {
                if (!viewer.isAdmitted() && Math.floorMod(tick + viewer.index(), RETRY_TICKS) == 0) {
                    asks(viewer);
                }
            }
            rule.cut(budgetKbps(), nowMs());
            rule.decide(viewers(), budgetKbps(), nowMs());
            if (tick >= 0) {
                look();
            }
            if (timeline.sampleAt(tick) >= 0) {
                atSample.accept(timeline.sampleAt(tick));
            }
        }
        return outcome;
    }

    List<ComparedViewer> viewers() {
        return audience.present();
    }

    long budgetKbps() {
        return tick < 0 ? uplinkKbps : budgetKbps[tick];
    }

    @Override
    public void arrives(ComparedViewer viewer) {
        viewer.setLink(second() - 1, lastMileByDevice[viewer.device()]);
        rule.measure(viewer, nowMs(), 0);
        viewer.setLink(second(), lastMileByDevice[viewer.device()]);
        asks(viewer);
    }

    @Override
    public void asks(ComparedViewer viewer) {
        rule.request(viewer, nowMs());
    }

    @Override
    public void leaves(ComparedViewer viewer) {
        recovering.clear(viewer.index());
        rule.leave(viewer);
    }

    @Override
    public void moved(ComparedViewer viewer, boolean up, Reason reason) {
        if (tick >= 0) {
            outcome.moves().count(viewer, up, reason, tick);
            boolean canWait =
                    viewer.kbps() > 0 && viewer.kbps() <= viewer.roomKbps() && (up || loadKbps <= budgetKbps());
            outcome.switchingMs += canWait ? KEY_FRAME_SWITCH_MS : FORCED_SWITCH_MS;
        }
    }

    @Override
    public void refused(ComparedViewer viewer) {
        outcome.refusals += tick >= 0 ? 1 : 0;
    }

    @Override
    public void relisted() {
        outcome.linkChanges += tick >= 0 ? 1 : 0;
    }

    @Override
    public void probed(int datagrams) {
        outcome.trainDatagrams += tick >= 0 ? datagrams : 0;
    }

    private void startSecond() {
        for (int device = 0; device < lastMileByDevice.length; device++) {
            lastMileByDevice[device] = LastMileEvents.at(events, site, lineup.deviceName(device), second());
        }
        for (ComparedViewer viewer : viewers()) {
            rule.measure(viewer, nowMs(), lastMileByDevice[viewer.device()].reportDelayMs());
            viewer.setLink(second(), lastMileByDevice[viewer.device()]);
        }
    }

    private void look() {
        int sample = timeline.sampleAt(tick);
        Load load = new Load();
        for (ComparedViewer viewer : viewers()) {
            int roomKbps = viewer.roomKbps();
            Demand demand = viewer.demand(viewer.ladder(), roomKbps);
            double score = Viewing.score(demand, viewer.tier(), roomKbps);
            load.add(viewer.ladder(), viewer.tier());
            outcome.always().look(demand, viewer.tier(), score);
            if (sample >= 0) {
                outcome.sampled().look(demand, viewer.tier(), score);
            }
            if (Viewing.isAtGoal(demand, score)) {
                recovering.clear(viewer.index());
            } else if (tick + 1 == lastRiseTick) {
                recovering.set(viewer.index());
            }
        }
        loadKbps = load.kbps();
        outcome.always().carried(tick, load.kbps());
        if (sample >= 0) {
            outcome.sampled().carried(sample, load.kbps());
        }
        outcome.overBudgetTicks += load.kbps() > budgetKbps() ? 1 : 0;
        if (tick + 1 == lastRiseTick) {
            stragglersAllowed = recovering.cardinality() / 20;
        } else if (tick >= lastRiseTick && recovering.cardinality() > stragglersAllowed) {
            outcome.recoveryS = ComparisonTimeline.seconds(tick + 1 - lastRiseTick);
        }
    }

    private int second() {
        return Math.floorDiv(tick, ComparisonTimeline.TICKS_PER_S);
    }

    private long nowMs() {
        return (tick + 2L * ComparisonTimeline.WARM_UP_TICKS) * 1000 / ComparisonTimeline.TICKS_PER_S;
    }
}
