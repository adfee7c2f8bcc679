package tv.tiercast.core.lineup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import java.util.function.Supplier;
import tv.tiercast.core.ledger.Ledger;

/** Which devices are on which tiers at a site, and the least uplink on which they all have a picture. */
final class WatchedTiers {
    /** The lineup has no set of tiers that gives all of a channel's viewers a picture. */
    static final long NO_WAY = Integer.MAX_VALUE;

    private record Watching(String device, int kbps) {}

    private final SetMultimap<Integer, Watching> byChannel = LinkedHashMultimap.create();

    /** A viewer that is parked only for lack of room counts too, since it must resume when a cut ends.
     *
     * @param ahead the ledger has yet to follow that lineup, which may park those that it has no tier for
     */
    WatchedTiers(Ledger ledger, Supplier<Lineup> planned, boolean ahead) {
        for (int slot = 0; slot < ledger.size(); slot++) {
            if ((ledger.kbps(slot) > 0 && !ahead)
                    || planned.get().hasTierFor(ledger.channel(slot), ledger.device(slot))) {
                byChannel.put(ledger.channel(slot), new Watching(ledger.device(slot), ledger.kbps(slot)));
            }
        }
    }

    Set<Integer> channels() {
        return byChannel.keySet();
    }

    Set<String> devicesOn(Set<Integer> channels) {
        return channels.stream()
                .flatMap(channel -> byChannel.get(channel).stream())
                .map(Watching::device)
                .collect(toSet());
    }

    boolean fitsIn(Lineup lineup, long kbps) {
        return channels().stream().allMatch(channel -> leastKbps(lineup, channel) != NO_WAY)
                && leastKbps(lineup) <= kbps;
    }

    /** For all the channels that have a way. */
    long leastKbps(Lineup lineup) {
        return channels().stream()
                .mapToLong(channel -> leastKbps(lineup, channel))
                .filter(kbps -> kbps != NO_WAY)
                .sum();
    }

    /** Nobody is taken to be measured, so each viewer may have its present tier or any below. */
    long leastKbps(Lineup lineup, int channel) {
        Ladder ladder = lineup.ladder(channel);
        if (ladder == null) {
            return NO_WAY;
        }
        int[] options = byChannel.get(channel).stream()
                .mapToInt(each -> ladder.options(lineup.device(each.device()), each.kbps()))
                .distinct()
                .toArray();
        return cheapestCover(ladder, options, 0, -1, lineup.maxGroups());
    }

    /** What it costs to add at most so many of the {@code allowed} tiers, so that every set of options has one. */
    private static long cheapestCover(Ladder ladder, int[] options, int chosen, int allowed, int groupsLeft) {
        for (int unserved : options) {
            if ((unserved & chosen) == 0) {
                long least = NO_WAY;
                int untried = allowed;
                while (groupsLeft > 0 && (unserved & untried) != 0) {
                    int tier = Integer.numberOfTrailingZeros(unserved & untried);
                    untried &= ~(1 << tier);
                    long rest = cheapestCover(ladder, options, chosen | 1 << tier, untried, groupsLeft - 1);
                    least = Math.min(least, ladder.costKbps(tier) + rest);
                }
                return least;
            }
        }
        return 0;
    }
}
