package tv.tiercast.relay.play;

import java.util.List;
import java.util.function.BiConsumer;

/** The threads among which a tick's sending is shared. The relay's loop is one of them, and does nothing else until all are done. */
public interface Senders {
    /** Runs the job once for each item, with an array of {@link Showings#SCRATCH_BYTES} that is its thread's own. The job must not throw. */
    <T> void share(List<T> items, BiConsumer<T, byte[]> job);
}
