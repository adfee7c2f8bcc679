package tv.tiercast.core.chain;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.Tenure.Outcome;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Sends an owner's records to the forwarder once they are stored and still right, and says when the rest must be voided. */
final class TailInstaller {
    /** The rest of the promise's time is for the forwarder's write, and for drift between the clocks. */
    private static final long FRESH_FOR_MS = Measurements.MAX_AGE_MS - 50;

    /** A forwarder whose clock has stepped refuses every deadline for so long. */
    private static final long CLOCK_DOUBTED_MS = 1_500;

    private static final int VOIDS_BEFORE_DRAINING = 2;

    private static final Set<Rejected.Cause> MENDED_BY_A_VOID = Set.of(
            Rejected.Cause.EXPIRED,
            Rejected.Cause.BUSY,
            Rejected.Cause.UNSAVED,
            Rejected.Cause.SWITCH_REFUSED,
            Rejected.Cause.LINK_SHRANK);

    private final SiteParts parts;
    private final Appender appender;
    private final Chain chain;
    private final SwitchRoom room;
    private long sentVersion;
    private int underWay;
    private Outcome outcome = Outcome.GOES_ON;

    /** A record has expired, or was rejected, so nothing behind it can be installed. */
    private boolean broken;

    private boolean aged;
    private int agedVoids;
    private long takesDeadlinesAtMs = Long.MIN_VALUE;
    private int voidsInARow;
    private LinkKbps limitsAtVoid = LinkKbps.NOTHING;

    // A void is a cut if its budget is below the load that it found.
    private Chain.@Nullable Entry lastVoid;
    private LinkKbps uncut = LinkKbps.NOTHING;

    TailInstaller(SiteParts parts, Appender appender, Chain chain, SwitchRoom room) {
        this.parts = parts;
        this.appender = appender;
        this.chain = chain;
        this.room = room;
        this.sentVersion = chain.base().version();
    }

    /** The forwarder has applied nothing later. */
    long sentVersion() {
        return sentVersion;
    }

    /** Whether a void may follow {@link #sentVersion}. Behind a rejected install, the others must be answered first. */
    boolean mayVoid() {
        return (underWay == 0 || sentVersion > chain.base().version()) && chain.isInReach(sentVersion);
    }

    /** Whether the table will be above the site's limit once the installs under way are in it. */
    boolean hasSentTooMuch() {
        int count = chain.countThrough(sentVersion);
        return count > 0
                ? isOverloaded(chain.entries().get(count - 1))
                : parts.limits().isOverloaded(chain.base());
    }

    Outcome outcome() {
        return outcome;
    }

    /** How many voids in a row, counting one that is due, are for measurements that grew too old. */
    int agedVoids() {
        return agedVoids + (aged ? 1 : 0);
    }

    /** The site time from which the forwarder is expected to take a record that rests on measurements. */
    long takesDeadlinesAtMs() {
        return takesDeadlinesAtMs;
    }

    /** A cut that has become too shallow goes first, or a sinking limit would overtake every one. */
    boolean mustVoid() {
        return broken || holdsEndedCut() || (!holdsCut() && passesAboveTheLimit());
    }

    /** Whether a record that is planned now has a fair chance of being installed, and leaves the rest of the tail one. */
    boolean mayGrow() {
        return !broken && !holdsEndedCut() && !passesAboveTheLimit() && !drainsBeforeARise();
    }

    /** What is planned under a flap's higher limit would have the whole tail voided at the next dip, and so on without end. */
    private boolean drainsBeforeARise() {
        return voidsInARow >= VOIDS_BEFORE_DRAINING
                && chain.end().version() > sentVersion
                && parts.limits().maxLoads(chain.end().budget()).isAbove(limitsAtVoid);
    }

    @SuppressWarnings("ReferenceEquality") // most steps pass their parent's budget on
    private boolean passesAboveTheLimit() {
        Budget budget = chain.end().budget();
        LinkKbps limits = parts.limits().maxLoads(budget);
        boolean overloaded = chain.endFacts().loads().isAbove(limits);
        for (Chain.Entry entry : chain.entries()) {
            if (entry.budget() != budget) {
                budget = entry.budget();
                limits = parts.limits().maxLoads(budget);
            }
            overloaded |= entry.version() > sentVersion && entry.loads().isAbove(limits);
        }
        return overloaded;
    }

    /** Viewers wait for an early cut, so it goes even before the chain has taken it. */
    void sendEarly(SiteRecord cut) {
        Install.Builder install =
                Install.newBuilder().setDeadlineUs(parts.limits().leaseEndUs());
        add(install, cut);
        call(install, true);
    }

    /** The tail now ends with the record that voided the rest of it.  */
    void onVoided(LinkKbps loadsBefore) {
        if (aged) {
            parts.world().onExpired();
        }
        if (holdsEndedCut()) {
            parts.limits().onCutDropped();
        } else {
            parts.limits().onRepair();
        }
        agedVoids = agedVoids();
        aged = false;
        broken = false;
        voidsInARow++;
        limitsAtVoid = parts.limits().maxLoads(chain.end().budget());
        uncut = loadsBefore;
        lastVoid = chain.entries().get(chain.entries().size() - 1);
        if (lastVoid.step().getRecord().getEarly()) {
            parts.world().onCutSent(chain.end());
        }
    }

