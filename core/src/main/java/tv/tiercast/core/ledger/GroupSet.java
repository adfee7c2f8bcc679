package tv.tiercast.core.ledger;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tv.tiercast.protocol.ledger.GroupList;
import tv.tiercast.protocol.ledger.GroupsAlike;

/** A set of groups, each packed into a long as a channel and a rate. Immutable. */
public final class GroupSet {
    public static final GroupSet NONE = new GroupSet(new long[0]);

    /** A link's sites have the same few lists. */
    private static final LoadingCache<ByteString, GroupSet> DECODED =
            CacheBuilder.newBuilder().maximumSize(512).build(CacheLoader.from(GroupSet::decode));

    /** More than any catalog has. */
    private static final long MAX_GROUPS = 1 << 20;

    private final long[] rising;

    private GroupSet(long[] rising) {
        this.rising = rising;
    }

    public static long group(int channel, int kbps) {
        return Charges.key(channel, kbps);
    }

    public static int channel(long group) {
        return (int) (group >>> Integer.SIZE);
    }

    public static int kbps(long group) {
        return (int) group;
    }

    public static GroupSet of(LongStream groups) {
        long[] all = groups.toArray();
        Arrays.sort(all);
        int size = 0;
        for (long group : all) {
            if (size == 0 || all[size - 1] != group) {
                all[size++] = group;
            }
        }
        return new GroupSet(Arrays.copyOf(all, size));
    }

    public static GroupSet of(ByteString message) {
        return message.isEmpty() ? NONE : DECODED.getUnchecked(message);
    }

    private static GroupSet decode(ByteString message) {
        LongStream.Builder groups = LongStream.builder();
        for (GroupsAlike alike : parse(message)) {
            for (int c = 0; c < alike.getChannelCount(); c++) {
                for (int k = 0; k < alike.getKbpsCount(); k++) {
                    groups.add(group(alike.getChannel(c), alike.getKbps(k)));
                }
            }
        }
        return of(groups.build());
    }

    /** What these sites take from upstream: the groups that have members, and the reserved ones. */
    public static GroupSet carriedBy(List<Ledger> ledgers) {
        LongSet carried = new LongOpenHashSet();
        for (Ledger ledger : ledgers) {
            Groups groups = ledger.groups();
            for (int id = 0; id < groups.limit(); id++) {
                if (groups.isOpen(id) && groups.kbps(id) > 0) {
                    carried.add(group(groups.channel(id), groups.kbps(id)));
                }
            }
            ledger.budget()
                    .getTiers()
                    .getReservedList()
                    .forEach(tier -> carried.add(group(tier.getChannel(), tier.getKbps())));
        }
        return of(carried.longStream());
    }

    /** Equal sets give equal messages. */
    public ByteString toMessage() {
        Map<IntList, GroupsAlike.Builder> byRates = new LinkedHashMap<>();
        for (int at = 0; at < rising.length; ) {
            int channel = channel(rising[at]);
            IntList rates = new IntArrayList();
            while (at < rising.length && channel(rising[at]) == channel) {
                rates.add(kbps(rising[at++]));
            }
            byRates.computeIfAbsent(rates, same -> GroupsAlike.newBuilder().addAllKbps(same))
                    .addChannel(channel);
        }
        GroupList.Builder list = GroupList.newBuilder();
        byRates.values().forEach(list::addAlike);
        return list.build().toByteString();
    }

    public boolean contains(long group) {
        return Arrays.binarySearch(rising, group) >= 0;
    }

    /** By channel, and then by rate. */
    public LongStream stream() {
        return Arrays.stream(rising);
    }

    public LongStream ofChannel(int channel) {
        return Arrays.stream(rising, firstFrom(channel), firstFrom(channel + 1));
    }

    public boolean hasChannel(int channel) {
        return firstFrom(channel) < firstFrom(channel + 1);
    }

    public GroupSet with(GroupSet other) {
        return other.rising.length == 0 ? this : of(LongStream.concat(stream(), other.stream()));
    }

    public GroupSet without(GroupSet other) {
        return where(group -> !other.contains(group));
    }

    public GroupSet where(LongPredicate test) {
        return new GroupSet(stream().filter(test).toArray());
    }

    /** A site may put anything into its ledger, and a list that cannot be read opens nothing. */
    private static List<GroupsAlike> parse(ByteString message) {
        try {
            List<GroupsAlike> all = GroupList.parseFrom(message).getAlikeList();
            return all.stream()
                                    .mapToLong(alike -> (long) alike.getChannelCount() * alike.getKbpsCount())
                                    .sum()
                            > MAX_GROUPS
                    ? List.of()
                    : all;
        } catch (InvalidProtocolBufferException e) {
            return List.of();
        }
    }

    private int firstFrom(int channel) {
        int at = Arrays.binarySearch(rising, group(channel, 0));
        return at < 0 ? -at - 1 : at;
    }
}
