package tv.tiercast.lab.synthetic;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/** One site's steps on their way to the controllers. Each is timed from its first sending, whatever repeats follow. */
final class TimedStores {
    private record Sent(long version, long atNanos) {}

    private final Queue<Sent> unstored = new ArrayDeque<>();
    private long newestVersion;

    void onSent(long version, long atNanos) {
        if (version > newestVersion) {
            newestVersion = version;
            unstored.add(new Sent(version, atNanos));
        }
    }

    /** Passes on when each step through this version was sent. */
    void onStored(long version, LongConsumer sentNanos) {
        while (!unstored.isEmpty() && unstored.element().version <= version) {
            sentNanos.accept(unstored.remove().atNanos);
        }
    }

    int size() {
        return unstored.size();
    }
}
