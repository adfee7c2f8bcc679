package tv.tiercast.core.link;

/**
 * What the planner knows of one viewer's link, packed into a non-negative int.
 *
 * <p>From the lowest bit: fresh (1), flags (4), loss level (5), ceiling in kbit/s (20; 0 when none is known), {@link #CROWDED}. Headroom
 * and hold-downs are already in the ceiling: a tier is an option if its rate is at most the ceiling, or it is the
 * lowest.
 */
public final class LinkState {
    /** No fresh measurement: never move the viewer up, nor down for its link. */
    public static final int NONE = 0;

    /**
     * The same as {@link #NONE}, for a viewer whose reports have not {@link #showsGoal shown its goal} for
     * {@link LinkFilter#LAPSE_MS}. No room is kept for it.
     */
    public static final int LAPSED = 1 << 2;

    /** The ceiling of a link whose limit is not known: every tier is an option. */
    public static final int NO_CEILING = Integer.MAX_VALUE;

    /** The ceiling is a guess, one tier above what the viewer receives. A move up to it is a trial. */
    public static final int TRIAL = 1 << 1;

    /** A hold-down keeps the ceiling below what the measurements allow. */
    public static final int HELD_DOWN = 1 << 2;

    /** Loss, not bandwidth, put the ceiling below the viewer's tier. */
    public static final int LOSSY = 1 << 3;

    /**
     * No fresh report shows room for the ceiling. It is the tier that the viewer held when surveyed, which it may keep
     * for now, but is no ground for moving it there.
     */
    public static final int UNPROVEN = 1 << 4;

    /**
     * The reports are too few to show what more the link could carry. This, {@link #TRIAL} and {@link #LOSSY} exclude each
     * other, and share two bits.
     */
    public static final int THIN = TRIAL | LOSSY;

    /** The ceiling is what the viewer's port has room for. Its own link would carry more, and has not failed. Even a state that
     * is not fresh can have such a ceiling. */
    private static final int CROWDED = 1 << 30;

    /** Less loss than this counts as none. */
    static final int LEAST_LOSS_PPM = 20;

    private static final int FRESH = 1;
    private static final int FLAGS = TRIAL | HELD_DOWN | LOSSY | UNPROVEN;
    private static final int LOSS_SHIFT = 5;
    private static final int CEILING_SHIFT = 10;

    /** In place of a loss level; see {@link #sharingGroup}. */
    private static final int SHARES_GROUP = 31 << LOSS_SHIFT;

    /** Likewise; see {@link #wantingMore}. */
    private static final int WANTS_MORE = 30 << LOSS_SHIFT;

    private static final int MAX_CEILING_KBPS = (1 << 20) - 1;

    /** Loss is rounded to the nearest of these, on a logarithmic scale. */
    private static final int[] LOSS_PPM = {
        0, 30, 60, 125, 250, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000, 125_000, 250_000, 500_000,
        1_000_000
    };

    /** {@link #lossLevel} is below this. */
    public static final int LOSS_LEVELS = LOSS_PPM.length;

    private LinkState() {}

    public static int of(int ceilingKbps, int lossPpm) {
        return of(ceilingKbps, lossPpm, 0);
    }

    /**
     * A fresh state.
     *
     * @param ceilingKbps a rate, usually one of the channel's ladder, or {@link #NO_CEILING}
     * @param lossPpm loss events per million packets, which is the share lost over the mean burst length
     */
    public static int of(int ceilingKbps, int lossPpm, int flags) {
        int ceiling = ceilingKbps > MAX_CEILING_KBPS ? 0 : Math.max(1, ceilingKbps);
        return FRESH | (flags & FLAGS) | levelOf(lossPpm) << LOSS_SHIFT | ceiling << CEILING_SHIFT;
    }

    /** The same state, unless its ceiling is above this rate. */
    public static int atMost(int state, int kbps) {
        return isFresh(state) && ceilingKbps(state) > kbps ? withCeiling(state, kbps) : state;
    }

