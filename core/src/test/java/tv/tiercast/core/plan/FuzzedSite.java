package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.SiteState.Watcher;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;

/** One seed of the fuzzer: a small site under random requests, budgets, links, silences, mends and takeovers. Seeds below zero add fallbacks, and cuts that end unheard. */
final class FuzzedSite {
    private static final int STEPS = 400;
    private static final long STEADY_HOLD_MS = 6_000;
    private static final long FLAPPING_HOLD_MS = 124_000;
    private static final long FORGIVEN_MS = 310_000;
    private static final String[] DEVICES = {"tv", "tv", "tablet", "phone"};

    private final FuzzMix mix;
    private final SplittableRandom random;
    private final Lineup lineup;
    private final TestSite site;
    private final PriorityOracle oracle = new PriorityOracle();
    private final StringBuilder story;
    private final List<SiteRecord> records = new ArrayList<>();
    private final SitePlanner.Shortcuts shortcuts;
    private final boolean withFallbacks;
    private final int crowd;
    private final int budgetOdds;
    private SiteState installed;
    private long nextViewer = 1;
    private long lastChangeMs;
    private boolean risen;
    private boolean flapping;

    /** {@code story} is null, or is told each step. */
    FuzzedSite(FuzzMix mix, long seed, boolean exhaustive, StringBuilder story) {
        this.mix = mix;
        this.random = new SplittableRandom(seed);
        this.shortcuts = exhaustive ? SitePlanner.Shortcuts.NONE : SitePlanner.Shortcuts.ALL;
        this.story = story;
        this.withFallbacks = seed < 0;
        this.lineup = mix.lineup(seed / 64 % 4096);
        this.crowd = mix.crowd(random);
        this.budgetOdds = random.nextBoolean() ? 12 : 150;
        this.site = new TestSite(random.nextInt(100), lineup, budgetKbps());
        site.planner = new SitePlanner(shortcuts);
        site.afterRecord = records::add;
        installed = site.state();
        watch();
    }

    /** Returns the records that it has judged. */
    List<SiteRecord> play() {
        for (int step = 0; step < STEPS; step++) {
            step();
        }
        List<SiteRecord> judged = List.copyOf(records);
        comeToRest();
        return judged;
    }

    /** Everyone reports, and nothing changes for longer than any hold or claim lasts. */
    private void comeToRest() {
        for (Watcher viewer : site.state().viewers()) {
            if (!viewer.isMeasured()) {
                site.report(viewer.id(), TestSite.FAST);
            }
        }
        site.run(FLAPPING_HOLD_MS + 11_000);
        tell("at rest, load " + site.ledger.loadKbps() + ": " + site.state().viewers());
        PriorityOracle.judgeAtRest(site.state().withStuckLinks());
    }

    private void step() {
        if (withFallbacks && site.ledger.loadKbps() > 0 && random.nextInt(15) == 0) {
            upset();
            return;
        }
        if (mix == FuzzMix.SILENCE && random.nextInt(25) == 0) {
            silenceAThird();
            takeOver();
            dipTo(site.ledger.loadKbps() * 2 / 3);
            return;
        }
        if (mix == FuzzMix.RIDES && random.nextInt(6) == 0) {
            dipTo(site.ledger.budgetKbps() * random.nextInt(20, 71) / 100);
            return;
        }
        if (mix == FuzzMix.WOBBLE && random.nextInt(4) == 0) {
            wobbleOrRenew();
            return;
        }
        if (mix == FuzzMix.VOIDS && random.nextInt(6) == 0) {
            voidTail();
            return;
        }
        if (random.nextInt(budgetOdds) == 0) {
            long kbps = budgetKbps();
            noteBudget(kbps);
            settle(new Work(random.nextInt(4) == 0 ? requests() : List.of(), Budgets.of(kbps), null));
            return;
        }
        ordinaryStep(random.nextInt(40));
    }

