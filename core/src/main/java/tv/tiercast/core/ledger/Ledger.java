package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.ForcedRaise;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.site.UnheardCut;

/**
 * A site's state: who is in which group, under which budget. It changes only by applying records in
 * order, and its load never exceeds its budget. One thread owns it.
 *
 * <p>Viewers sit in slots 0 to {@code size() - 1}. Slots and group ids are good until the next record.
 */
public final class Ledger {
    /** No such slot or group. */
    public static final int NONE = -1;

    public static final int MAX_CHANNEL = 65_535;

    /** The planner refuses joins past this many viewers. */
    public static final int MAX_VIEWERS = 100_000;

    private final int site;
    private final Groups groups;
    private final Members members;
    private final List<String> deviceNames = new ArrayList<>();
    private long version;
    private long planVersion;
    private long stamp;
    private Budget budget = Budget.getDefaultInstance();
    private long budgetKbps;
    private Owner owner = Owner.getDefaultInstance();
    private long throughSeq;
    private long configVersion;
    private SavedHolds holds = new SavedHolds();
    private Departures departures = new Departures(List.of());
    private RecentRefusals refusals = new RecentRefusals(List.of());
    private ForcedRaises forcedRaises = new ForcedRaises();
    private int unusedSum;

    /** Null at a site without a tree of links. */
    private @Nullable LinkLoads linkLoads;

    /** By slot, at a site with one. */
    private int[] lastLinks = IntArrays.EMPTY_ARRAY;

    /** An empty ledger at version 0, with a budget of nothing. */
    public Ledger(int site) {
        this(site, 0);
    }

    private Ledger(int site, int expectedViewers) {
        this.site = site;
        groups = new Groups();
        members = new Members(groups, expectedViewers);
    }

    /** An independent copy with the same slots and group ids, made with a few array copies. */
    public Ledger(Ledger original) {
        site = original.site;
        groups = new Groups(original.groups);
        members = new Members(original.members, groups);
        deviceNames.addAll(original.deviceNames);
        version = original.version;
        planVersion = original.planVersion;
        stamp = original.stamp;
        budget = original.budget;
        budgetKbps = original.budgetKbps;
        linkLoads = original.linkLoads == null ? null : original.linkLoads.copy();
        lastLinks = linkLoads == null ? lastLinks : original.lastLinks.clone();
        owner = original.owner;
        throughSeq = original.throughSeq;
        configVersion = original.configVersion;
        holds = new SavedHolds(original.holds.toMessage());
        departures = new Departures(original.departures);
        refusals = new RecentRefusals(original.refusals);
        forcedRaises = new ForcedRaises(original.forcedRaises);
    }

    /** Throws {@link RejectedRecordException} if the snapshot is malformed or over its own budget. */
    public static Ledger fromSnapshot(SiteSnapshot snapshot) {
        RecordCheck.checkColumns(snapshot);
        Ledger ledger = new Ledger(snapshot.getSite(), snapshot.getViewerCount());
        ledger.version = snapshot.getVersion();
        ledger.planVersion = snapshot.getVersion();
        ledger.stamp = snapshot.getStamp();
        ledger.setBudget(snapshot.getBudget());
        ledger.owner = snapshot.getOwner();
        ledger.throughSeq = snapshot.getThroughSeq();
        ledger.configVersion = snapshot.getConfigVersion();
        snapshot.getDeviceNamesList().forEach(name -> ledger.deviceNames.add(name.intern()));
        ledger.holds = new SavedHolds(snapshot.getHolds());
        ledger.departures = new Departures(snapshot.getDeparturesList());
        ledger.refusals = new RecentRefusals(snapshot.getRefusalsList());
        IntSet rationed = new IntOpenHashSet(snapshot.getRationedList());
        for (int i = 0; i < snapshot.getViewerCount(); i++) {
            if (ledger.contains(snapshot.getViewer(i))) {
                throw RecordCheck.malformed(ledger.site, "viewer " + snapshot.getViewer(i) + " appears twice");
            }
            ledger.members.place(
                    ledger.members.add(snapshot.getViewer(i)),
                    snapshot.getChannel(i),
                    snapshot.getKbps(i),
                    snapshot.getAddress(i),
                    snapshot.getSourceCount() == 0 ? 0 : snapshot.getSource(i),
                    Members.traits(
                            snapshot.getPriority(i) - 1,
                            snapshot.getReason(i),
                            rationed.contains(i)
                                    || (!snapshot.getHolds().hasUplink() && Members.isForBudget(snapshot.getReason(i))),
                            snapshot.getDevice(i)),
                    snapshot.getNumber(i),
                    snapshot.getRequestKey(i));
            ledger.members.tickets.read(snapshot, i);
            ledger.enterLinks(i);
        }
        for (ForcedRaise raise : snapshot.getForcedRaisesList()) {
            if (ledger.contains(raise.getViewer())) {
                ledger.forcedRaises.set(raise.getViewer(), raise.getReturnsToKbps());
            }
        }
        RecordCheck.checkLoad(ledger.site, ledger.version, ledger.loadKbps(), ledger.budgetKbps);
        LinkCheck.checkLoads(ledger);
        return ledger;
    }

