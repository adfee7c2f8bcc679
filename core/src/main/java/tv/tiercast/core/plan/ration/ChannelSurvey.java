package tv.tiercast.core.plan.ration;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;

/** What rationing needs to know of one channel without looking at its viewers again. */
public final class ChannelSurvey {
    public final Ladder ladder;
    final Menu menu;
    final MenuPosition position;
    final int openTiers;
    final int openKbps;

    /** It has more groups than max_groups. */
    final boolean crowded;

    /** Its groups give all that its viewers are entitled to. */
    final boolean served;

    /** A fit that serves this level in full leaves it as it is. Past the last level if it is unserved, or wastes uplink. */
    final int lastLevelAtStake;

    /** Nobody in it can have a claim, which is then known without working the claims out. */
    boolean content;

    /** The site's survey has a newer one in its place, or none. */
    boolean replaced;

    /** Worked out when first needed. */
    @Nullable
    ChannelClaims claims;

    /** That of the last offer to its viewers. One that gave them nothing is often made again. */
    @Nullable
    Menu offered;

    /** Each viewer of the census is in its best group among the open tiers. */
    public ChannelSurvey(Ladder ladder, Menu menu, Census census, int openTiers, int maxGroups) {
        this.ladder = ladder;
        this.menu = menu;
        this.position = MenuPosition.of(menu, census, openTiers);
        this.openTiers = openTiers;
        this.openKbps = costKbps(ladder, openTiers);
        this.crowded = Integer.bitCount(openTiers) > maxGroups;
        this.served = isAsGoodAs(menu.last()) && menu.givesAllAnOption(menu.last());
        this.lastLevelAtStake = served && openKbps == menu.kbps(menu.last()) ? menu.lastGainLevel() : Levels.COUNT;
    }

    /** The least uplink that gives up nothing in the levels through this one. */
    int keptKbps(int level) {
        return position.keptKbps(level);
    }

    /** The cheapest set that leaves no priority worse off. */
    int cheapestTiers() {
        return menu.tiers(position.kept(Levels.LAST));
    }

    /** Whether its groups as they are serve as well as this item. */
    boolean isAsGoodAs(int item) {
        return !crowded && position.matches(item);
    }

    static int costKbps(Ladder ladder, int tiers) {
        int kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += ladder.costKbps(Integer.numberOfTrailingZeros(rest));
        }
        return kbps;
    }
}