    private void ordinaryStep(int kind) {
        if (kind < 18 || site.ledger.size() == 0) {
            settle(Work.of(requests()));
        } else if (kind < 27) {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                int slot = random.nextInt(site.ledger.size());
                site.report(site.ledger.viewer(slot), link(site.ledger.channel(slot)));
            }
            pass(500);
        } else if (kind < 36) {
            pass(500L * (1 + random.nextInt(random.nextInt(4) == 0 ? 40 : 6)));
        } else if (kind == 36) {
            settle(new Work(random.nextInt(3) == 0 ? requests() : List.of(), null, mend()));
        } else if (kind == 37) {
            installed = site.state();
        } else if (kind == 38) {
            tell("a record is lost");
            site.plan(Work.of(Budgets.of(budgetKbps())));
            oracle.forgetLinks(); // a record is lost only with its planner
        } else {
            takeOver();
        }
    }

    /** Plans on for up to half a second, takes that back, and plans its requests again. */
    private void voidTail() {
        Ledger delivered = new Ledger(site.ledger);
        Runnable forgetTail = oracle.checkpoint();
        List<List<SiteRequest>> voided = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            voided.add(requests());
            settle(Work.of(voided.get(voided.size() - 1)));
        }
        if (random.nextBoolean()) {
            pass(500);
        }
        tell("a void");
        site.voidTo(delivered);
        forgetTail.run();
        if (delivered.loadKbps() > 0 && random.nextInt(3) == 0) {
            long kbps = random.nextLong(delivered.loadKbps());
            noteBudget(kbps);
            SiteRecord cut = site.cut(kbps);
            judgeFallback(oracle, delivered, site.ledger, cut);
            watch();
        }
        voided.forEach(requests -> settle(Work.of(requests)));
    }

    private void wobbleOrRenew() {
        if (random.nextInt(4) > 0 || site.ledger.size() == 0) {
            long kbps = site.ledger.budgetKbps() * random.nextInt(997, 1004) / 1000;
            noteBudget(kbps);
            settle(Work.of(Budgets.of(kbps)));
            return;
        }
        int slot = random.nextInt(site.ledger.size());
        long viewer = site.ledger.viewer(slot);
        Priority priority = Priority.forNumber(1 + random.nextInt(4));
        tell("viewer " + viewer + " becomes " + priority);
        SiteRequest renewal =
                site.request(viewer, site.ledger.channel(slot), site.ledger.device(slot), priority, LinkState.NONE);
        site.settle(Work.of(List.of(
                renewal.toBuilder().setRequestKey(site.ledger.requestKey(slot)).build())));
        // Claims and kept room have changed their order, so the oracle knows them no better than a new planner's.
        oracle.newPlanner();
        oracle.restartHold();
        oracle.renew(viewer, Priorities.rank(priority));
    }

    private void takeOver() {
        tell("a takeover");
        site.takeOver(random.nextBoolean());
        site.planner = new SitePlanner(shortcuts);
        oracle.newPlanner();
    }

    private void silenceAThird() {
        for (int slot = 0; slot < site.ledger.size(); slot++) {
            if (random.nextInt(3) == 0) {
                site.report(site.ledger.viewer(slot), LinkState.NONE);
            }
        }
        pass(500);
    }

    /** A cut that ends at once. */
    private void dipTo(long lowKbps) {
        for (long kbps : new long[] {lowKbps, site.ledger.budgetKbps()}) {
            noteBudget(kbps);
            settle(Work.of(Budgets.of(kbps)));
        }
    }

    /** The site's table stands still under a fallback or an unheard cut, while the controllers may go on. */
    private void upset() {
        Ledger table = new Ledger(site.ledger);
        Ledger delivered = table;
        FallbackOverlay fallback = null;
        Mend.Builder mend = Mend.newBuilder();
        long kbps = random.nextLong(table.loadKbps());
        if (random.nextInt(3) > 0) {
            Fallback.Builder message = Fallback.newBuilder().setTableVersion(table.version());
            do {
                SiteRecord record =
                        FallbackPlanner.plan(delivered, lineup, Budgets.of(random.nextLong(delivered.loadKbps())));
                fallback = new FallbackOverlay(table, message.addRecords(record).build());
                SiteRecord rows = fallback.inRows().getRecords(message.getRecordsCount() - 1);
                judgeFallback(new PriorityOracle(), delivered, fallback.delivered(), rows);
                if (!new FallbackOverlay(delivered, rows)
                        .delivered()
                        .snapshot()
                        .equals(fallback.delivered().snapshot())) {
                    throw new AssertionError("a fallback's rows differ from its rules: " + rows);
                }
                delivered = fallback.delivered();
            } while (delivered.loadKbps() > 0 && message.getRecordsCount() < 3 && random.nextInt(3) == 0);
            kbps = delivered.budgetKbps();
            mend.setFallen(true);
        } else {
            noteBudget(kbps);
            settle(Work.of(Budgets.of(kbps)));
            mend.getUnheardCutBuilder()
                    .setCutKbps(kbps)
                    .setBudgetKbps(table.budgetKbps())
                    .setLoadKbps(table.loadKbps())
                    .setHolds(table.holds().saved());
            kbps = random.nextBoolean() ? table.budgetKbps() : random.nextLong(kbps, table.budgetKbps()) + 1;
        }
        for (int steps = random.nextInt(4); steps > 0; steps--) {
            ordinaryStep(random.nextInt(36));
        }
        while (site.ledger.version() < delivered.version()) {
            site.ledger.apply(SiteRecord.newBuilder()
                    .setSite(table.site())
                    .setVersion(site.ledger.version() + 1)
                    .build());
        }
        for (int slot = 0; slot < site.ledger.size(); slot++) {
            int was = delivered.slotOf(site.ledger.viewer(slot));
            int channel = was == Ledger.NONE ? 0 : delivered.channel(was);
            int heldKbps = was == Ledger.NONE ? 0 : delivered.kbps(was);
            if (channel != site.ledger.channel(slot)
                    || heldKbps != site.ledger.kbps(slot)
                    || delivered.number(was) > table.version()) {
                mend.addViewer(site.ledger.viewer(slot)).addChannel(channel).addKbps(heldKbps);
            }
        }
        installed = SiteState.of(lineup, delivered, viewer -> LinkState.NONE);
        noteBudget(kbps);
        commit(new Work(
                List.of(), Budgets.of(kbps), mend.setId(site.ledger.version()).build()));
        if (fallback != null && !fallback.isEndedBy(site.ledger)) {
            throw new AssertionError("the answer does not end the fallback");
        }
    }

    /** A fallback knows no link and no claim. */
    private void judgeFallback(PriorityOracle judge, Ledger before, Ledger after, SiteRecord record) {
        SiteState held = SiteState.of(lineup, before, viewer -> LinkState.NONE);
        SiteState fallen = SiteState.of(lineup, after, viewer -> LinkState.NONE);
        tell("a fallback to " + after.budgetKbps() + ": " + fallen.viewers());
        judge.judge(held, held, fallen, record, List.of());
    }

    /** Records that a mend plans again count for nothing, but for lowerings that a link needed. */
    private SiteState standing(SiteState committed, SiteState held) {
        SiteState standing = committed;
        for (Watcher viewer : held.viewers()) {
            Watcher planned = committed.find(viewer.id());
            Reason reason = site.ledger.reason(site.ledger.slotOf(viewer.id()));
            boolean forLink = planned.kbps() < viewer.kbps() && (reason == Reason.OWN_LINK || reason == Reason.LOSS);
            standing = viewer.channel() == planned.channel() && !forLink ? standing.with(viewer) : standing;
        }
        return standing;
    }

    /** A cut that follows a rise may lengthen the hold, until the uplink has been steady for some minutes. */
    private void noteBudget(long kbps) {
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

    private void pass(long durationMs) {
        for (long passedMs = 0; passedMs < durationMs; passedMs += 500) {
            site.nowMs += 500;
            site.sendDigest();
            watch();
            for (int round = 0; site.planner.dueAtMs(site.ledger, lineup, site.measurements) <= site.nowMs; round++) {
                if (round == 8) {
                    throw new AssertionError("the planner does not come to rest");
                }
                commit(Work.NONE);
            }
        }
    }

    private void watch() {
        oracle.watch(site.state(), site.wallMs(), flapping ? FLAPPING_HOLD_MS : STEADY_HOLD_MS);
    }

    /** Plans until all requests are settled, as a leader does. */
    private void settle(Work work) {
        commit(work);
        for (int records = 0; !site.unsettled(work).isEmpty(); records++) {
            if (records > 8 * work.requests().size()) {
                throw new AssertionError("a request is never settled");
            }
            commit(Work.of(site.unsettled(work)));
        }
    }

    private void commit(Work work) {

        SiteState shown = site.state();
        SiteState committed = shown;
        SiteState held = work.mend() == null ? committed : mended(committed);
        if (work.mend() != null) {
            committed = standing(committed, held);
        }
        if (work.budget() != null || work.mend() != null) {
            tell("planning " + (work.mend() == null ? "a budget" : "a mend"));
        }
        SiteRecord record = site.commit(work);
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
        site.sendDigest();
        SiteState after = site.state();
        if (story != null) {
            work.requests().stream()
                    .filter(r -> r.getSeq() <= record.getThroughSeq())
                    .forEach(r -> tell("  asks " + r.getViewer() + " ch" + r.getChannel() + " " + r.getPriority() + " "
                            + r.getDevice() + " " + LinkState.describe(r.getLink())));
            record.getRefusalsList()
                    .forEach(r ->
                            tell("  refused " + r.getViewer() + " " + r.getReason() + " needs " + r.getNeededKbps()));
            tell((work.mend() == null ? "record" : "mend") + ", load " + after.loadKbps() + " of " + after.budgetKbps()
                    + ", max_groups " + lineup.maxGroups());
            for (Watcher v : after.viewers()) {
                Watcher was = held.find(v.id());
                tell("    " + v.id() + " ch" + v.channel() + " rank " + v.rank() + " device " + v.device() + ", "
                        + LinkState.describe(v.link()) + ": "
                        + (was == null || was.kbps() == v.kbps() ? "" : was.kbps() + " -> ") + v.kbps());
            }
        }
        oracle.judge(held, committed, after, record, work.requests());
        installed = work.mend() == null ? installed : after;
        watch();
    }

    private List<SiteRequest> requests() {
        List<SiteRequest> requests = new ArrayList<>();
        for (int count = random.nextInt(4) == 0 ? 1 + random.nextInt(5) : 1; count > 0; count--) {
            int channel = 1 + random.nextInt(lineup.ladders().size());
            int size = site.ledger.size();
            int slot = size == 0 || (size < crowd && random.nextBoolean()) ? -1 : random.nextInt(size);
            long viewer = slot < 0 ? nextViewer++ : site.ledger.viewer(slot);
            if (requests.stream().noneMatch(request -> request.getViewer() == viewer)) {
                String device = slot < 0 ? DEVICES[random.nextInt(DEVICES.length)] : site.ledger.device(slot);
                Priority priority = slot < 0 ? Priority.forNumber(1 + random.nextInt(4)) : site.ledger.priority(slot);
                boolean leaves = slot >= 0 && random.nextInt(3) == 0;
                requests.add(
                        leaves ? site.leaving(viewer) : site.request(viewer, channel, device, priority, link(channel)));
            }
        }
        return requests;
    }

    private int link(int channel) {
        Ladder ladder = lineup.ladder(channel);
        int kind = random.nextInt(10);
        int ceilingKbps = kind < 5 ? LinkState.NO_CEILING : ladder.kbps(random.nextInt(ladder.size()));
        return kind < 2 && mix != FuzzMix.RIDES
                ? LinkState.NONE
                : LinkState.of(ceilingKbps, random.nextInt(10) == 0 ? random.nextInt(9_000) : 0);
    }

    private long budgetKbps() {
        return mix.budgetKbps(random, crowd, lineup.ladders().size());
    }

    /** The forwarder has an older table, or none. */
    private Mend mend() {
        installed = random.nextInt(4) == 0 ? new SiteState(lineup, List.of(), 0) : installed;
        Mend.Builder mend = Mend.newBuilder().setId(site.ledger.version());
        for (Watcher viewer : site.state().viewers()) {
            Watcher held = installed.find(viewer.id());
            mend.addViewer(viewer.id())
                    .addChannel(held == null ? 0 : held.channel())
                    .addKbps(held == null ? 0 : held.kbps());
        }
        return mend.build();
    }

    private SiteState mended(SiteState committed) {
        List<Watcher> viewers = committed.viewers().stream()
                .map(now -> {
                    Watcher held = installed.find(now.id());
                    return held == null
                            ? null
                            : new Watcher(now.id(), held.channel(), now.device(), now.rank(), now.link(), held.kbps());
                })
                .filter(Objects::nonNull)
                .toList();
        return new SiteState(lineup, viewers, committed.budgetKbps());
    }

    private void tell(String line) {
        if (story != null) {
            story.append(site.wallMs()).append(' ').append(line).append('\n');
        }
    }
}
