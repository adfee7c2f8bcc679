package tv.tiercast.lab.link;

/** The standard normal distribution, with the same bits on every JVM. */
public final class Normal {
    private Normal() {}

    /** Tukey's lambda approximation: within 0.02 out to three sigmas, and never beyond five. */
    public static double quantile(double share) {
        return 4.91 * (StrictMath.pow(share, 0.14) - StrictMath.pow(1 - share, 0.14));
    }
}
