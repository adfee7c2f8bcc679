package tv.tiercast.api.wire;

import java.math.BigDecimal;

/** Rates as people read them. */
public final class Units {
    private Units() {}

    /** In Mbit/s, exactly and without trailing zeros. */
    public static String mbps(long kbps) {
        return BigDecimal.valueOf(kbps, 3).stripTrailingZeros().toPlainString();
    }

    public static double roundedScore(double score) {
        return (double) Math.round(score * 100) / 100;
    }
}
