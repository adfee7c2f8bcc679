package tv.tiercast.core.lineup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.BitSet;
import java.util.Set;
import java.util.function.Supplier;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;

/** Which devices are on which tiers at a site, and the least uplink on which they all have a picture. */
final class WatchedTiers {
    /** The lineup has no set of tiers that gives all of a channel's viewers a picture, and forces none of them up. */
    static final long NO_WAY = Integer.MAX_VALUE;

    private record Watching(String device, int kbps, long address) {
        int optionsIn(Ladder ladder, int deviceIndex, int disabledTiers) {
            int options = ladder.forcesUp(deviceIndex, kbps, address) ? 0 : ladder.options(deviceIndex, kbps);
            int left = ladder.playable(deviceIndex) & ~disabledTiers;
            return options == 0 || left == 0 ? options : (options & left) | Integer.lowestOneBit(left);
        }
    }

    private final SetMultimap<Integer, Watching> byChannel = LinkedHashMultimap.create();

    /** A viewer that is parked only for lack of room counts too, since it must resume when a cut ends.
     *
     * @param ahead the ledger has yet to follow that lineup, which may park those that it has no tier for, or force them up
     */
    WatchedTiers(Ledger ledger, Supplier<Lineup> planned, boolean ahead) {
        for (int slot = 0; slot < ledger.size(); slot++) {
            if ((ledger.kbps(slot) > 0 && !ahead)
                    || planned.get().hasTierFor(ledger.channel(slot), ledger.device(slot))) {
                int kbps = ahead && planned.get().forcesUp(ledger, slot) ? 0 : ledger.kbps(slot);
                byChannel.put(ledger.channel(slot), new Watching(ledger.device(slot), kbps, ledger.address(slot)));
            }
        }
    }

    /** Those of one channel alone. */
    WatchedTiers(Ledger ledger, Lineup lineup, int channel) {
        Groups groups = ledger.groups();
        for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
            BitSet devices = new BitSet();
            for (int slot = groups.firstMember(group); slot != Ledger.NONE; slot = ledger.nextMember(slot)) {
                devices.set(ledger.deviceIndex(slot));
            }
            for (int device : devices.stream().toArray()) {
                if (lineup.hasTierFor(channel, ledger.deviceName(device))) {
                    byChannel.put(
                            channel,
                            new Watching(ledger.deviceName(device), groups.kbps(group), groups.address(group)));
                }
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
        return leastKbps(lineup, channel, 0);
    }

    /** The same once these tiers are disabled too, which may send their viewers up. */
    long leastKbps(Lineup lineup, int channel, int disabledTiers) {
        Ladder ladder = lineup.ladder(channel);
        if (ladder == null) {
            return NO_WAY;
        }
        int[] options = byChannel.get(channel).stream()
                .mapToInt(each -> each.optionsIn(ladder, lineup.device(each.device()), disabledTiers))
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
                    least = Math.min(least, ladder.wholeKbps(tier) + rest);
                }
                return least;
            }
        }
        return 0;
    }
}