    /** The same for any state, and {@link #CROWDED} if that lowers it. */
    public static int crowdedTo(int state, int kbps) {
        return ceilingKbps(state) > kbps ? withCeiling(state, kbps) | CROWDED : state;
    }

    /** The state of a screen that should have its mates' group of this rate, whatever its goal and its loss, to spare its line another. */
    public static int sharingGroup(int state, int kbps) {
        return crowdedTo(state, kbps) | SHARES_GROUP;
    }

    public static boolean sharesGroup(int state) {
        return (state & SHARES_GROUP) == SHARES_GROUP;
    }

    /** The same state, which shows no goal, of a viewer whose reports show room for more but would not outlast a slow log. */
    public static int wantingMore(int state) {
        return (hasLapsed(state) ? NONE : state & ~SHARES_GROUP) | WANTS_MORE;
    }

    public static boolean wantsMore(int state) {
        return (state & SHARES_GROUP) == WANTS_MORE;
    }

    public static boolean isCrowded(int state) {
        return (state & CROWDED) != 0;
    }

    public static boolean hasLapsed(int state) {
        return (state & (FRESH | LAPSED)) == LAPSED;
    }

    /** The most that a viewer which holds so much may have. Without a fresh state, that is no more than it holds. */
    public static int mostKbps(int state, int heldKbps) {
        return isFresh(state) ? ceilingKbps(state) : Math.min(heldKbps, ceilingKbps(state));
    }

    private static int withCeiling(int state, int ceilingKbps) {
        return (state & ~(MAX_CEILING_KBPS << CEILING_SHIFT)) | ceilingKbps << CEILING_SHIFT;
    }

    public static boolean isFresh(int state) {
        return (state & FRESH) != 0;
    }

    /** Whether a fresh report speaks for a tier of this rate. */
    public static boolean showsRoomFor(int state, int kbps) {
        return isFresh(state) && !has(state, UNPROVEN) && kbps <= ceilingKbps(state);
    }

    /** Whether the measurement could have shown room for more, and so says what the viewer's goal is. */
    public static boolean showsGoal(int state) {
        return isFresh(state) && !has(state, THIN);
    }

    /** {@link #NO_CEILING} if none is known, as for {@link #NONE}. */
    public static int ceilingKbps(int state) {
        int ceiling = state >>> CEILING_SHIFT & MAX_CEILING_KBPS;
        return ceiling == 0 ? NO_CEILING : ceiling;
    }

    /** An index for tables of scores. Level 0 is no loss. */
    public static int lossLevel(int state) {
        return sharesGroup(state) || wantsMore(state) ? 0 : Math.min(state >>> LOSS_SHIFT & 31, LOSS_LEVELS - 1);
    }

    /** Loss events per million packets. Bursts are already divided out, so score it with a burst length of 1. */
    public static int lossPpm(int state) {
        return LOSS_PPM[lossLevel(state)];
    }

    public static boolean has(int state, int flag) {
        return isFresh(state) && (state & ((flag & THIN) == 0 ? flag : THIN)) == flag;
    }

    public static String describe(int state) {
        if (!isFresh(state)) {
            return "no fresh measurement";
        }
        int ceiling = ceilingKbps(state);
        return (ceiling == NO_CEILING ? "no known ceiling" : "up to " + ceiling + " kbit/s")
                + (lossLevel(state) == 0 ? "" : ", " + lossPpm(state) + " loss events per million packets")
                + (has(state, TRIAL) ? ", on trial" : "")
                + (has(state, HELD_DOWN) ? ", held down" : "")
                + (has(state, LOSSY) ? ", lossy" : "")
                + (isCrowded(state) ? ", for lack of room on its port" : "");
    }

    /** 0 for no loss. Each further level is about twice the one before. */
    static int levelOf(int lossPpm) {
        if (lossPpm < LEAST_LOSS_PPM) {
            return 0;
        }
        int level = 1;
        while (level + 1 < LOSS_LEVELS && (long) lossPpm * lossPpm > (long) LOSS_PPM[level] * LOSS_PPM[level + 1]) {
            level++;
        }
        return level;
    }
}
