package tv.tiercast.core.plan.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.plan.solve.Preference;

/** The viewers of one channel behind one last link that no rule tells apart. They move together, since a group costs once. */
final class TreeCohort {
    final LinkFeed feed;
    final long copy;
    final @Nullable SharedStream stream;
    final int rank;

    /** What it receives now, as a seat has it. */
    final int heldKbps;

    /** Those of its viewers that the ledger has in it. A cut leaves this empty. */
    final LongList members = new LongArrayList();

    /** Where the plan began with it: the tier that it holds, or its best option if that is none. */
    final int firstTier;

    /** What it would wish for if it were measured, should it keep a claim. Otherwise its own wish. */
    final Preference claim;

    final Preference ownWish;

    /** One of those two. */
    Preference wish;

    int viewers;
    int tier = Preference.PARKED;

    /** The best tier that it has had in this plan. It gets that back if it can, and no better one without an offer. */
    int entitled = Preference.PARKED;

    /** The tiers that a trial of {@link TreeClaims} may give it. */
    int awaited;

    /** Its last move was for max_groups. */
    boolean regrouped;

    /** Its viewer has left, or has another cohort now. */
    boolean gone;

    TreeCohort(LinkFeed feed, long copy, int rank, int heldKbps, int firstTier, Preference wish, Preference claim) {
        this.copy = copy;
        this.stream = feed.channel.streamOf(copy);
        this.feed = feed;
        this.rank = rank;
        this.heldKbps = heldKbps;
        this.firstTier = firstTier;
        this.ownWish = wish;
        this.wish = wish;
        this.claim = claim;
    }

    /** Its own, as far as those that share its stream have them too. */
    int options() {
        int common = stream == null ? 0 : wish.options() & stream.options();
        return common == 0 ? wish.options() : common;
    }

    int lowestOption() {
        return Integer.lowestOneBit(options());
    }

    /** Whether it has been lowered, and no further than the other lines of its stream call for. */
    boolean isHeldByMates() {
        return stream != null && tier != Preference.PARKED && tier < firstTier && tier == stream.optionNear(firstTier);
    }

    /** By where it began too, since the plan may be a trial of its claim. */
    boolean mayWantMore() {
        return !gone && (wantsMoreThan(tier) || wantsMoreThan(firstTier));
    }

    private boolean wantsMoreThan(int some) {
        return some != Preference.PARKED && (ownWish.betterThan(some) | claim.betterThan(some)) != 0;
    }

    /** Negative if it holds none of the channel's tiers. */
    int heldTier() {
        return feed.channel.ladder.tierOf(heldKbps);
    }

    boolean holdsLastResort() {
        return heldTier() >= 0 && ((wish.usable() & ~wish.options()) >> heldTier() & 1) != 0;
    }

    /** 0 on the slate. */
    int kbps() {
        return tier == Preference.PARKED ? 0 : feed.channel.ladder.kbps(tier);
    }

    /** Whether it has been put above the tier that it is entitled to, so as to share a group. */
    boolean isRiding() {
        return entitled != Preference.PARKED && tier > entitled && stream == null;
    }

    boolean isMoved() {
        return !gone && kbps() != heldKbps;
    }

    /** Whether the plan leaves it worse off than it began. */
    boolean hasLost() {
        return wish.penalty(tier) > wish.penalty(firstTier);
    }
}
