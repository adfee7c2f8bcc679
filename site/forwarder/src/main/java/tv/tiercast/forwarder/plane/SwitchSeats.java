package tv.tiercast.forwarder.plane;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Holdings.Seat;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.forwarder.LeftOut;
import tv.tiercast.protocol.ledger.Change;

/** The viewers of a driven switch that are to have a picture, and the entries and groups which that takes. */
final class SwitchSeats {
    /** All that a switch is to have. */
    record Layout(Set<Entry> entries, Map<Flow, Feed> feeds) {
        static final Layout EMPTY = new Layout(Set.of(), Map.of());

        Set<Flow> flows() {
            return feeds.keySet();
        }

        long loadKbps() {
            return feeds.values().stream().mapToLong(Feed::kbps).sum();
        }

        Layout confinedTo(Set<Entry> some) {
            Set<Flow> flows = some.stream().map(Entry::flow).collect(Collectors.toSet());
            return new Layout(some, Map.copyOf(Maps.filterKeys(feeds, flows::contains)));
        }
    }

    private static final BinaryOperator<Feed> DEARER = BinaryOperator.maxBy(
            Comparator.comparingInt(Feed::kbps).thenComparingInt(Feed::channel).thenComparingLong(Feed::address));

    private final Map<Long, Seat> seats = new HashMap<>();
    /** The switch has had no room for their present seats. */
    private final Set<Long> withheld = new TreeSet<>();

    private Map<Long, String> ports = Map.of();

    void setPorts(Map<Long, String> ofViewers) {
        ports = ofViewers;
    }

    /** Returns whether the viewer's group has changed. */
    boolean put(long viewer, @Nullable Seat seat) {
        Feed next = seat == null || seat.feed().kbps() == 0 ? null : seat.feed();
        Seat before = seat == null || next == null ? seats.remove(viewer) : seats.put(viewer, seat);
        boolean changed = !Objects.equals(before == null ? null : before.feed(), next);
        if (changed) {
            withheld.remove(viewer);
        }
        return changed;
    }

    /** Without the viewers that are left out. */
    Layout layout() {
        return layoutWith(List.of());
    }

    Layout layoutWith(List<Change> changes) {
        Map<Long, Feed> feeds = new HashMap<>(Maps.transformValues(seats, Seat::feed));
        for (Change change : changes) {
            feeds.put(
                    change.getViewer(),
                    new Feed(change.getChannel(), change.getKbps(), change.getAddress(), change.getSource()));
        }
        Maps.filterKeys(seats, withheld::contains).forEach((viewer, seat) -> feeds.remove(viewer, seat.feed()));
        return layoutOf(Maps.filterValues(feeds, feed -> feed.kbps() > 0));
    }

    Layout wholeLayout() {
        return layoutOf(Maps.transformValues(seats, Seat::feed));
    }

    Set<Entry> entriesOf(Map<Long, Feed> feeds) {
        Set<Entry> entries = new HashSet<>();
        feeds.forEach((viewer, feed) -> {
            Entry entry = entryOf(viewer, feed);
            if (entry != null) {
                entries.add(entry);
            }
        });
        return entries;
    }

    Map<Flow, Integer> highestRanks() {
        return seats.values().stream()
                .collect(Collectors.toMap(seat -> seat.feed().flow(), Seat::rank, Math::min));
    }

    /** The whole layout's entries by priority, and within that group by group. */
    List<Entry> byImportance() {
        List<Map.Entry<Long, Seat>> all = new ArrayList<>(seats.entrySet());
        all.sort(Map.Entry.comparingByValue(Comparator.comparingInt(Seat::rank)
                .thenComparingLong(seat -> seat.feed().address())));
        return all.stream()
                .map(seat -> entryOf(seat.getKey(), seat.getValue().feed()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Leaves out the viewers that need any of these, each until its seat changes. */
    void withhold(Set<Entry> entries, Set<Flow> flows) {
        withheld.clear();
        seats.forEach((viewer, seat) -> {
            Entry entry = entryOf(viewer, seat.feed());
            if (entry == null ? flows.contains(seat.feed().flow()) : entries.contains(entry)) {
                withheld.add(viewer);
            }
        });
    }

    /** A viewer without a port misses nothing. */
    LeftOut leftOut() {
        return LeftOut.newBuilder()
                .addAllViewers(withheld.stream().filter(ports::containsKey).toList())
                .build();
    }

    private @Nullable Entry entryOf(long viewer, Feed feed) {
        String port = ports.get(viewer);
        return port == null ? null : new Entry(port, feed.flow());
    }

    private Layout layoutOf(Map<Long, Feed> feeds) {
        Map<Flow, Feed> byFlow = new HashMap<>();
        feeds.values().forEach(feed -> byFlow.merge(feed.flow(), feed, DEARER));
        return new Layout(entriesOf(feeds), byFlow);
    }
}
