package tv.tiercast.lab.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tv.tiercast.checker.history.Granted;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.Stored;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.core.ledger.CutRecord;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What {@link ChainWatch} has seen of one site. */
final class WatchedChain {
    private final int site;
    private final RunLog log;
    private final Consumer<String> problems;
    private final Map<Long, Long> ownerByEpoch = new HashMap<>();
    private final Map<Long, DeclaredBudget> revisions = new HashMap<>();
    private final Map<Long, ChainStep> proposed = new HashMap<>();

    /** All that owners have sent anywhere. An owner may open the site from that after the controllers have lost it. */
    private final Map<Long, ChainStep> written = new HashMap<>();

    /** The newest version of its own that each epoch's owner was told is stored. */
    private final NavigableMap<Long, Long> storedByEpoch = new TreeMap<>();

    private final Map<Long, SiteGrant> grantByOwner = new HashMap<>();
    private final Set<Long> ownersBeforeLoss = new HashSet<>();
    private long storedVersion;

    WatchedChain(int site, RunLog log, Consumer<String> problems) {
        this.site = site;
        this.log = log;
        this.problems = problems;
    }

    /** The controllers have been restored or recovered, and are no longer held to what they had said. */
    void onLoss() {
        ownersBeforeLoss.addAll(grantByOwner.keySet());
        Stream.of(ownerByEpoch, revisions, proposed, storedByEpoch, grantByOwner)
                .forEach(Map::clear);
    }

    void onDeclared(DeclaredBudget declared) {
        requireSame(revisions, declared.getRevision(), declared, "lost write: two sets of declarations bear revision ");
    }

    void onGrant(SiteGrant grant) {
        if (grant.getAsker() != grant.getOwner().getClockId() || ownersBeforeLoss.contains(grant.getAsker())) {
            return;
        }
        long epoch = grant.getOwner().getEpoch();
        requireSame(ownerByEpoch, epoch, grant.getAsker(), "lost write: two agents were granted epoch ");
        onDeclared(grant.getDeclared());
        Map.Entry<Long, Long> earlier = storedByEpoch.lowerEntry(epoch);
        if (earlier != null
                && (grant.getEndEpoch() < earlier.getKey()
                        || (grant.hasChain() && endOf(grant.getChain()) < earlier.getValue()))) {
            problems.accept("lost write: the grant of epoch " + epoch + " lacks version " + earlier.getValue());
        }
        String flaw = grant.hasChain() ? new Rebuild(grant.getChain()).flaw() : null;
        if (flaw != null) {
            problems.accept("lost write: the grant of epoch " + epoch + " cannot be rebuilt: " + flaw);
        }
        grantByOwner.put(grant.getAsker(), grant);
        // A repeat that comes after the owner has begun to write is not what it opens the site from.
        if (!proposed.containsKey(grant.getFirstVersion())) {
            writeGranted(epoch, grant.hasChain() ? decisionsOf(grant.getChain()) : List.of());
        }
    }

    private void writeGranted(long epoch, List<Decision> decisions) {
        log.write(RunEvent.newBuilder()
                .setGranted(Granted.newBuilder().setSite(site).setEpoch(epoch).addAllLog(decisions)));
    }

    void onAppend(SiteAppend append) {
        List<ChainStep> steps = Steps.parsed(append.getStepsList());
        steps.forEach(step -> written.put(Steps.versionOf(step), step));
        SiteGrant grant = grantByOwner.get(append.getClockId());
        if (grant == null) {
            return;
        }
        for (ChainStep step : steps) {
            if (step.hasOpening() && !proposed.containsKey(Steps.versionOf(step))) {
                noteSource(grant, step.getSource(), append.getDeliveredVersion());
            }
            requireSame(proposed, Steps.versionOf(step), step, "two steps bear version ");
        }
    }

    /** An owner that lives opens the site from the last step that it sent to the forwarder, and not from the log's end. */
    private void noteSource(SiteGrant grant, long source, long deliveredVersion) {
        List<ChainStep> granted = Steps.parsed(grant.getChain().getTailList());
        boolean fromGrant = grant.hasChain()
                ? source == endOf(grant.getChain())
                        || (!granted.isEmpty() && source == granted.get(0).getSource())
                : source <= deliveredVersion;
        if (fromGrant) {
            return;
        }
        ArrayDeque<ChainStep> tail = new ArrayDeque<>();
        ChainStep step = written.get(source);
        for (;
                step != null && step.hasRecord();
                step = written.get(step.getRecord().getParent())) {
            tail.addFirst(step);
        }
        if (step != null) {
            writeGranted(
                    grant.getOwner().getEpoch(),
                    decisionsOf(StoredChain.newBuilder()
                            .setSnapshot(step.getOpening().toByteString())
                            .addAllTail(Steps.encoded(List.copyOf(tail)))
                            .build()));
        }
    }

