package tv.tiercast.agent.viewer;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;

/** The requests that have not been sent yet, by priority and then by arrival. Leaves go with the highest, as they free room. */
final class WaitingRequests {
    private final List<ArrayDeque<PendingRequest>> byRank = Stream.generate(() -> new ArrayDeque<PendingRequest>(0))
            .limit(Priorities.COUNT)
            .toList();
    private int size;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(PendingRequest ask) {
        byRank.get(rankOf(ask)).add(ask);
        size++;
    }

    /** The one that goes next. */
    @Nullable
    PendingRequest peek() {
        for (ArrayDeque<PendingRequest> line : byRank) {
            if (!line.isEmpty()) {
                return line.peek();
            }
        }
        return null;
    }

    /** Removes the one that would go last, if its priority is lower than this one's. */
    @Nullable
    PendingRequest pollBelow(PendingRequest ask) {
        for (int rank = Priorities.COUNT - 1; rank > rankOf(ask); rank--) {
            if (!byRank.get(rank).isEmpty()) {
                size--;
                return byRank.get(rank).removeLast();
            }
        }
        return null;
    }

    /** It looks from the end of the request's line. */
    void removeRecent(PendingRequest ask) {
        size -= byRank.get(rankOf(ask)).removeLastOccurrence(ask) ? 1 : 0;
    }

    /** Goes through them in order, for as long as {@code goOn} says. */
    void removeIf(Predicate<PendingRequest> done, BooleanSupplier goOn) {
        for (ArrayDeque<PendingRequest> line : byRank) {
            for (Iterator<PendingRequest> asks = line.iterator(); asks.hasNext() && goOn.getAsBoolean(); ) {
                if (done.test(asks.next())) {
                    asks.remove();
                    size--;
                }
            }
        }
    }

    void forEach(Consumer<PendingRequest> action) {
        byRank.forEach(line -> line.forEach(action));
    }

    void clear() {
        byRank.forEach(ArrayDeque::clear);
        size = 0;
    }

    private static int rankOf(PendingRequest ask) {
        return ask.isLeave() ? 0 : Priorities.rankOrLowest(ask.priority);
    }
}
