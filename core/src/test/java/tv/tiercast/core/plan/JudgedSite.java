package tv.tiercast.core.plan;

import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.SiteState.Watcher;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Drives a site for a fuzzer, and shows each of its records and moments to a {@link PriorityOracle}. */
final class JudgedSite {
    private static final long STEADY_HOLD_MS = 6_000;
    private static final long FLAPPING_HOLD_MS = 124_000;
    private static final long FORGIVEN_MS = 310_000;

    private final TestSite site;
    private final Lineup lineup;
    private final PriorityOracle oracle;
    private final StringBuilder story;
    private long lastChangeMs;
    private boolean risen;
    private boolean flapping;

    /** {@code story} is null, or is told each step. */
    JudgedSite(TestSite site, PriorityOracle oracle, StringBuilder story) {
        this.site = site;
        this.lineup = site.lineup;
        this.oracle = oracle;
        this.story = story;
    }

    /** An owner's cut, by rules for cohorts. */
    void cut(long kbps) {
        Ledger before = new Ledger(site.ledger);
        noteBudget(kbps);
        SiteRecord cut = site.cut(kbps);
        judgeFallback(oracle, before, site.ledger, cut);
        watch();
    }

    /** A cut that follows a rise may lengthen the hold, until the uplink has been steady for some minutes. */
    void noteBudget(long kbps) {
        if (site.wallMs() - lastChangeMs > FORGIVEN_MS) {
            flapping = false;
            risen = false;
        }
        flapping |= risen && kbps < site.ledger.budgetKbps();
        risen |= kbps > site.ledger.budgetKbps();
        lastChangeMs = site.wallMs();
        if (flapping && (kbps < site.ledger.loadKbps() || kbps < site.ledger.budgetKbps() * 0.91)) {
            oracle.restartHold();
        }
    }

    void pass(long durationMs) {
        for (long passedMs = 0; passedMs < durationMs; passedMs += 500) {
            site.nowMs += 500;
            site.takeSurvey();
            watch();
            for (int round = 0; site.planner.dueAtMs(site.ledger, lineup, site.measurements) <= site.nowMs; round++) {
                if (round == 8) {
                    throw new AssertionError("the planner does not come to rest");
                }
                commit(Work.NONE);
            }
        }
    }

    void watch() {
        oracle.watch(site.state(), site.wallMs(), flapping ? FLAPPING_HOLD_MS : STEADY_HOLD_MS);
    }

    /** Plans until all requests are settled, as an owner does. */
    void settle(Work work) {
        commit(work);
        for (int records = 0; !site.unsettled(work).isEmpty(); records++) {
            if (records > 8 * work.requests().size()) {
                throw new AssertionError("a request is never settled");
            }
            commit(Work.of(site.unsettled(work)));
        }
    }

    void commit(Work work) {

        SiteState shown = site.state();
        if (work.budget() != null) {
            tell("planning a budget");
        }
        Ledger before =
                work.budget() != null || site.ledger.budget().hasTiers() ? new Ledger(site.ledger) : site.ledger;
        SiteRecord record = site.commit(work);
        if (!before.budget().getTiers().equals(site.ledger.budget().getTiers())) {
            tell("reserved: " + site.ledger.budget().getTiers().getReservedList());
            shown = SiteState.of(lineup.under(site.ledger.budget()), before, site.measurements::link);
            oracle.newLineup();
        }
        oracle.shown(shown);
        if (record == null) {
            return;
        }
        if (!work.requests().isEmpty() && record.getThroughSeq() == 0) {
            tell("  its requests wait");
        }
        for (SiteRequest request : work.requests()) {
            int slot = site.ledger.slotOf(request.getViewer());
            if (slot != Ledger.NONE && site.ledger.requestKey(slot) == request.getRequestKey()) {
                site.report(request.getViewer(), request.getLink());
            }
        }
        site.takeSurvey();
        SiteState after = site.state();
        if (story != null) {
            work.requests().stream()
                    .filter(r -> r.getSeq() <= record.getThroughSeq())
                    .forEach(r -> tell("  asks " + r.getViewer() + " ch" + r.getChannel() + " " + r.getPriority() + " "
                            + r.getDevice() + " " + LinkState.describe(r.getLink())));
            record.getRefusalsList()
                    .forEach(r ->
                            tell("  refused " + r.getViewer() + " " + r.getReason() + " needs " + r.getNeededKbps()));
            tell("record, load " + after.loadKbps() + " of " + after.budgetKbps() + ", max_groups "
                    + lineup.maxGroups());
            for (Watcher v : after.viewers()) {
                Watcher was = shown.find(v.id());
                tell("    " + v.id() + " ch" + v.channel() + " rank " + v.rank() + " device " + v.device() + ", "
                        + LinkState.describe(v.link()) + ": "
                        + (was == null || was.kbps() == v.kbps() ? "" : was.kbps() + " -> ") + v.kbps());
            }
        }
        oracle.judge(shown, after, record, work.requests());

        watch();
    }

    /** A fallback knows no link and no claim. */
    void judgeFallback(PriorityOracle judge, Ledger before, Ledger after, SiteRecord record) {
        SiteState held = SiteState.of(lineup.under(after.budget()), before, viewer -> LinkState.NONE);
        SiteState fallen = SiteState.of(lineup.under(after.budget()), after, viewer -> LinkState.NONE);
        tell("a fallback to " + after.budgetKbps() + ": " + fallen.viewers());
        judge.judge(held, fallen, record, List.of());
    }

    /** Everyone reports, and nothing changes for longer than any hold or claim lasts. */
    void comeToRest() {
        for (Watcher viewer : site.state().viewers()) {
            if (!viewer.isMeasured()) {
                site.report(viewer.id(), TestSite.FAST);
            }
        }
        site.run(FLAPPING_HOLD_MS + 11_000);
        tell("at rest, load " + site.ledger.loadKbps() + ": " + site.state().viewers());
        PriorityOracle.judgeAtRest(site.state().withStuckLinks());
    }

    void tell(String line) {
        if (story != null) {
            story.append(site.wallMs()).append(' ').append(line).append('\n');
        }
    }
}
