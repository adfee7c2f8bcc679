package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;

/**
 * Files a ledger's viewers into {@link Cohort}s, and keeps those from record to record, so that a look at a channel costs the
 * same for any audience. A channel is filed when it is first asked for. After that only <em>stale</em> slots are read again:
 * those that a record or a link state may have changed.
 */
public final class CohortRoster {

    private static final int NONE = Ledger.NONE;
    /** In a smaller audience, most cohorts are one viewer. */
    private static final int WORTH_KEEPING_VIEWERS = 16;

    private final Lineup lineup;
    private final boolean merges;
    private final Int2ObjectOpenHashMap<ChannelCohorts> channels = new Int2ObjectOpenHashMap<>(0);
    /** Those that the newest draft has moved, or taken a viewer from. */
    private final List<Cohort> edited = new ArrayList<>();

    private final IntArrayList stale = new IntArrayList();
    /** Unmeasured viewers that were placed after the last survey. The next may vouch for their states without listing them. */
    private final IntArrayList unsurveyed = new IntArrayList();

    // For each slot, its cohort and its neighbours on that cohort's list.
    private @Nullable Cohort[] cohortBySlot = new Cohort[0];
    private int[] next = new int[0];
    private int[] previous = new int[0];

    private long surveyedVersion;
    private int size;
    /** This slot and all after it are stale. */
    private int staleFrom;

    private boolean grown;

    /** One that never {@code merges} gives each viewer a cohort of its own. It serves tests, for one record. */
    public CohortRoster(Lineup lineup, boolean merges) {
        this.lineup = lineup;
        this.merges = merges;
    }

    public boolean isFor(Lineup other) {
        return lineup.equals(other);
    }

    /** Takes the viewers whose links have changed, or null if anything may have. */
    public void noteChanges(Ledger now, @Nullable LongList viewers) {
        staleFrom = viewers == null ? 0 : staleFrom;
        for (int i = 0; viewers != null && i < viewers.size(); i++) {
            noteChange(now, viewers.getLong(i));
        }
    }

    /** Takes a record before it is applied. */
    public void noteRecord(Ledger before, SiteRecordOrBuilder record) {
        int staying = before.size();
        for (int i = 0; i < record.getChangesCount(); i++) {
            noteChange(before, record.getChanges(i).getViewer());
            staying -= record.getChanges(i).getGone() ? 1 : 0;
        }
        for (int i = 0; i < record.getNewClaimsCount(); i++) {
            noteChange(before, record.getNewClaims(i));
        }
        for (int i = 0; i < record.getLapsedClaimsCount(); i++) {
            noteChange(before, record.getLapsedClaims(i));
        }
        // Leavers' slots are filled from the end, where newcomers are added too.
        staleFrom = Math.min(staleFrom, staying);
    }

    /** Saves their memory, at a site that will not look at them for seconds. */
    public void forgetSmallChannels() {
        if (grown) {
            grown = false;
            undoEdits();
            channels.values().removeIf(this::forgetIfSmall);
            channels.trim();
        }
    }

    void undoEdits() {
        for (int i = 0; i < edited.size(); i++) {
            Cohort cohort = edited.get(i);
            cohort.reset();
            cohort.classify(channels.get(cohort.channel).ladder, MenuCache.of(lineup));
        }
        edited.clear();
    }

    void noteEdit(Cohort cohort) {
        if (!cohort.edited) {
            cohort.edited = true;
            edited.add(cohort);
        }
    }

    List<Cohort> edited() {
        return edited;
    }

    /** Reads the stale slots again. A draft calls it once, before it asks for any cohort. */
    void catchUp(Draft draft) {
        long surveyed = draft.links.surveyedVersion();
        staleFrom = surveyed < surveyedVersion || unsurveyed.size() > 2 * size ? 0 : staleFrom;
        if (surveyed != surveyedVersion || staleFrom == 0) {
            stale.addAll(unsurveyed);
            unsurveyed.clear();
        }
        surveyedVersion = surveyed;
        resize(draft.ledger.size());
        if (!channels.isEmpty()) {
            if (draft.ledger.isWorthPrefetching(stale.size() + size - staleFrom)) {
                draft.prefetch();
            }
            for (int i = 0; i < stale.size(); i++) {
                if (stale.getInt(i) < staleFrom) {
                    refile(draft, stale.getInt(i));
                }
            }
            for (int slot = staleFrom; slot < size; slot++) {
                refile(draft, slot);
            }
        }
        stale.clear();
        staleFrom = size;
    }

