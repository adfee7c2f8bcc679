package tv.tiercast.forwarder;

import tv.tiercast.forwarder.plane.Arrivals;

/**
 * All that a site has lost at the load that a cut has left it. A TCP download overflows its queue every few seconds, whatever room
 * TV leaves it, so a few quiet seconds prove no cure.
 */
final class Relapses {
    /** One gap, as in a ring's protection, is shorter. */
    private static final int APART_TICKS = 10;

    /** Long enough for a lasting loss to be found, and given a cut of its own. */
    private static final int OLDEST_TICKS = CongestionGauge.Window.LONG.ticks();

    private final LossTally tally = new LossTally();
    private int ticks;
    private int firstTick;
    private int lastTick;

    void add(Arrivals arrivals, boolean losing) {
        tally.add(arrivals);
        ticks++;
        if (losing) {
            firstTick = firstTick == 0 ? ticks : firstTick;
            lastTick = ticks;
        }
    }

    /** The share of the packets that is lost; 0 until loss has come more than once. */
    double share() {
        return lastTick - firstTick > APART_TICKS && ticks - firstTick > OLDEST_TICKS
                ? tally.sum().share()
                : 0;
    }
}
