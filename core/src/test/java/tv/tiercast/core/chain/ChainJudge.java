package tv.tiercast.core.chain;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Holds what a {@link ModelSite}'s disks, links and viewers see against the promises. It throws at a finding. */
final class ChainJudge {
    /** What it has judged. A campaign in which one of these never came up has shown too little. */
    enum Case {
        ADMISSION,
        REFUSAL,
        RAISE,
        VOID,
        EARLY_CUT,
        STORED_CUT,
        FALLBACK,
        OPENING_FROM_TABLE,
        OPENING_AFTER_LOSS,
        REFILL,
        IN_FORCE,
        OVER_THE_DECLARED,
        EXPIRED_ON_THE_WAY
    }

    private record Place(long key, int channel, int kbps, long number) {}

    /** What a ledger promises, whatever the order of its slots. */
    private record Contents(Map<Long, Place> places, long budgetKbps, long throughSeq) {
        static Contents of(Ledger ledger) {
            Map<Long, Place> places = new TreeMap<>();
            for (int slot = 0; slot < ledger.size(); slot++) {
                places.put(
                        ledger.viewer(slot),
                        new Place(
                                ledger.requestKey(slot), ledger.channel(slot), ledger.kbps(slot), ledger.number(slot)));
            }
            return new Contents(places, ledger.budgetKbps(), ledger.throughSeq());
        }
    }

    final Map<Case, Integer> cases = new EnumMap<>(Case.class);

    private final ModelSite site;
    private final Map<Long, ChainStep> written = new HashMap<>();
    private final Map<Long, Contents> byVersion = new HashMap<>();
    /** Voided versions at which a forwarder of 0.5.0 has left its disk, each with the version before it. */
    private final Map<Long, Long> skipped = new HashMap<>();

    // For each opening, the log's end and the viewers' numbers when it was made.
    private final Map<Long, Ledger> loggedBefore = new HashMap<>();
    private final Map<Long, List<Long>> heardBefore = new HashMap<>();

    private final Set<Long> stored = new HashSet<>();
    private final Set<Long> delivered = new HashSet<>();
    private final Set<Long> durable = new HashSet<>();
    private final Set<Contents> fallbacks = new HashSet<>();
    private final IdentityHashMap<Install, Map<String, Long>> sentUnder = new IdentityHashMap<>();
    private final Set<Long> refused = new HashSet<>();
    private final Set<Long> carriedOut = new HashSet<>();
    private final Set<Long> savedRevisions = new HashSet<>();
    private long inForceRevision;
    private Map<String, Long> inForce = Map.of();

    /** The forwarder has restarted, and no owner has yet ended its doubt. */
    private boolean restarted = true;

    /** Since the last opening, it has lost something that it had delivered. */
    private boolean lost;

    ChainJudge(ModelSite site) {
        this.site = site;
    }

    void onWritten(SiteAppend append) {
        for (ChainStep step : Steps.parsed(append.getStepsList())) {
            ChainStep earlier = written.putIfAbsent(Steps.versionOf(step), step);
            require(earlier == null || earlier.equals(step), "a version was used twice", Steps.versionOf(step));
            if (earlier == null && step.hasOpening()) {
                loggedBefore.put(Steps.versionOf(step), new Ledger(site.shard.end()));
                heardBefore.put(
                        Steps.versionOf(step),
                        site.viewers.stream().map(viewer -> viewer.number).toList());
            }
        }
    }

