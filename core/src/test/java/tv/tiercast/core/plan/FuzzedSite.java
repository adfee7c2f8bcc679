package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.FavouredChannels;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.FavouredChannel;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.UnheardCut;

/** One seed of the fuzzer: a small site under random requests, budgets, links, silences, openings and takeovers. Seeds below zero add standbys' fallbacks. */
final class FuzzedSite {
    private static final int STEPS = 400;
    private static final String[] DEVICES = {"tv", "tv", "tablet", "phone"};

    private final FuzzMix mix;
    private final SplittableRandom random;
    private final Lineup lineup;
    private final TestSite site;
    private final PriorityOracle oracle = new PriorityOracle();
    private final JudgedSite judged;
    private final List<SiteRecord> records = new ArrayList<>();
    private final SitePlanner.Shortcuts shortcuts;
    private final boolean withFallbacks;
    private final int crowd;
    private final int budgetOdds;

    private long nextViewer = 1;

    /** {@code story} is null, or is told each step. */
    FuzzedSite(FuzzMix mix, long seed, boolean exhaustive, StringBuilder story) {
        this.mix = mix;
        this.random = new SplittableRandom(seed);
        this.shortcuts = exhaustive ? SitePlanner.Shortcuts.NONE : SitePlanner.Shortcuts.ALL;
        this.withFallbacks = seed < 0;
        this.lineup = mix.lineup(seed / 64 % 4096);
        this.crowd = mix.crowd(random);
        this.budgetOdds = random.nextBoolean() ? 12 : 150;
        this.site = new TestSite(random.nextInt(100), lineup, budgetKbps());
        this.judged = new JudgedSite(site, oracle, story);
        site.planner = new SitePlanner(shortcuts);
        site.afterRecord = records::add;

        judged.watch();
    }

    /** Returns the records that it has judged. */
    List<SiteRecord> play() {
        for (int step = 0; step < STEPS; step++) {
            step();
        }
        List<SiteRecord> played = List.copyOf(records);
        judged.comeToRest();
        return played;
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
        if (mix == FuzzMix.RENEWALS && random.nextInt(3) == 0) {
            judged.settle(Work.of(renewals()));
            return;
        }
        if (mix == FuzzMix.VOIDS && random.nextInt(6) == 0) {
            voidTail();
            return;
        }
        if (mix.favoursChannels() && random.nextInt(30) == 0) {
            favourSome();
            return;
        }
        if (random.nextInt(budgetOdds) == 0) {
            long kbps = budgetKbps();
            judged.noteBudget(kbps);
            judged.settle(new Work(random.nextInt(4) == 0 ? requests() : List.of(), budget(kbps)));
            return;
        }
        ordinaryStep(random.nextInt(40));
    }

    private Budget budget(long kbps) {
        return site.ledger.budget().toBuilder().setBaseKbps(kbps).build();
    }

    private void favourSome() {
        List<FavouredChannel> channels = new ArrayList<>();
        for (Ladder ladder : lineup.ladders()) {
            if (random.nextInt(3) == 0) {
                channels.add(FavouredChannel.newBuilder()
                        .setChannel(ladder.number())
                        .setPriorityValue(random.nextInt(5))
                        .setReserveKbps(random.nextInt(4) == 0 ? 0 : ladder.kbps(random.nextInt(ladder.size())))
                        .build());
            }
        }
        judged.tell("favoured: " + channels);
        judged.settle(Work.of(new FavouredChannels(channels, 0, 0).applyTo(site.ledger.budget())));
    }

    private void ordinaryStep(int kind) {
        if (kind < 18 || site.ledger.size() == 0) {
            judged.settle(Work.of(requests()));
        } else if (kind < 27) {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                int slot = random.nextInt(site.ledger.size());
                site.report(site.ledger.viewer(slot), link(site.ledger.channel(slot)));
            }
            judged.pass(500);
        } else if (kind < 36) {
            judged.pass(500L * (1 + random.nextInt(random.nextInt(4) == 0 ? 40 : 6)));
        } else if (kind < 38) {
            open(UnheardCut.getDefaultInstance());
        } else if (kind == 38) {
            judged.tell("a record is lost");
            site.plan(Work.of(budget(budgetKbps())));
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
            judged.settle(Work.of(voided.get(voided.size() - 1)));
        }
        if (random.nextBoolean()) {
            judged.pass(500);
        }
        judged.tell("a void");
        site.voidTo(delivered);
        forgetTail.run();
        if (delivered.loadKbps() > 0 && random.nextInt(3) == 0) {
            judged.cut(random.nextLong(delivered.loadKbps()));
        }
        voided.forEach(requests -> judged.settle(Work.of(requests)));
    }

    private void wobbleOrRenew() {
        if (random.nextInt(4) > 0 || site.ledger.size() == 0) {
            long kbps = site.ledger.budgetKbps() * random.nextInt(997, 1004) / 1000;
            judged.noteBudget(kbps);
            judged.settle(Work.of(budget(kbps)));
            return;
        }
        int slot = random.nextInt(site.ledger.size());
        long viewer = site.ledger.viewer(slot);
        Priority priority = Priority.forNumber(1 + random.nextInt(4));
        judged.tell("viewer " + viewer + " becomes " + priority);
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
        judged.tell("a takeover");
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
        judged.pass(500);
    }

    /** A cut that ends at once. */
    private void dipTo(long lowKbps) {
        for (long kbps : new long[] {lowKbps, site.ledger.budgetKbps()}) {
            judged.noteBudget(kbps);
            judged.settle(Work.of(budget(kbps)));
        }
    }

    /** A standby falls back up to three times, and then opens the site. */
    private void upset() {
        Ledger table = new Ledger(site.ledger);
        Ledger delivered = table;
        Fallback.Builder message = Fallback.newBuilder().setTableVersion(table.version());
        do {
            SiteRecord record = FallbackPlanner.plan(delivered, lineup, budget(random.nextLong(delivered.loadKbps())));
            FallbackOverlay fallback =
                    new FallbackOverlay(table, message.addRecords(record).build());
            SiteRecord rows = fallback.inRows().getRecords(message.getRecordsCount() - 1);
            judged.judgeFallback(new PriorityOracle(), delivered, fallback.delivered(), rows);
            if (!new FallbackOverlay(delivered, rows)
                    .delivered()
                    .snapshot()
                    .equals(fallback.delivered().snapshot())) {
                throw new AssertionError("a fallback's rows differ from its rules: " + rows);
            }
            delivered = fallback.delivered();
        } while (delivered.loadKbps() > 0 && message.getRecordsCount() < 3 && random.nextInt(3) == 0);
        judged.noteBudget(delivered.budgetKbps());
        site.voidTo(delivered);
        open(table.uplink().setCutKbps(delivered.budgetKbps()).build());
    }

    private void open(UnheardCut beneathFallback) {
        takeOver();
        judged.commit(Work.opening(site.ledger.budget(), beneathFallback));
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

    private List<SiteRequest> renewals() {
        Ledger ledger = site.ledger;
        List<SiteRequest> requests = new ArrayList<>();
        for (int slot = random.nextInt(4); slot < ledger.size(); slot += 1 + random.nextInt(6)) {
            int channel = ledger.channel(slot);
            requests.add(site
                    .request(ledger.viewer(slot), channel, ledger.device(slot), ledger.priority(slot), link(channel))
                    .toBuilder()
                    .setTicket(TicketTerm.newBuilder().setIssuedUs(ledger.version()))
                    .build());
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
}
