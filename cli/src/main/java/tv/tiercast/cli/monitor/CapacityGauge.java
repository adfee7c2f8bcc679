package tv.tiercast.cli.monitor;

import java.util.Locale;

/** One way of telling what an uplink can carry. One thread uses it. */
interface CapacityGauge {
    /** For a link that is up, and has no known limit. */
    long UNLIMITED = Long.MAX_VALUE;

    /** A rate, with its grounds in words, such as "eth0 is shaped to 300 Mbit/s". One in doubt may be out of date. */
    record Reading(long kbps, String grounds, boolean inDoubt) {
        Reading(long kbps, String grounds) {
            this(kbps, grounds, false);
        }
    }

    /** The first reading. Throws if there is none to be had, since the settings are then likely to be wrong. */
    Reading first();

    /** Waits until the link may have changed, and reads it. */
    Reading next() throws InterruptedException;

    static String rate(long kbps) {
        return kbps % 1000 == 0
                ? String.format(Locale.ROOT, "%,d Mbit/s", kbps / 1000)
                : String.format(Locale.ROOT, "%,d kbit/s", kbps);
    }
}
