package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** The load that a ledger would have after some records, worked out without touching it. */
final class Preview {
    private static final int NONE = Ledger.NONE;
    private static final int UNCHANGED = -2;

    private final Ledger ledger;
    private final Groups groups;

    /** Ids, from the ledger's limit on, for the groups that it does not have. */
    private final Long2IntOpenHashMap newGroups;

    /** The group of each viewer that a record before the latest one changed. */
    private final Long2IntOpenHashMap moved = new Long2IntOpenHashMap(0);

    /** For each group id, the members that it has gained. */
    private final Int2IntOpenHashMap gained;

    private int[] kbpsOfNewGroup = IntArrays.EMPTY_ARRAY;
    private SiteRecord latest = SiteRecord.getDefaultInstance();
    private Charges charges;
    private long ratesKbps;

    Preview(Ledger ledger, int expectedChanges) {
        this.ledger = ledger;
        this.groups = ledger.groups();
        this.newGroups = new Long2IntOpenHashMap(Math.min(expectedChanges, groups.limit()));
        this.gained = new Int2IntOpenHashMap(Math.min(2 * expectedChanges, groups.limit()));
        this.ratesKbps = groups.loadKbps(Charges.NONE);
        this.charges = groups.charges();
    }

    long loadKbps() {
        return ratesKbps + charges.extraKbps(this::isOpen);
    }

    /** Whether the viewer is in the site after the records so far. {@code slot} is its slot in the ledger. */
    boolean contains(long viewer, int slot) {
        noteMoves();
        return groupOf(viewer, slot) != NONE;
    }

    /** Takes a record that names no viewer twice, with its viewers' {@link Ledger#slotsOf slots}. */
    void add(SiteRecord record, int[] slots) {
        noteMoves();

        kbpsOfNewGroup = IntArrays.ensureCapacity(kbpsOfNewGroup, newGroups.size() + slots.length);
        for (int i = 0; i < slots.length; i++) {
            Change change = record.getChanges(i);
            count(groupOf(change.getViewer(), slots[i]), -1);
            count(groupAfter(change), 1);
        }
        latest = record;
        charges = record.hasBudget() ? charges.updatedTo(record.getBudget().getTiers()) : charges;
    }

    /** Put off until another record follows, which is rare. */
    private void noteMoves() {
        for (int i = 0; i < latest.getChangesCount(); i++) {
            moved.put(latest.getChanges(i).getViewer(), groupAfter(latest.getChanges(i)));
        }
        latest = SiteRecord.getDefaultInstance();
    }

    private int groupOf(long viewer, int slot) {
        int group = moved.isEmpty() ? UNCHANGED : moved.getOrDefault(viewer, UNCHANGED);
        return group != UNCHANGED ? group : slot == NONE ? NONE : ledger.group(slot);
    }

    private int groupAfter(Change change) {
        if (change.getGone()) {
            return NONE;
        }
        int group = groups.find(change.getChannel(), change.getKbps());
        if (group != NONE) {
            return group;
        }
        long key = Charges.key(change.getChannel(), change.getKbps());
        int index = newGroups.getOrDefault(key, newGroups.size());
        if (index == newGroups.size()) {
            newGroups.put(key, index);
            kbpsOfNewGroup[index] = change.getKbps();
        }
        return groups.limit() + index;
    }

    private boolean isOpen(int channel, int kbps) {
        int known = groups.find(channel, kbps);
        int index = newGroups.getOrDefault(Charges.key(channel, kbps), NONE);
        int group = index == NONE ? known : groups.limit() + index;
        return group != NONE && gained.get(group) + (known == NONE ? 0 : groups.members(known)) > 0;
    }

    private void count(int group, int step) {
        if (group != NONE) {
            boolean isNew = group >= groups.limit();
            int before = gained.addTo(group, step) + (isNew ? 0 : groups.members(group));
            long kbps = isNew ? kbpsOfNewGroup[group - groups.limit()] : groups.kbps(group);

            ratesKbps += kbps * (Integer.signum(before + step) - Integer.signum(before));
        }
    }
}
