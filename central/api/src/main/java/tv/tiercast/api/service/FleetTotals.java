package tv.tiercast.api.service;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.ToLongFunction;

/** Adds up sites' figures. Many are an agent's own word, so one site's huge figure must not make a total negative. */
final class FleetTotals {
    private FleetTotals() {}

    /** The figures are unsigned, and the total stops at the largest {@code long}. */
    static <T> long sum(List<T> items, ToLongFunction<T> figure) {
        return items.stream()
                .mapToLong(figure)
                .map(each -> each < 0 ? Long.MAX_VALUE : each)
                .reduce(0, LongMath::saturatedAdd);
    }
}