    /** Applies the record whole, or throws {@link RejectedRecordException} and changes nothing. */
    public void apply(SiteRecord record) {
        RecordCheck.check(this, record);
        applyChecked(record);
    }

    /** Applies all the records, or throws {@link RejectedRecordException} and changes nothing. */
    public void applyAll(List<SiteRecord> records) {
        check(records);
        records.forEach(this::applyChecked);
    }

    /** Applies the records of an install that a forwarder has accepted. */
    public void applyInstalled(List<SiteRecord> records) {
        if (CutRecord.endWithRules(records)) {
            CutRecord.applyTo(this, records);
        } else {
            applyAll(records);
        }
    }

    /** A copy to plan from, with these changes made under the same version. It alone may be over its budget. */
    public Ledger amendedBy(List<Change> changes) {
        Ledger copy = new Ledger(this);
        changes.forEach(change -> copy.applyChange(change, 0));
        return copy;
    }

    /** Throws what {@link #applyAll} would, and changes nothing. */
    public void check(List<SiteRecord> records) {
        if (records.size() == 1) {
            RecordCheck.check(this, records.get(0));
        } else {
            RecordCheck.check(this, records);
        }
    }

    /** The load after these records, which are neither checked nor applied. None may name a viewer twice. */
    public long loadAfter(Iterable<SiteRecord> records) {
        Preview preview = new Preview(this, 4);
        for (SiteRecord record : records) {
            preview.add(record, slotsOf(record));
        }
        return preview.loadKbps();
    }

    public SiteSnapshot snapshot() {
        return capture().toSnapshot();
    }

    /** A cheap copy that another thread can turn into a snapshot. */
    public LedgerImage capture() {
        SiteSnapshot.Builder header = SiteSnapshot.newBuilder()
                .setSite(site)
                .setVersion(version)
                .setStamp(stamp)
                .setBudget(budget)
                .setOwner(owner)
                .setThroughSeq(throughSeq)
                .setConfigVersion(configVersion)
                .addAllDeviceNames(deviceNames)
                .addAllDepartures(departures.all())
                .addAllForcedRaises(forcedRaises.all())
                .addAllRefusals(refusals.all());
        if (holds.saved().hasUplink()) {
            header.setHolds(holds.toMessage());
        }
        return new LedgerImage(header.build(), members, groups);
    }

    /** Whether {@link #prefetch} costs less than the cache misses of work on so many viewers. */
    public boolean isWorthPrefetching(int viewers) {
        return viewers > size() / 24;
    }

    /** Brings the ledger into the processor's cache, for work on many of its viewers. */
    public void prefetch() {
        unusedSum += members.prefetch() + groups.prefetch();
    }

    public int site() {
        return site;
    }

    public long version() {
        return version;
    }

    /**
     * The version of the last record that changed anything that a plan rests on, or else of the snapshot. Later ones have
     * only used up a version, or settled requests without effect.
     */
    public long planVersion() {
        return planVersion;
    }

    /** The {@link #planVersion} after this record. */
    public long planVersionAfter(SiteRecordOrBuilder record) {
        boolean placesAnyone = record.getChangesCount() > 0 || record.hasCohorts();
        boolean keepsRoom = record.hasHolds() || record.getNewClaimsCount() > 0 || record.getLapsedClaimsCount() > 0;
        boolean setsTerms = record.hasBudget() || record.hasOwner() || record.getConfigVersion() != 0;
        return placesAnyone || keepsRoom || setsTerms ? record.getVersion() : planVersion;
    }