    /** An install leaves an agent. */
    void onSent(ModelAgent agent, Install install) {
        boolean early = install.getRecordsList().stream().anyMatch(SiteRecord::getEarly);
        if (early || (install.hasFallback() && !install.getRestores())) {
            require(agent.nowMs() - agent.echoedMs < 500, "a site that is out of touch cut early", agent);
        } else if (install.getRecordsCount() > 0 || isOpening(install)) {
            require(agent.nowMs() - agent.echoedMs < 2_000, "the table of a cut-off site moved", agent);
        }
        if (isOpening(install) || (install.getRecordsCount() > 0 && !early)) {
            long version = install.hasSnapshot()
                    ? install.getSnapshot().getVersion()
                    : last(install).getVersion();
            require(stored.contains(version), "installed before it was stored", version);
        }
        Map<String, Long> readings = new HashMap<>(agent.linkReadings);
        readings.put("", agent.reading.orElse(Long.MAX_VALUE));
        sentUnder.put(install, readings);
    }

    void onAppended(SiteAppend append, SiteReceipt receipt, long beforeVersion, List<ChainStep> passed) {
        BrokenRule broken = receipt.getBroken();
        require(broken != BrokenRule.UNFIT_STEP && broken != BrokenRule.TOO_FAR_AHEAD, "an honest step broke", receipt);
        count(Case.OVER_THE_DECLARED, broken == BrokenRule.OVER_THE_DECLARED);
        ChainKeeper keeper = site.shard.keeper;
        for (ChainStep step : Steps.parsed(append.getStepsList())) {
            long version = Steps.versionOf(step);
            if (version > beforeVersion && version <= site.shard.end().version()) {
                site.time.tell("stored", version, "after", step.getRecord().getParent());
                stored.add(version);
                durable.add(version);
                count(Case.VOID, step.hasRecord() && step.getRecord().getParent() != version - 1);
            }
        }
        Chain chain = keeper.chain();
        long parent = chain.base().version();
        for (Chain.Entry entry : chain.entries()) {
            require(
                    entry.version() <= beforeVersion
                            || isWithin(entry.loads(), site.shard.declaredByLink)
                            || isCut(chain.at(parent), chain.at(entry.version()))
                            || (entry.step().hasOpening()
                                    && isCut(loggedBefore.get(entry.version()), chain.at(entry.version()))),
                    "stored above the declared figure",
                    entry.version());
            parent = entry.version();
        }
        passed.forEach(
                step -> require(delivered.contains(Steps.versionOf(step)), "the base was never delivered", step));
        note(site.shard.base().version(), site.shard.base());
        note(site.shard.end().version(), site.shard.end());
        long revision = keeper.declared().revision();
        if (keeper.isInForce(revision) && revision > inForceRevision) {
            count(Case.IN_FORCE, true);
            require(savedRevisions.contains(revision), "in force, but never saved", revision);
            inForceRevision = revision;
            inForce = Map.copyOf(site.shard.declaredByLink);
        }
    }

    void onRejected(Rejected rejected) {
        Rejected.Cause cause = rejected.getCause();
        require(cause != Rejected.Cause.MALFORMED && cause != Rejected.Cause.OVER_BUDGET, "an unfit install", rejected);
        count(Case.EXPIRED_ON_THE_WAY, cause == Rejected.Cause.EXPIRED);
    }

    void onSaved(Ledger table) {
        durable.add(versionOf(table));
        savedRevisions.add(table.budget().getRevision());
    }

    void onForwarderStart(ModelForwarder.Disk disk) {
        restarted = true;
        ModelForwarder forwarder = site.forwarder;
        int fallen = disk.fallback() == null ? 0 : disk.fallback().getRecordsCount();
        lost |= disk.table().getVersion() != forwarder.table.version()
                || disk.table().getVersion() + fallen != forwarder.delivered().version();
    }

    void onSkipped(long voided, long before) {
        skipped.put(voided, before);
    }

