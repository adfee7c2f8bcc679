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

    /** Enough to link all of a cut's code and compile its loops. More would take cores from the first audience. */
    private static final int CUTS = 40;

    /** Later rehearsals compile the rest, and mend what the compiler has thrown away since. */
    private static final Duration PAUSE = Duration.ofMinutes(5);

    /** A smaller machine begins with the pause. */
    private static final int LEAST_CORES_TO_BEGIN = 3;

    private Rehearsals() {}

    public static void begin(Credentials credentials) {
        Thread thread = new Thread(() -> repeat(credentials), "rehearsals");
        thread.setDaemon(true);
        thread.start();
    }

    private static void repeat(Credentials credentials) {
        if (Runtime.getRuntime().availableProcessors() < LEAST_CORES_TO_BEGIN) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        while (true) {
            try {
                ShadowSite.play(credentials, CUTS);
            } catch (OperationFailedException e) {
                LOG.info("A rehearsal of cuts on a made-up site ended early, and will be repeated: {}", e.getMessage());
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }
}
