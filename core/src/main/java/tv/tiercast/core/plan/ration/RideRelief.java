package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Puts a price on rides. A viewer that rides a dearer group than its goal needs saves uplink, but loses its picture in fades
 * that its own tier would survive. So a site with room to spare spends a little of it on the groups that take the most
 * rate off riders for their cost. Only reviews do so, and to a fit these groups are waste like any other.
 */
final class RideRelief {
    /** Of the least uplink that would serve everyone. */
    private static final double ALLOWANCE = 0.01;

    /** A group must take this many times its own rate off its riders' links. */
    private static final double LEAST_WORTH = 2;

    /** One that is open counts so many times, or groups of like worth would take turns. */
    private static final double OPEN_WEIGHT = 2;

    private record Group(ChannelSurvey channel, int tier, double worth) {
        int kbps() {
            return channel.ladder.kbps(tier);
        }

        boolean isOpen() {
            return (channel.openTiers >> tier & 1) != 0;
        }
    }

    private final Int2IntMap tiersByChannel = new Int2IntOpenHashMap();
    private long spentKbps;

    /** Chooses the groups, and moves their riders into them. A site above {@code mostLoadKbps} gets none. */
    static RideRelief give(SurveyedDraft site, long mostLoadKbps) {
        RideRelief relief = new RideRelief();
        long allowedKbps = (long) (site.survey.keptKbps(Levels.LAST) * ALLOWANCE);
        long roomKbps = mostLoadKbps - site.draft.loadKbps();
        // A group is opened only well within both limits, so that the next review does not close it.
        long openingKbps = roomKbps >= 2 * allowedKbps ? allowedKbps / 2 : 0;
        for (Group group : roomKbps < 0 ? List.<Group>of() : worthiestFirst(site)) {
            if (relief.spentKbps + group.kbps() <= (group.isOpen() ? allowedKbps : openingKbps)) {
                relief.spentKbps += group.kbps();
                relief.tiersByChannel.put(group.channel.ladder.number(), 1 << group.tier);
                site.endRides(group.channel, group.tier);
            }
        }
        return relief;
    }

    long spentKbps() {
        return spentKbps;
    }

    /** What the channel should carry. */
    int tiersOf(ChannelSurvey channel) {
        return channel.cheapestTiers() | tiersByChannel.get(channel.ladder.number());
    }

    private static List<Group> worthiestFirst(SurveyedDraft site) {
        List<Group> groups = new ArrayList<>();
        for (ChannelSurvey channel : site.survey.channels) {
            Group best = bestGroup(site, channel);
            if (best != null) {
                groups.add(best);
            }
        }
        groups.sort(Comparator.comparingDouble(Group::worth)
                .reversed()
                .thenComparingInt(group -> group.channel.ladder.number()));
        return groups;
    }

    /** A new one leaves one of max_groups free, so that the next viewer whose link falls regroups nobody. */
    private static @Nullable Group bestGroup(SurveyedDraft site, ChannelSurvey channel) {
        Ladder ladder = channel.ladder;
        ChannelAudience audience = site.audience(ladder);
        int needed = channel.cheapestTiers();
        int wanted = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int own = seat.wish().bestOf(seat.wish().options(), Preference.PARKED);
            wanted |= seat.isSurelyAtGoalOn(own) ? 1 << own : 0;
        }
        Group best = null;
        for (int rest = wanted & ~needed; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            boolean isOpen = (channel.openTiers >> tier & 1) != 0;
            int freeGroups = site.draft.lineup.maxGroups() - Integer.bitCount(channel.openTiers | needed | 1 << tier);
            double worth = (isOpen ? OPEN_WEIGHT : 1) * sparedKbps(audience, needed, tier) / ladder.kbps(tier);
            if (worth > (best == null ? LEAST_WORTH : best.worth) && freeGroups >= (isOpen ? 0 : 1)) {
                best = new Group(channel, tier, worth);
            }
        }
        return best;
    }

    /** How much less the channel's viewers would receive with this tier beside the needed ones. */
    private static double sparedKbps(ChannelAudience audience, int needed, int tier) {
        double kbps = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int ride = seat.wish().bestOf(needed, Preference.PARKED);
            if (ride > tier && seat.isSurelyAtGoalOn(tier)) {
                kbps += (double) seat.viewers() * (audience.ladder.kbps(ride) - audience.ladder.kbps(tier));
            }
        }
        return kbps;
    }
}