    void onInstalled(ModelAgent from, Install install, Ledger before, long acceptedMs) {
        Ledger table = site.forwarder.table;
        Ledger after = site.forwarder.delivered();
        site.time.tell(
                from, "installs", table.version(), after.version(), site.time.story == null ? "" : Contents.of(after));
        note(versionOf(table), table);
        count(Case.REFILL, install.getRestores());
        if (install.getRestores()
                || !(install.hasSnapshot() || install.hasFallback() || install.getRecordsCount() > 0)) {
            return;
        }
        install.getRecordsList().forEach(record -> delivered.add(record.getVersion()));
        delivered.add(isOpening(install) ? install.getSnapshot().getVersion() : table.version());
        judgeBudget(install, before, after);
        if (install.hasFallback()) {
            count(Case.FALLBACK, true);
            fallbacks.add(Contents.of(after));
        } else {
            judgeRequests(after);
        }
        if (isOpening(install)) {
            Ledger opened = Ledger.fromSnapshot(install.getSnapshot());
            judgeOpening(before, opened);
            judgeRaises(from, install, opened, acceptedMs);
        } else {
            judgeRaises(from, install, before, acceptedMs);
        }
        restarted &= site.forwarder.doubtsItsTable();
        if (after.owner().getEpoch() == site.shard.keeper.granted().getEpoch()) {
            site.viewers.forEach(viewer -> require(viewer.wouldFollow(after), "it would ignore its move", viewer));
        }
    }

    /** A standby's fallback is on the forwarder's disk, or it would have been rejected. */
    void onTold(Ledger ledger) {
        Contents told = Contents.of(ledger);
        if (ledger.size() > 0 && !fallbacks.contains(told)) {
            long version = versionOf(ledger);
            boolean wasDelivered = delivered.contains(version) && told.equals(byVersion.get(version));
            require(wasDelivered, "told before it was delivered", ledger.version());
            require(durable.contains(version), "told before it was on any disk", ledger.version());
        }
    }

    void onAnswered(Request request, boolean admitted) {
        count(admitted ? Case.ADMISSION : Case.REFUSAL, true);
        if (!admitted) {
            require(!carriedOut.contains(request.key), "a delivered request was refused", request.viewer);
            refused.add(request.key);
        }
    }

    /** For a site that has long been left alone, with room for all. */
    void judgeAtRest() {
        Ledger table = site.forwarder.delivered();
        ChainKeeper keeper = site.shard.keeper;
        require(site.agents.stream().filter(ModelAgent::owns).count() == 1, "not one owner", site.agents);
        require(site.forwarder.fallback == null, "a fallback stands", table.version());
        require(
                keeper.chain().tail().isEmpty(),
                "the log has a tail",
                site.shard.end().version());
        require(Contents.of(table).equals(Contents.of(site.shard.base())), "log and table differ", table.version());
        require(keeper.isInForce(keeper.declared().revision()), "a declaration is pending", table.budget());
        require(isEveryoneAtGoal(), "viewers are still below their goals", Contents.of(table));
        judgeRequests(table);
        for (ModelViewer viewer : site.viewers) {
            int slot = table.slotOf(viewer.id);
            require(viewer.pending == null, "a request is never settled", viewer);
            require(slot == Ledger.NONE || table.number(slot) == viewer.number, "it has another number", viewer);
            require(viewer.wouldFollow(table), "it listens to another group", viewer);
        }
    }

    boolean isEveryoneAtGoal() {
        Ledger table = site.forwarder.delivered();
        return IntStream.range(0, table.size()).allMatch(slot -> {
            Ladder ladder = site.catalog.ladder(table.channel(slot));
            int device = site.catalog.device(table.device(slot));
            int tier = ladder.tierOf(table.kbps(slot));
            double goal = ladder.goal(device, ladder.playable(device), 0, site.catalog.minScore(table.rank(slot)));
            return tier >= 0 && ladder.score(device, tier, 0) >= goal;
        });
    }