    public Budget budget() {
        return budget;
    }

    public long budgetKbps() {
        return budgetKbps;
    }

    /** What the groups cost; see {@link Charges}. */
    public long loadKbps() {
        return groups.loadKbps();
    }

    public LinkTree tree() {
        return linkLoads == null ? LinkTree.NONE : linkLoads.tree();
    }

    /** What a link of the {@link #tree} carries. */
    public long loadKbps(int link) {
        return (linkLoads == null || link == LinkTree.UPLINK) ? loadKbps() : linkLoads.loadKbps(link);
    }

    /** What it may carry. */
    public long budgetKbps(int link) {
        return link == LinkTree.UPLINK ? budgetKbps : Budgets.effectiveKbps(LinkBudgets.of(budget, link));
    }

    /** Whether a link carries a tier of a viewer's channel, in the copy that the viewer would get. */
    public boolean carriesFor(int slot, int link, int kbps) {
        return (linkLoads == null || link == LinkTree.UPLINK)
                ? groups.find(channel(slot), kbps) != NONE
                : linkLoads.carries(link, copy(slot), channel(slot), kbps);
    }

    /** Which of the {@link Copies} of its group a viewer gets. */
    public long copy(int slot) {
        return members.tickets.copyAt(slot, viewer(slot));
    }

    /** Whether no link carries more than a budget with the same tree allows. */
    public boolean fits(Budget other) {
        return loadKbps() <= Budgets.effectiveKbps(other) && (linkLoads == null || linkLoads.firstOver(other) == NONE);
    }

    /** The last link on the way to a viewer, by its {@link #port}. */
    public int link(int slot) {
        return linkLoads == null ? LinkTree.UPLINK : lastLinks[slot];
    }

    /** Loads to which more can be added, until the ledger next changes. Null at a site without a tree. */
    public @Nullable LinkLoads previewLinks() {
        return linkLoads == null ? null : linkLoads.preview(0);
    }

    @Nullable
    LinkLoads linkLoads() {
        return linkLoads;
    }

    /** Epoch 0 until an agent has claimed the site. */
    public Owner owner() {
        return owner;
    }

    public long throughSeq() {
        return throughSeq;
    }

    public long configVersion() {
        return configVersion;
    }

    public Groups groups() {
        return groups;
    }

    public int size() {
        return members.size();
    }

    /** Viewers on the slate. */
    public int parked() {
        return members.parked();
    }

    /** Viewers that have a picture, and are {@link #isRationed rationed}. */
    public int rationed() {
        return members.rationed();
    }

    /** Whether the viewer was below its goal, at a site short of uplink, when it was last placed or measured. */
    public boolean isRationed(int slot) {
        return Members.isRationed(members.intAt(slot, Members.TRAITS));
    }

    /** The rate that a viewer goes back to if it has its tier only because the lower ones are unavailable; otherwise 0. */
    public int returnsToKbps(int slot) {
        return forcedRaises.returnsToKbps(viewer(slot));
    }

    public SavedHolds holds() {
        return holds;
    }

    /** What an opening needs to take the uplink's hold back to this version. */
    public UnheardCut.Builder uplink() {
        return UnheardCut.newBuilder()
                .setBudgetKbps(budgetKbps)
                .setLoadKbps(loadKbps())
                .setHolds(holds.saved());
    }

    public Departures departures() {
        return departures;
    }

    public RecentRefusals refusals() {
        return refusals;
    }

    /** Whether the record puts a viewer on a higher tier of the channel that it has here. */
    public boolean isRaisedBy(SiteRecord record) {
        for (Change change : record.getChangesList()) {
            int slot = slotOf(change.getViewer());
            if (slot != NONE && channel(slot) == change.getChannel() && kbps(slot) < change.getKbps()) {
                return true;
            }
        }
        return false;
    }

    public boolean contains(long viewer) {
        return slotOf(viewer) != NONE;
    }

    /** The viewer's slot, or {@link #NONE}. */
    public int slotOf(long viewer) {
        return members.slotOf(viewer);
    }