    void onReceipt(SiteReceipt receipt) {
        if (receipt.getStoredVersion() > storedVersion) {
            storedVersion = receipt.getStoredVersion();
            log.write(RunEvent.newBuilder()
                    .setStored(Stored.newBuilder().setSite(site).setVersion(storedVersion)));
        }
        SiteGrant grant = grantByOwner.get(receipt.getAsker());
        if (grant == null) {
            return;
        }
        if (receipt.hasDeclared()) {
            onDeclared(receipt.getDeclared());
        }
        switch (receipt.getBroken()) {
            case HISTORY_LOST -> {
                // After a loss this also asks a site to report. The next grant shows whether more has been lost.
                if (ownersBeforeLoss.isEmpty()) {
                    problems.accept("lost write: the controllers lack what they had acknowledged");
                }
            }
            case TOO_FAR_AHEAD, UNFIT_STEP ->
                problems.accept("its owner wrote a step that cannot be stored: " + receipt.getDetail());
            default -> {}
        }
        if (receipt.getStoredVersion() >= grant.getFirstVersion()) {
            storedByEpoch.merge(grant.getOwner().getEpoch(), receipt.getStoredVersion(), Math::max);
        }
    }

    /** The forwarder must get what the controllers got. A cut may come to it in rows, and an early one may come first. */
    void onInstall(Install install) {
        install.getRecordsList().stream()
                .filter(SiteRecord::getEarly)
                .forEach(cut -> written.putIfAbsent(cut.getVersion(), Steps.of(cut)));
        if (!ownerByEpoch.containsKey(install.getEpoch())) {
            return;
        }
        for (SiteRecord record : install.getRecordsList()) {
            ChainStep step = proposed.get(record.getVersion());
            if (record.getParent() != 0 && (step == null ? !record.getEarly() : !isSame(step.getRecord(), record))) {
                problems.accept(
                        "its forwarder and its controllers got different records of version " + record.getVersion());
            }
        }
    }

    private static boolean isSame(SiteRecord stored, SiteRecord installed) {
        return stored.equals(installed)
                || (stored.hasCohorts()
                        && stored.toBuilder()
                                .clearCohorts()
                                .build()
                                .equals(installed.toBuilder().clearChanges().build()));
    }

    private <T> void requireSame(Map<Long, T> seen, long number, T value, String otherwise) {
        T first = seen.putIfAbsent(number, value);
        if (first != null && !first.equals(value)) {
            problems.accept(otherwise + number);
        }
    }

    private static SiteSnapshot baseOf(StoredChain chain) {
        return new Rebuild(chain).delivered().snapshot();
    }

    private static long endOf(StoredChain chain) {
        return Steps.parsed(chain.getTailList()).stream()
                .mapToLong(Steps::versionOf)
                .reduce(baseOf(chain).getVersion(), Math::max);
    }

    private List<Decision> decisionsOf(StoredChain chain) {
        Ledger ledger = Ledger.fromSnapshot(baseOf(chain));
        List<Decision> decisions = new ArrayList<>();
        decisions.add(Decision.newBuilder()
                .setSnapshot(baseOf(chain))
                .setBudgetKbps(ledger.budgetKbps())
                .putAllLinkBudgetKbps(LinkBudgets.effectiveKbpsByName(ledger.budget()))
                .build());
        for (ChainStep step : Steps.parsed(chain.getTailList())) {
            Decision.Builder decision = Decision.newBuilder();
            if (step.hasOpening()) {
                ledger = Ledger.fromSnapshot(step.getOpening());
                decision.setSnapshot(step.getOpening());
            } else {
                decision.setRecord(applyInRows(ledger, step.getRecord()));
            }
            decisions.add(decision.setBudgetKbps(ledger.budgetKbps())
                    .putAllLinkBudgetKbps(LinkBudgets.effectiveKbpsByName(ledger.budget()))
                    .build());
        }
        return decisions;
    }

    private SiteRecord applyInRows(Ledger ledger, SiteRecord record) {
        while (ledger.version() + 1 < record.getVersion()) {
            ledger.apply(SiteRecord.newBuilder()
                    .setSite(site)
                    .setVersion(ledger.version() + 1)
                    .build());
        }
        SiteRecord rows = record.hasCohorts()
                ? CutRecord.applyTo(new Ledger(ledger), record).inRows(ledger)
                : record;
        ledger.apply(rows);
        return rows;
    }
}
