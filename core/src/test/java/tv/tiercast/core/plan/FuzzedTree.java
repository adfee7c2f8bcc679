package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.ledger.SavedHolds;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** A small site with a random tree, under random requests, readings, links, silences, voids and takeovers. Each record is judged. */
final class FuzzedTree {
    private static final int STEPS = 60;

    final TreeSite tree;
    int lowerings;
    int refusals;

    private final long seed;
    private final Random random;
    private final Crowd crowd;
    private final TestSite site;
    private final int viewers;
    private final List<String> names = new ArrayList<>(List.of(""));
    private final Map<Long, SiteRequest> asked = new HashMap<>();
    private Ledger before;
    private long rivalRefusedMs = Long.MIN_VALUE;

    FuzzedTree(long seed, int mostViewers) {
        this.seed = seed;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        int channels = 2 + random.nextInt(5);
        Lineup lineup = random.nextBoolean() ? Crowd.oddLineup(seed, channels) : Lineup.of(BuiltIn.network(channels));
        crowd = new Crowd(lineup, seed);
        viewers = 4 + random.nextInt(mostViewers - 3);
        tree = new TreeSite(lineup, 3 * rate(), randomLinks(1 + random.nextInt(6)));
        site = tree.site;
        before = new Ledger(site.ledger);
        site.afterRecord = this::judge;
    }

    void play() {
        for (int step = 0; step < STEPS; step++) {
            step();
            site.run(random.nextInt(4) == 0 ? random.nextInt(6_000) : 0);
        }
        for (long viewer : List.copyOf(site.links.keySet())) {
            site.report(viewer, LinkState.isFresh(site.links.get(viewer)) ? site.links.get(viewer) : TestSite.FAST);
        }
        site.run(150_000);
        int records = site.records.size();
        site.run(20_000);
        assertThat(site.changesSince(records)).as("seed %d comes to rest", seed).isEmpty();
        TreeOracle oracle = tree.oracle();
        for (int slot = 0; slot < site.ledger.size(); slot++) {
            require(!oracle.isPassedOver(slot), "is passed over at rest", slot);
        }
    }