    private void judgeBudget(Install install, Ledger before, Ledger after) {
        require(
                isWithin(LinkKbps.carriedBy(after), sentUnder.get(install))
                        || (isCut(before, after) && !growsPast(sentUnder.get(install), before, after)),
                "installed above the link's reading",
                after.version());
        boolean superseded = after.budget().getRevision() > inForceRevision;
        boolean replaced = after.owner().getEpoch() < site.shard.base().owner().getEpoch();
        require(
                superseded || replaced || isWithin(LinkKbps.carriedBy(after), inForce),
                "above a budget in force",
                after.version());
        Lineup catalog = site.catalogs.get(after.configVersion()).under(after.budget());
        for (Ladder ladder : catalog.ladders()) {
            long groups = Contents.of(after).places.values().stream()
                    .filter(place -> place.channel == ladder.number() && place.kbps > 0)
                    .map(Place::kbps)
                    .distinct()
                    .count();
            require(groups <= catalog.maxGroups(), "too many groups", ladder.number());
        }
    }

    private void judgeRequests(Ledger after) {
        for (ModelViewer viewer : site.viewers) {
            int slot = after.slotOf(viewer.id);
            long key = slot == Ledger.NONE ? after.departures().keyOf(viewer.id) : after.requestKey(slot);
            require(!refused.contains(key), "a refused request took effect", viewer);
            if (slot != Ledger.NONE) {
                carriedOut.add(key);
            }
            boolean kept = viewer.admitted == null
                    || key >= viewer.admitted.key
                    || (slot == Ledger.NONE && viewer.admitted.channel == 0);
            require(kept, "an admission was lost", viewer);
        }
    }

    private void judgeOpening(Ledger before, Ledger after) {
        count(lost ? Case.OPENING_AFTER_LOSS : Case.OPENING_FROM_TABLE, true);
        Map<Long, Place> earlier = Contents.of(before).places;
        Map<Long, Place> opened = Contents.of(after).places;
        require(restarted || earlier.keySet().equals(opened.keySet()), "an opening changed the members", opened);
        opened.forEach((viewer, place) -> {
            require(place.number == after.version(), "an opening left an old number", viewer);
            Place was = earlier.get(viewer);
            boolean sameCatalog = before.configVersion() == after.configVersion();
            if (!lost && sameCatalog && was != null && was.channel == place.channel && was.kbps > 0) {
                require(place.kbps <= mostKbps(viewer, was, before), "an opening raised a viewer unmeasured", viewer);
            }
        });
        site.viewers.forEach(viewer -> judgeHeardPlace(viewer, after));
        lost = false;
    }

    /** After a forwarder's restart, an opening may deliver a tier that was stored for the viewer since, but not over a fallback. */
    private int mostKbps(long viewer, Place was, Ledger before) {
        if (!restarted || fallbacks.contains(Contents.of(before))) {
            return was.kbps;
        }
        return stored.stream()
                .filter(version -> version > before.version())
                .flatMap(version -> written.get(version).getRecord().getChangesList().stream())
                .filter(change -> change.getViewer() == viewer && change.getChannel() == was.channel)
                .mapToInt(Change::getKbps)
                .reduce(was.kbps, Math::max);
    }

    /** With room for all, an opening takes back nothing that a viewer had heard when it was made. */
    private void judgeHeardPlace(ModelViewer viewer, Ledger opened) {
        int slot = opened.slotOf(viewer.id);
        Ledger logged = loggedBefore.get(opened.version());
        int was = logged == null ? Ledger.NONE : logged.slotOf(viewer.id);
        if (slot != Ledger.NONE
                && was != Ledger.NONE
                && logged.number(was) == viewer.number
                && heardBefore.get(opened.version()).contains(viewer.number)
                && logged.configVersion() == opened.configVersion()
                && opened.budgetKbps() >= ModelShard.UPLINK_KBPS
                && opened.reason(slot) != Reason.BUDGET
                && opened.reason(slot) != Reason.CONSOLIDATION) {
            // A fallback may bear the number of a stored change of channel that was never delivered, and still is due.
            boolean changes = logged.channel(was) != viewer.channel && hasHeardAFallback(viewer);
            require(
                    changes
                            ? opened.channel(slot) == logged.channel(was)
                            : opened.channel(slot) == viewer.channel && opened.kbps(slot) >= viewer.kbps,
                    "an opening took back what was heard",
                    viewer);
        }
    }