    /** Installs the stored records, up to the first that has ceased to be right. */
    void installStored() {
        List<Chain.Entry> tail = chain.entries();
        int first = 0;
        while (first < tail.size() && tail.get(first).version() <= sentVersion) {
            first++;
        }
        if (first == tail.size() || broken || holdsEndedCut() || !parts.limits().mayDeliver(holdsCut())) {
            return;
        }
        int end = first;
        for (; end < tail.size() && tail.get(end).version() <= appender.storedVersion(); end++) {
            aged = expiryMs(tail.get(end).step().getRecord()) <= parts.world().nowMs();
            boolean isCut = end == first && holdsCut();
            if (aged || (isOverloaded(tail.get(end)) && !isCut)) {
                break;
            }
        }
        broken = aged;
        if (end > first) {
            List<Chain.Entry> stored = tail.subList(first, end);
            if (end == tail.size()
                    || stored.stream()
                            .anyMatch(entry -> entry.step().getRecord().getThroughSeq() > 0)) {
                voidsInARow = 0;
            }
            if (room.isShort(parts.world().nowMs())) {
                stored.forEach(entry -> send(List.of(entry))); // so that a refusal names one record
            } else {
                send(stored);
            }
        }
    }

    /** Has the forwarder save the agent's note, if that has changed. */
    void installNote() {
        Install.Builder install = Install.newBuilder().setEpoch(appender.owner().getEpoch());
        if (parts.calls().addNote(install)) {
            parts.calls().install(install, ForwarderCalls.IGNORED);
        }
    }

    /** A branch's cut adds its lower tiers to the links above, and one of those may have shrunk since. It is then planned again. */
    private boolean holdsCut() {
        return lastVoid != null
                && lastVoid.version() > sentVersion
                && uncut.isAbove(LinkKbps.allowedBy(lastVoid.budget()))
                && !lastVoid.loads().hasGrownPast(parts.limits().maxLoads(lastVoid.budget()), uncut);
    }

    private boolean holdsEndedCut() {
        return lastVoid != null
                && lastVoid.version() > sentVersion
                && parts.limits().hasEnded(uncut, lastVoid.budget());
    }

    private boolean isOverloaded(Chain.Entry entry) {
        return entry.loads().isAbove(parts.limits().maxLoads(entry.budget()));
    }

    private void send(List<Chain.Entry> entries) {
        Install.Builder install = Install.newBuilder();
        boolean byRules = entries.size() == 1;
        long expiryMs = Long.MAX_VALUE;
        for (Chain.Entry entry : entries) {
            SiteRecord record = entry.step().getRecord();
            Invariants.require(record.getParent() == sentVersion, "a record is installed on its parent");
            add(install, entry.cut() == null || byRules ? record : entry.cut().inRows(chain.at(record.getParent())));
            expiryMs = Math.min(expiryMs, expiryMs(record));
        }
        if (expiryMs != Long.MAX_VALUE) {
            install.setDeadlineUs(parts.world().expiryUs(expiryMs));
        }
        call(install, false);
    }

    private void add(Install.Builder install, SiteRecord record) {
        while (++sentVersion < record.getVersion()) {
            install.addRecords(Steps.skipping(record.getSite(), sentVersion));
        }
        install.addRecords(record);
    }

    private void call(Install.Builder install, boolean early) {
        long version = install.getRecords(install.getRecordsCount() - 1).getVersion();
        underWay++;
        install.setEpoch(appender.owner().getEpoch()).setChained(true);
        Lineup catalog = parts.world().lastCatalog();
        if (catalog != null) {
            install.putAllPortKbps(catalog.config().getPolicy().getPortKbpsMap());
        }
        parts.calls().install(install, answer -> {
            if (answer.getRejected().getCause() == Rejected.Cause.SWITCH_REFUSED && catalog != null) {
                room.onRefused(
                        install.getRecordsList(),
                        chain.base(),
                        catalog,
                        parts.world().nowMs());
            }
            onAnswer(answer, version, early);
        });
    }

    private void onAnswer(ForwarderEvent answer, long version, boolean early) {
        underWay--;
        if (answer.hasInstalled()) {
            List<SiteRecord> records =
                    chain.advanceTo(version).stream().map(ChainStep::getRecord).toList();
            agedVoids = records.stream().anyMatch(SiteRecord::hasOldestMeasurementMs) ? 0 : agedVoids;
            room.onDelivered(version);
            appender.onDelivered(version);
            appender.date(records);
            if (early) {
                appender.onCutDelivered(records.get(0).getParent(), version);
            }

            parts.world().onDelivered(records);
            return;
        }
        Rejected.Cause cause = answer.getRejected().getCause();
        // The installs behind a rejected one no longer follow the table.
        boolean consequent = cause == Rejected.Cause.WRONG_VERSION
                && sentVersion == chain.base().version();
        if (!MENDED_BY_A_VOID.contains(cause) && !consequent) {
            outcome = outcome == Outcome.REPLACED ? outcome : Outcome.after(answer);
        }
        if (cause == Rejected.Cause.EXPIRED && !early) {
            onExpired(version);
        }
        broken = true;
        sentVersion = chain.base().version();
    }

    private void onExpired(long version) {
        aged = true;
        long nowMs = parts.world().nowMs();
        boolean wasInTime = chain.entries().stream()
                .filter(entry -> entry.version() <= version)
                .allMatch(entry -> expiryMs(entry.step().getRecord()) > nowMs);
        if (wasInTime && agedVoids == 0) {
            takesDeadlinesAtMs = nowMs + CLOCK_DOUBTED_MS;
        }
    }

    private static long expiryMs(SiteRecord record) {
        return record.hasOldestMeasurementMs() ? record.getOldestMeasurementMs() + FRESH_FOR_MS : Long.MAX_VALUE;
    }
}
