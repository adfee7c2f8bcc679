package tv.tiercast.checker.replay;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** A rate for each link of a site, by the numbers of its {@link Branches}. */
public final class ByLink {
    private final long[] kbps;

    private ByLink(long[] kbps) {
        this.kbps = kbps;
    }

    public static ByLink of(int links, IntToLongFunction kbps) {
        long[] all = new long[links];
        Arrays.setAll(all, kbps);
        return new ByLink(all);
    }

    public int links() {
        return kbps.length;
    }

    public long kbps(int link) {
        return kbps[link];
    }

    public ByLink with(ByLink other, LongBinaryOperator each) {
        return of(kbps.length, link -> each.applyAsLong(kbps[link], other.kbps[link]));
    }

    public boolean isAnywhereBelow(ByLink other) {
        for (int link = 0; link < kbps.length; link++) {
            if (kbps[link] < other.kbps[link]) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ByLink rates && Arrays.equals(kbps, rates.kbps);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(kbps);
    }
}