    private boolean hasHeardAFallback(ModelViewer viewer) {
        return fallbacks.stream()
                .map(fallback -> fallback.places.get(viewer.id))
                .anyMatch(place -> place != null && place.number == viewer.number && place.channel == viewer.channel);
    }

    private void judgeRaises(ModelAgent from, Install install, Ledger before, long acceptedMs) {
        Ledger ledger = new Ledger(before);
        for (SiteRecord record : install.getRecordsList()) {
            Map<Long, Place> earlier = Contents.of(ledger).places;
            boolean cuts =
                    record.hasBudget() && LinkKbps.carriedBy(ledger).isAbove(LinkKbps.allowedBy(record.getBudget()));
            count(record.getEarly() ? Case.EARLY_CUT : Case.STORED_CUT, cuts);
            ledger.applyInstalled(List.of(record));
            boolean fresh = record.hasOldestMeasurementMs()
                    && from.siteMs(acceptedMs) - record.getOldestMeasurementMs() <= 5_000;
            require(fresh || !record.hasOldestMeasurementMs(), "a measurement was too old", record.getVersion());
            Contents.of(ledger).places.forEach((viewer, place) -> {
                Place was = earlier.get(viewer);
                if (was != null && was.key == place.key && was.kbps > 0 && place.kbps > was.kbps) {
                    count(Case.RAISE, true);
                    require(fresh || record.getConfigVersion() != 0, "raised unmeasured", viewer);
                }
            });
        }
    }

    /** Of the last step that a table has taken. */
    private long versionOf(Ledger table) {
        return skipped.getOrDefault(table.version(), table.version());
    }

    /** The owner, the log and the forwarder must mean one thing by a version. */
    private void note(long version, Ledger ledger) {
        Contents contents = Contents.of(ledger);
        Contents earlier = byVersion.putIfAbsent(version, contents);
        require(earlier == null || earlier.equals(contents), "two ledgers under one version", ledger.version());
    }

    private void count(Case kind, boolean cameUp) {
        if (cameUp) {
            cases.merge(kind, 1, Integer::sum);
        }
    }

    private static boolean isWithin(LinkKbps loads, Map<String, Long> limitsKbps) {
        return limitsKbps.entrySet().stream().allMatch(limit -> loads.kbps(limit.getKey()) <= limit.getValue());
    }

    /** A branch's cut adds its lower tiers to the links above. */
    private static boolean growsPast(Map<String, Long> limitsKbps, Ledger before, Ledger after) {
        LinkKbps was = LinkKbps.carriedBy(before);
        LinkKbps now = LinkKbps.carriedBy(after);
        return limitsKbps.entrySet().stream()
                .anyMatch(limit -> now.kbps(limit.getKey()) > Math.max(limit.getValue(), was.kbps(limit.getKey())));
    }

    /** Whether a link's load has fallen, with nobody new, nobody on another channel and nobody higher. */
    private static boolean isCut(Ledger before, Ledger after) {
        Map<Long, Place> earlier = Contents.of(before).places;
        return LinkKbps.carriedBy(before).isAbove(LinkKbps.carriedBy(after))
                && Contents.of(after).places.entrySet().stream().allMatch(now -> {
                    Place was = earlier.get(now.getKey());
                    return was != null && was.channel == now.getValue().channel && was.kbps >= now.getValue().kbps;
                });
    }

    private static boolean isOpening(Install install) {
        return install.hasSnapshot() && !install.getRestores();
    }

    private static SiteRecord last(Install install) {
        return install.getRecords(install.getRecordsCount() - 1);
    }

    private static void require(boolean holds, String finding, Object about) {
        if (!holds) {
            throw new AssertionError(finding + ": " + about);
        }
    }
}