    private List<LinkConfig> randomLinks(int count) {
        names.subList(1, names.size()).clear();
        List<LinkConfig> links = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            links.add(TreeSite.link("l" + i, anyName(), 2 * rate()));
            names.add("l" + i);
        }
        return links;
    }

    private String anyName() {
        return names.get(random.nextInt(names.size()));
    }

    private long rate() {
        return (long) (300 * Math.pow(100, random.nextDouble()));
    }

    private void step() {
        long viewer = 1L + random.nextInt(viewers);
        int slot = site.ledger.slotOf(viewer);
        int kind = random.nextInt(100);
        if (kind < 55) {
            ask(viewer);
        } else if (kind < 60) {
            site.leave(viewer);
        } else if (kind < 72) {
            tree.read(anyName(), rate());
        } else if (kind < 78) {
            site.commit(Work.of(tree.reading(anyName(), rate())));
        } else if (kind < 90 && slot != Ledger.NONE) {
            site.report(viewer, kind < 82 ? LinkState.NONE : crowd.link("phone"));
            site.run(500);
        } else if (kind < 93) {
            site.takeOver(false);
        } else if (kind < 95) {
            Ledger delivered = new Ledger(site.ledger);
            tree.read(anyName(), rate());
            site.voidTo(delivered);
            before = new Ledger(site.ledger);
        } else if (kind < 97) {
            site.commit(Work.of(LinkBudgets.withLinks(site.ledger.budget(), randomLinks(1 + random.nextInt(6)))));
        } else if (slot != Ledger.NONE) {
            moveHouse(viewer, slot);
        }
    }

    private void ask(long viewer) {
        Offline.Viewer like = crowd.viewer();
        SiteRequest request = TreeSite.behind(
                anyName(),
                site.request(
                        viewer,
                        like.channel(),
                        site.lineup.deviceName(like.device()),
                        Priorities.ofRank(random.nextInt(Priorities.COUNT)),
                        LinkState.of(like.ceilingKbps(), like.lossPpm())));
        asked.put(viewer, request);
        site.submit(List.of(request));
    }

    /** A newer ticket names another port. */
    private void moveHouse(long viewer, int slot) {
        Ledger ledger = site.ledger;
        SiteRequest request = site.request(
                viewer, ledger.channel(slot), ledger.device(slot), ledger.priority(slot), site.links.get(viewer));
        site.submit(List.of(TreeSite.behind(
                anyName(),
                request.toBuilder().setRequestKey(ledger.requestKey(slot)).build())));
    }

    private void judge(SiteRecord record) {
        Ledger ledger = site.ledger;
        TreeOracle oracle = new TreeOracle(site.lineup, ledger, audience(record));
        assertThat(oracle.fits(oracle.tiers))
                .as("seed %d fits at version %d", seed, ledger.version())
                .isTrue();
        Ledger restored = Ledger.fromSnapshot(ledger.snapshot());
        for (int link = 0; link < oracle.budgetsKbps.length; link++) {
            assertThat(ledger.loadKbps(link))
                    .isEqualTo(oracle.loadKbps(oracle.tiers, link))
                    .isEqualTo(restored.loadKbps(link));
        }
        for (int slot = 0; slot < ledger.size(); slot++) {
            judgeViewer(record, oracle, slot);
        }
        record.getRefusalsList().forEach(refusal -> judgeRefusal(record, refusal));
        before = new Ledger(ledger);
    }

    private void judgeViewer(SiteRecord record, TreeOracle oracle, int slot) {
        int tier = oracle.tiers[slot];
        int was = before.slotOf(site.ledger.viewer(slot));
        boolean asks = was == Ledger.NONE || before.requestKey(was) != site.ledger.requestKey(slot);
        require(tier == Judge.PARKED || oracle.judge.isOption(slot, tier), "is above its ceiling", slot);
        require(!asks || tier != Judge.PARKED, "is admitted to the slate", slot);
        int former = asks ? Judge.PARKED : oracle.judge.ladder(slot).tierOf(before.kbps(was));
        boolean lowered = former != Judge.PARKED
                && (tier == Judge.PARKED
                        || !oracle.judge.isOption(slot, former)
                        || oracle.judge.shortfall(slot, tier) > oracle.judge.shortfall(slot, former) + 1e-4);
        lowerings += lowered ? 1 : 0;
        if (lowered || (tier == Judge.PARKED && !record.getEarly())) {
            require(!oracle.isPassedOver(slot), "is lowered or parked, and passed over", slot);
        }
        for (Change change : lowered && before.parked() == 0 ? record.getChangesList() : List.<Change>of()) {
            int asker = before.slotOf(change.getViewer());
            if (change.getReason() == Reason.REQUESTED
                    && (asker == Ledger.NONE || before.requestKey(asker) != change.getRequestKey())) {
                require(tier != Judge.PARKED, "is parked for a request", slot);
                require(
                        site.ledger.rank(slot) >= Priorities.rank(change.getPriority()),
                        "is lowered for a lower priority",
                        slot);
            }
        }
    }

    private void judgeRefusal(SiteRecord record, Refusal refusal) {
        Ledger ledger = site.ledger;
        SiteRequest request = asked.get(refusal.getViewer());
        if (refusal.getReason() == Reason.UNPLAYABLE) {
            return;
        }
        refusals++;
        List<Offline.Viewer> audience = audience(record);
        audience.add(new Offline.Viewer(
                request.getChannel(), site.lineup.device(request.getDevice()), request.getPriority(), 1, 0));
        TreeOracle oracle = new TreeOracle(
                site.lineup, ledger, audience, request.getTicket().getPort());
        if (ledger.contains(refusal.getViewer())) {
            oracle.tiers[ledger.slotOf(refusal.getViewer())] = Judge.PARKED;
        }
        int rank = Priorities.rank(request.getPriority());
        boolean higherWaits = site.nowMs <= rivalRefusedMs + SavedHolds.LIFE_MS
                || IntStream.range(0, ledger.size())
                        .anyMatch(slot -> ledger.rank(slot) < rank
                                && (!LinkState.isFresh(site.links.get(ledger.viewer(slot)))
                                        || oracle.tiers[slot] == Judge.PARKED
                                        || oracle.judge.shortfall(slot, oracle.tiers[slot]) > 0));
        assertThat(refusal.getReason() == Reason.PRIORITY ? higherWaits : !oracle.couldBeAdmitted(ledger.size()))
                .as(() -> "seed " + seed + " rightly refuses at version " + ledger.version()
                        + (Boolean.getBoolean("story") ? story() + "\n" + request + refusal : ""))
                .isTrue();
        rivalRefusedMs = request.getPriority() == Priority.BASIC ? rivalRefusedMs : site.nowMs;
    }

    /** With the ceilings that the record was planned under. */
    private List<Offline.Viewer> audience(SiteRecord record) {
        List<Offline.Viewer> audience = site.audience();
        for (int slot = 0; slot < audience.size(); slot++) {
            long viewer = site.ledger.viewer(slot);
            Offline.Viewer known = audience.get(slot);
            int was = before.slotOf(viewer);
            if (record.getEarly() || !LinkState.isFresh(site.links.get(viewer))) {
                audience.set(
                        slot,
                        new Offline.Viewer(known.channel(), known.device(), known.priority(), before.kbps(was), 0));
            }
        }
        return audience;
    }

    private void require(boolean holds, String otherwise, int slot) {
        if (!holds) {
            throw new AssertionError("seed " + seed + ": viewer " + site.ledger.viewer(slot) + " " + otherwise
                    + " at version " + site.ledger.version() + (Boolean.getBoolean("story") ? story() : ""));
        }
    }

    private String story() {
        StringBuilder story = new StringBuilder("\nmax_groups " + site.lineup.maxGroups());
        Ledger ledger = site.ledger;
        for (int link = 0; link < ledger.tree().size(); link++) {
            story.append("\nlink %d under %d: %d of %d"
                    .formatted(
                            link,
                            ledger.tree().parent(link),
                            ledger.loadKbps(link),
                            LinkBudgets.effectiveKbps(ledger.budget())[link]));
        }
        for (int slot = 0; slot < ledger.size(); slot++) {
            int was = before.slotOf(ledger.viewer(slot));
            story.append("\nviewer %d link %d rank %d channel %d: %d -> %d (%s) of %s, %s"
                    .formatted(
                            ledger.viewer(slot),
                            ledger.link(slot),
                            ledger.rank(slot),
                            ledger.channel(slot),
                            was == Ledger.NONE ? -1 : before.kbps(was),
                            ledger.kbps(slot),
                            ledger.reason(slot),
                            Arrays.toString(site.lineup
                                    .ladder(ledger.channel(slot))
                                    .playableKbps(site.lineup.device(ledger.device(slot)))),
                            LinkState.describe(site.links.get(ledger.viewer(slot)))));
        }
        return story.toString();
    }
}
