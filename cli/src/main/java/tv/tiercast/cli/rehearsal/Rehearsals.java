package tv.tiercast.cli.rehearsal;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;

/**
 * Plays a {@link ShadowSite} when a process starts, and now and then for as long as it runs. A real cut may come weeks
 * after the start, and the daily work neither links nor compiles its code. See journal/rehearsing-a-cut.md.
 */
public final class Rehearsals {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);

    /** The JVM compiles a method after about 200 calls. */
    private static final int FIRST_CUTS = 300;

    /** These mend what the compiler has thrown away since. */
    private static final int LATER_CUTS = 60;

    private static final Duration PAUSE = Duration.ofMinutes(5);

    /**
     * Saves 4 s of CPU at the start and 20 MB, but makes a first cut five times slower. The lab sets it where all of a
     * run's nodes share a few cores.
     */
    private static final String NEVER = "tiercast.noRehearsals";

    private Rehearsals() {}

    public static void begin(Credentials credentials) {
        if (Boolean.getBoolean(NEVER)) {
            return;
        }
        Thread thread = new Thread(() -> repeat(credentials), "rehearsals");
        thread.setDaemon(true);
        thread.start();
    }

    private static void repeat(Credentials credentials) {
        int cuts = FIRST_CUTS;
        while (true) {
            try {
                ShadowSite.play(credentials, cuts);
                cuts = LATER_CUTS;
            } catch (OperationFailedException e) {
                LOG.info("A rehearsal of cuts on a made-up site ended early, and will be repeated: {}", e.getMessage());
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }
}
