package tv.tiercast.cli.rehearsal;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;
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

    /** A first audience has joined by then, and a machine that is always full must be warm in the end. */
    private static final Duration LONGEST_GIVING_WAY = Duration.ofMinutes(1);

    private static final Duration LOOK_EVERY = Duration.ofMillis(250);
    private static final int SPARE_LOOKS = 3;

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
                rehearse(credentials, cuts);
                cuts = LATER_CUTS;
            } catch (OperationFailedException e) {
                LOG.info("A rehearsal of cuts on a made-up site ended early, and will be repeated: {}", e.getMessage());
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    /** The first round waits for nothing, so that a cut's classes are loaded. The others wait while the machine is full. */
    private static void rehearse(Credentials credentials, int cuts) {
        Stopwatch begun = Stopwatch.createStarted();
        BooleanSupplier givesWay = () -> begun.elapsed().compareTo(LONGEST_GIVING_WAY) < 0;
        SpareTime spare = new SpareTime(SpareTime::threadsWaitNanos);
        int left = ShadowSite.play(credentials, cuts, true).cutsLeft();
        while (left > 0) {
            for (int looks = 0; looks < SPARE_LOOKS && givesWay.getAsBoolean(); ) {
                Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
                looks = spare.findsMachineFull() ? 0 : looks + 1;
            }
            left = ShadowSite.play(credentials, left, givesWay.getAsBoolean()).cutsLeft();
        }
    }
}
