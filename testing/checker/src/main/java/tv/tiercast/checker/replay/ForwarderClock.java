package tv.tiercast.checker.replay;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import tv.tiercast.checker.history.SiteEvent;

/**
 * Turns the time stamps of one site's forwarder into lab time, so that a slow watcher does not make the
 * forwarder look late. The offset is that of the quickest message within about a minute, before or
 * after, which also follows a drifting clock. So it must see all the site's events before it is asked.
 */
public final class ForwarderClock {
    private static final long PERIOD_US = 30_000_000;

    private final Long2LongOpenHashMap offsetsUs = new Long2LongOpenHashMap();
    private int lives;

    public ForwarderClock() {
        offsetsUs.defaultReturnValue(Long.MAX_VALUE);
    }

    public void observe(SiteEvent event) {
        if (event.hasForwarderUp() && !event.getForwarderUp()) {
            lives++;
        } else if (event.hasDelivery() || event.hasCounters()) {
            long stampUs = event.hasDelivery()
                    ? event.getDelivery().getAtUs()
                    : event.getCounters().getAtUs();
            long key = key(lives, stampUs);
            offsetsUs.put(key, Math.min(offsetsUs.get(key), event.getAtUs() - stampUs));
        }
    }

    /** {@code life} is how often the forwarder had been lost by then, since its clock may have started anew. */
    long toLabUs(int life, long stampUs) {
        long key = key(life, stampUs);
        return stampUs + Math.min(offsetsUs.get(key), Math.min(offsetsUs.get(key - 1), offsetsUs.get(key + 1)));
    }

    private static long key(int life, long stampUs) {
        return ((long) life << 40) + stampUs / PERIOD_US;
    }
}
