package tv.tiercast.core.plan.draft;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * One viewer, or a {@link Cohort} of viewers that are alike, on one channel while a record is being drafted. Its link, the freshness of that link and the site's holds
 * all reach the solver as one {@link #preference}.
 */
public sealed class Seat permits Cohort {
    /** In place of a held rate: the viewer has no tier of this channel that it could keep. */
    public static final int ARRIVING = -1;

    /** What decided the viewer's place in the draft. */
    public enum Cause {
        /** Its own options and goal. */
        OWN,
        /** Uplink that was granted to it. */
        GRANT,
        /** Others' groups, at no cost to it or because of max_groups. */
        GROUPS,
        /** The lines of the other boxes with which it shares a stream. */
        MATES,
        /** The budget, which has no room for more. */
        BUDGET
    }

    public final long viewer;
    public final int channel;
    public final int rank;

    /** What the viewer receives now: a rate, 0 on the slate, or {@link #ARRIVING}. */
    public final int heldKbps;

    /** In the ledger; {@link Ledger#NONE} for a seat that a request asks for, unless it starts on its present tier. */
    int slot = Ledger.NONE;

    @Nullable
    SiteRequest request;

    /** It is a join or a channel change, and has the link state of its request. */
    boolean asks;

    /** The lineup's index; -1 if it does not know the device. */
    final int device;

    /** A packed link state. */
    final int link;

    /** The link's or, without a fresh measurement, the present tier. */
    int ceilingKbps;

    /** The tier that it has a right to keep. It gets no better one at anyone's cost until that is granted. */
    int entitledKbps;

    /** Its line carries the tier at its ceiling anyway, and has no room for a lower one besides. */
    boolean sharesGroup;

    /** Its line has no room for a raise just now. Its goal and its claim stay as they are. */
    boolean waitsForLine;
    /** See {@link BarredRises}. */
    int barredTiers;

    int kbps;
    int viewers = 1;
    /** The draft counts it among its edits. */
    boolean edited;
    /** It is on its channel's list of {@link ChannelEdits#singles}. */
    boolean listed;

    Cause cause = Cause.OWN;

    private final boolean knowsGoal;
    private @Nullable Preference wish;
    private @Nullable Preference preference;
    private @Nullable Preference riding;
    private int heldTier = Preference.PARKED;
    private int putOffTiers;

    Seat(long viewer, int channel, int rank, int device, int link, int heldKbps) {
        this.viewer = viewer;
        this.channel = channel;
        this.rank = rank;
        this.device = device;
        this.link = link;
        this.sharesGroup = LinkState.sharesGroup(link);
        this.knowsGoal = LinkState.showsGoal(link);
        this.heldKbps = heldKbps;
        this.kbps = Math.max(0, heldKbps);
        this.entitledKbps = kbps;
        this.ceilingKbps = heldKbps == ARRIVING ? LinkState.ceilingKbps(link) : LinkState.mostKbps(link, heldKbps);
    }

    /** The seat of a viewer that is not, or no longer, in the site. */
    static Seat absent(long viewer) {
        return new Seat(viewer, 0, 0, -1, 0, 0);
    }

    public boolean isAbsent() {
        return channel == 0;
    }

    public boolean isMeasured() {
        return LinkState.isFresh(link);
    }

    /** Whether its measurement could have shown room for more, and so says what its goal is. */
    public boolean knowsGoal() {
        return knowsGoal;
    }

    /** Where the draft puts it; 0 on the slate. */
    public int kbps() {
        return kbps;
    }

    /** How many it stands for. */
    public int viewers() {
        return viewers;
    }

    public boolean isCohort() {
        return this instanceof Cohort;
    }

    public int slot() {
        return slot;
    }

    /** Its options and their shortfalls, as the design defines them. Known once it has been {@link #classify classified}. */
    public Preference wish() {
        return Objects.requireNonNull(wish);
    }

    /** The wish, less the tiers that it may not move up into. */
    public Preference hope() {
        return unbarred(wish());
    }

    private Preference unbarred(Preference whole) {
        return whole.reachedBy(~(barredTiers | putOffTiers) | Integer.lowestOneBit(whole.options()));
    }

    /** What the solver is told: the wish, less whatever has not been granted. */
    public Preference preference() {
        return Objects.requireNonNull(preference);
    }

    /** The same, were it allowed to be moved up from its lowest tier. */
    public Preference ridingPreference() {
        return Objects.requireNonNull(riding);
    }

    /** Whether the draft has it above both the tier that it holds and any that it has been granted. */
    public boolean ridesUp() {
        return entitledKbps > 0 && kbps > Math.max(heldKbps, entitledKbps);
    }

    /** Whether the draft raises it, other than by its request. */
    boolean isRaised() {
        return !asks && kbps > heldKbps;
    }

    /** Whether it is put in a group that neither its request nor the budget calls for. */
    boolean movesUnasked() {
        return asks ? ridesUp() : kbps > heldKbps || (kbps > 0 && kbps < heldKbps && cause != Cause.BUDGET);
    }

    /** Whether it is lowered, though it could keep its tier. */
    boolean stepsDownFreely() {
        return movesUnasked() && kbps < heldKbps && wish().accepts(heldTier);
    }

    /** Whether the draft has it at its goal. */
    public boolean isAtGoal(Ladder ladder) {
        return wish().penalty(tier(ladder)) == 0;
    }

    /** Where the draft has a classified seat; -1 on the slate. */
    int tier(Ladder ladder) {
        return kbps == heldKbps ? heldTier : ladder.tierOf(kbps);
    }

    /** Whether it is measured, and this tier would leave it nothing to wish for. */
    public boolean isSurelyAtGoalOn(int tier) {
        return knowsGoal() && kbps > 0 && LinkState.lossLevel(link) == 0 && wish().penalty(tier) == 0;
    }

    /** -1 if it holds no tier of the ladder. */
    public int heldTier() {
        return heldTier;
    }

    /** The tier that it takes when these are carried. It stays put among equals. */
    public int bestOf(int tiers) {
        return preference().bestOf(tiers, heldTier);
    }

    /** Takes over what the draft has decided for its viewer's cohort. */
    void follow(Seat cohort) {
        kbps = cohort.kbps;
        entitledKbps = cohort.entitledKbps;
        barredTiers = cohort.barredTiers;
        cause = cohort.cause;
        wish = cohort.wish;
        preference = cohort.preference;
        riding = cohort.riding;
        heldTier = cohort.heldTier;
        putOffTiers = cohort.putOffTiers;
    }

    /** Works the preference out, at first and after the seat was parked or was granted something. */
    void classify(Ladder ladder, MenuCache cache) {
        if (wish == null) {
            int resortKbps = isMeasured() || !LinkState.isCrowded(link) ? heldKbps : 0;
            wish = cache.preference(ladder, device, ceilingKbps, resortKbps, LinkState.lossPpm(link), rank);
            wish = sharesGroup ? wish.drawnToHighest() : wish;
            heldTier = ladder.tierOf(heldKbps);
            putOffTiers = waitsForLine ? ~ladder.upTo(heldKbps) : 0;
        }
        int entitled = entitledKbps == heldKbps ? heldTier : ladder.tierOf(entitledKbps);
        if (kbps == 0) {
            riding = cache.preference(ladder, -1, 0, 0, rank);
        } else {
            riding = unbarred(wish.accepts(entitled) ? wish.contentWith(entitled) : wish);
        }
        // Nothing can lower a viewer from its lowest tier, so it need not ride up for its own sake, and rides are often
        // undone. But where devices have different lowest tiers, its ride may spare another the slate.
        boolean stays = kbps == entitledKbps
                && ladder.hasCommonLowestTier()
                && wish.accepts(entitled)
                && wish.penalty(entitled) > 0
                && Integer.lowestOneBit(wish.options()) == 1 << entitled;
        preference = stays ? preferenceUpTo(0, ladder, cache) : riding;
    }

    Preference preferenceUpTo(int limitKbps, Ladder ladder, MenuCache cache) {
        return cache.preference(ladder, device, limitKbps, LinkState.lossPpm(link), rank);
    }
}
