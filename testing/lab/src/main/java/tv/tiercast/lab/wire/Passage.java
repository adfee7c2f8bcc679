package tv.tiercast.lab.wire;

import java.util.concurrent.ThreadLocalRandom;

/** What happens to bytes going one way along a {@link Wire}. Blocked bytes arrive once it opens, as TCP's would. */
public record Passage(boolean blocked, double delayMs, double jitterMs) {
    public static final Passage CLEAR = new Passage(false, 0, 0);
    public static final Passage BLOCKED = new Passage(true, 0, 0);

    long drawDelayNanos() {
        return (long) ((delayMs + jitterMs * ThreadLocalRandom.current().nextDouble()) * 1e6);
    }

    public Passage plus(Passage other) {
        return new Passage(blocked || other.blocked, delayMs + other.delayMs, jitterMs + other.jitterMs);
    }
}