    /** The slot here of the viewer in another ledger's slot, or {@link #NONE}. In a near copy it is mostly the same. */
    public int slotOf(Ledger other, int otherSlot) {
        long viewer = other.viewer(otherSlot);
        return otherSlot < size() && viewer(otherSlot) == viewer ? otherSlot : slotOf(viewer);
    }

    public long viewer(int slot) {
        return members.longAt(slot, Members.VIEWER);
    }

    public int group(int slot) {
        return members.intAt(slot, Members.GROUP);
    }

    /** The next slot of the same group, or {@link #NONE}. */
    public int nextMember(int slot) {
        return members.intAt(slot, Members.NEXT);
    }

    public int channel(int slot) {
        return groups.channel(group(slot));
    }

    /** 0 for a parked viewer. */
    public int kbps(int slot) {
        return groups.kbps(group(slot));
    }

    public long address(int slot) {
        return groups.address(group(slot));
    }

    public int source(int slot) {
        return groups.source(group(slot));
    }

    /** The assignment number: the version of the record that last placed the viewer. */
    public long number(int slot) {
        return members.longAt(slot, Members.NUMBER);
    }

    /** The key of the viewer's last admitted request. */
    public long requestKey(int slot) {
        return members.longAt(slot, Members.REQUEST_KEY);
    }

    /** The term of the newest ticket that the viewer is known to have shown; only its port if that has no issue time. */
    public TicketTerm ticket(int slot) {
        return members.tickets.get(slot);
    }

    /** That of its {@link #ticket}; empty if it names none. */
    public String port(int slot) {
        return members.tickets.portAt(slot);
    }

    public Priority priority(int slot) {
        return Priorities.ofRank(rank(slot));
    }

    /** See {@link Priorities}. */
    public int rank(int slot) {
        return Members.rankOf(members.intAt(slot, Members.TRAITS));
    }

    /** The same, or its channel's if that is higher. */
    public int plannedRank(int slot) {
        return Math.min(rank(slot), Priorities.leastRankOn(channel(slot), budget.getTiers()));
    }

    /** The highest {@link #plannedRank} in a group, which is its drop precedence. */
    public int topRank(int group) {
        return Math.min(groups.topRank(group), Priorities.leastRankOn(groups.channel(group), budget.getTiers()));
    }

    public Reason reason(int slot) {
        Reason reason = Reason.forNumber(Members.reasonOf(members.intAt(slot, Members.TRAITS)));
        return reason == null ? Reason.REASON_UNSPECIFIED : reason;
    }

    public String device(int slot) {
        return deviceName(deviceIndex(slot));
    }

    /** A number for the viewer's device, below {@link #deviceCount}, that means something to this ledger only. */
    public int deviceIndex(int slot) {
        return Members.deviceOf(members.intAt(slot, Members.TRAITS));
    }

    public int deviceCount() {
        return deviceNames.size();
    }

    public String deviceName(int deviceIndex) {
        return deviceNames.get(deviceIndex);
    }

    /** {@link #NONE} for a device that no viewer here has had. */
    int deviceIndexOf(String device) {
        return deviceNames.indexOf(device);
    }

    /** Applies a record whose moves will follow, so the load may be over the budget until they have. */
    void applyWithoutFitting(SiteRecord record) {
        RecordCheck.checkForm(this, version, record, slotsOf(record), null);
        applyChecked(record);
    }

    /** Puts a viewer in another group of its channel, under the present version. */
    void move(int slot, int kbps, long address, int source, Reason reason, boolean rationed) {
        int traits = Members.traits(
                rank(slot), reason.getNumber(), rationed || Members.isForBudget(reason.getNumber()), deviceIndex(slot));
        countOnLinks(slot, -1);
        members.place(slot, channel(slot), kbps, address, source, traits, version, requestKey(slot));
        countOnLinks(slot, 1);
        forcedRaises.set(viewer(slot), 0);
    }

    /** The slot of each change's viewer. In one tight loop the cache misses overlap. */
    int[] slotsOf(SiteRecord record) {
        int[] slots = new int[record.getChangesCount()];
        if (isWorthPrefetching(slots.length)) {
            prefetch();
        }
        for (int i = 0; i < slots.length; i++) {
            slots[i] = slotOf(record.getChanges(i).getViewer());
        }
        return slots;
    }