    ChannelCohorts cohortsOf(Draft draft, Ladder ladder) {
        ChannelCohorts channel = channels.get(ladder.number());
        if (channel == null) {
            channel = new ChannelCohorts(ladder);
            channels.put(ladder.number(), channel);
            grown = true;
            Groups groups = draft.ledger.groups();
            for (int group = groups.first(ladder.number()); group != NONE; group = groups.next(group)) {
                for (int slot = groups.firstMember(group); slot != NONE; slot = draft.ledger.nextMember(slot)) {
                    file(draft, slot, channel);
                }
            }
        }
        return channel;
    }

    /** Null if its channel is not filed. */
    @Nullable
    Cohort cohortAt(int slot) {
        return cohortBySlot[slot];
    }

    /** The next slot of the same cohort, or {@link Ledger#NONE}. The newest members come first. */
    int nextMember(int slot) {
        return next[slot];
    }

    private void noteChange(Ledger now, long viewer) {
        int slot = staleFrom == 0 || channels.isEmpty() ? NONE : now.slotOf(viewer);
        if (slot != NONE) {
            stale.add(slot);
            staleFrom = stale.size() > 16 + size / 2 ? 0 : staleFrom;
        }
    }

    private void resize(int newSize) {
        for (int slot = newSize; slot < size; slot++) {
            remove(slot);
        }
        size = newSize;
        staleFrom = Math.min(staleFrom, size);
        if (size > next.length) {
            int capacity = size + size / 8 + 8;
            cohortBySlot = Arrays.copyOf(cohortBySlot, capacity);
            next = Arrays.copyOf(next, capacity);
            previous = Arrays.copyOf(previous, capacity);
        }
    }

    private void refile(Draft draft, int slot) {
        ChannelCohorts channel = channels.get(draft.ledger.channel(slot));
        if (channel == null) {
            remove(slot);
        } else {
            file(draft, slot, channel);
        }
    }

    private void file(Draft draft, int slot, ChannelCohorts channel) {
        int link = draft.linkAt(slot);
        if (!LinkState.isFresh(link) && draft.ledger.number(slot) > surveyedVersion) {
            unsurveyed.add(slot);
        }
        long key = Cohort.keyOf(draft, channel.ladder, slot, link);
        Cohort former = cohortBySlot[slot];
        if (former != null && former.key == key && former.channel == channel.ladder.number()) {
            return;
        }
        remove(slot);
        int index = channel.indexOf(key);
        if (index < 0 || !merges) {
            index = index < 0 ? -index - 1 : index;
            Cohort founded = new Cohort(key, draft.seatAt(slot, draft.ledger.kbps(slot), link));
            founded.classify(channel.ladder, draft.cache);
            channel.insert(index, founded);
        }
        Cohort cohort = channel.get(index);
        cohortBySlot[slot] = cohort;
        connect(cohort, slot, cohort.slot);
        connect(cohort, NONE, slot);
        cohort.viewers = ++cohort.members;
    }

    private void remove(int slot) {
        Cohort cohort = cohortBySlot[slot];
        if (cohort != null) {
            cohortBySlot[slot] = null;
            connect(cohort, previous[slot], next[slot]);
            cohort.viewers = --cohort.members;
            if (cohort.members == 0) {
                channels.get(cohort.channel).remove(cohort);
            }
        }
    }

    private void connect(Cohort cohort, int before, int after) {
        if (before == NONE) {
            cohort.slot = after;
        } else {
            next[before] = after;
        }
        if (after != NONE) {
            previous[after] = before;
        }
    }

    private boolean forgetIfSmall(ChannelCohorts channel) {
        boolean small = channel.hasFewerViewersThan(WORTH_KEEPING_VIEWERS);
        for (int i = 0; small && i < channel.size(); i++) {
            for (int slot = channel.get(i).slot; slot != NONE; slot = next[slot]) {
                cohortBySlot[slot] = null;
            }
        }
        return small;
    }
}