    /** For a record that an equal ledger has taken, or that is otherwise known to fit. */
    public void applyChecked(SiteRecord record) {
        version = record.getVersion();
        planVersion = planVersionAfter(record);
        stamp = record.getStamp();
        holds.apply(record, this);
        departures.apply(record);
        refusals.apply(record);
        if (record.hasBudget()) {
            forcedRaises.onTiers(record.getBudget().getTiers(), this);
            setBudget(record.getBudget());
        }
        if (record.hasOwner()) {
            owner = record.getOwner();
            throughSeq = 0;
        }
        if (record.getThroughSeq() != 0) {
            throughSeq = record.getThroughSeq();
        }
        if (record.getConfigVersion() != 0) {
            configVersion = record.getConfigVersion();
        }
        for (int i = 0; i < record.getChangesCount(); i++) {
            applyChange(record.getChanges(i), record.getWallMs());
        }
        for (int i = 0; i < record.getLapsedClaimsCount(); i++) {
            members.setRationed(record.getLapsedClaims(i), false);
        }
        for (int i = 0; i < record.getNewClaimsCount(); i++) {
            members.setRationed(record.getNewClaims(i), true);
        }
        for (int i = 0; i < record.getRenewalsCount(); i++) {
            setTicket(record.getRenewals(i).getViewer(), record.getRenewals(i).getTicket());
        }
    }

    private void setTicket(long viewer, TicketTerm term) {
        int slot = slotOf(viewer);
        if (slot != NONE) {
            countOnLinks(slot, -1);
            members.tickets.set(slot, term);
            enterLinks(slot);
        }
    }

    private void applyChange(Change change, long wallMs) {
        int slot = slotOf(change.getViewer());
        forcedRaises.set(change.getViewer(), change.getGone() ? 0 : change.getReturnsToKbps());
        if (slot != NONE) {
            countOnLinks(slot, -1);
        }
        if (change.getGone()) {
            departures.onGone(change, wallMs);
            if (slot != NONE) {
                members.remove(slot);
                if (linkLoads != null) {
                    lastLinks[slot] = lastLinks[size()];
                }
            }
            return;
        }
        boolean requested = Priorities.isValid(change.getPriority());
        int rank = requested ? Priorities.rank(change.getPriority()) : rank(slot);
        int device = requested ? intern(change.getDevice()) : deviceIndex(slot);
        long requestKey = requested ? change.getRequestKey() : requestKey(slot);
        slot = slot == NONE ? members.add(change.getViewer()) : slot;
        members.place(
                slot,
                change.getChannel(),
                change.getKbps(),
                change.getAddress(),
                change.getSource(),
                Members.traits(
                        rank,
                        change.getReasonValue(),
                        change.getRationed() || Members.isForBudget(change.getReasonValue()),
                        device),
                version,
                requestKey);
        if (requested) {
            members.tickets.set(slot, change.getTicket());
            enterLinks(slot);
        } else {
            countOnLinks(slot, 1);
        }
    }

    /** Finds a viewer's place in the tree by its port, and counts it there. */
    private void enterLinks(int slot) {
        if (linkLoads != null) {
            lastLinks = IntArrays.grow(lastLinks, slot + 1);
            lastLinks[slot] = linkLoads.tree().linkOf(port(slot));
            countOnLinks(slot, 1);
        }
    }

    private void countOnLinks(int slot, int step) {
        if (linkLoads != null) {
            linkLoads.count(lastLinks[slot], copy(slot), channel(slot), kbps(slot), step);
        }
    }

    private void setBudget(Budget next) {
        budget = next;
        budgetKbps = Budgets.effectiveKbps(next);
        groups.charge(next.getTiers());
        LinkTree tree = LinkCheck.treeOf(this, next);
        if (tree.isEmpty()) {
            linkLoads = null;
        } else if (linkLoads == null
                || !tree.equals(tree())
                || !linkLoads.charges().equals(groups.charges())) {
            linkLoads = new LinkLoads(tree, groups.charges());
            for (int slot = 0; slot < size(); slot++) {
                enterLinks(slot);
            }
        }
    }

    private int intern(String device) {
        int index = deviceIndexOf(device);
        if (index < 0) {
            index = deviceNames.size();
            deviceNames.add(device.intern()); // one copy for all sites stays in the cache
        }
        return index;
    }
}
