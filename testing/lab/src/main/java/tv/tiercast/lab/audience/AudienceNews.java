package tv.tiercast.lab.audience;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The newest word from the audience's shares, for a runner that polls. Any thread may read it. */
public final class AudienceNews implements AudienceCoordinator.Listener {
    private static final long TREND_MS = 20_000;

    private final Deque<Long> recentPending = new ArrayDeque<>();
    private volatile @Nullable Map<Integer, Long> needKbpsBySite;
    private volatile @Nullable AudienceProgress progress;
    private volatile @Nullable String lostShare;
    private volatile boolean finished;

    /** Whether the whole first audience has joined. */
    public boolean ready() {
        return needKbpsBySite != null;
    }

    /** Known once the audience is {@link #ready}. */
    public Map<Integer, Long> needKbpsBySite() {
        return Objects.requireNonNull(needKbpsBySite);
    }

    public @Nullable AudienceProgress progress() {
        return progress;
    }

    /** Whether every share has been heard from, and no request is unsettled. */
    public boolean quiet() {
        AudienceProgress newest = progress;
        return newest != null && newest.pending() == 0;
    }

    /** Whether fewer requests are unsettled than some 20 s ago. */
    public synchronized boolean draining() {
        return !recentPending.isEmpty() && recentPending.getLast() < recentPending.getFirst();
    }

    /** A share that went away before it had finished. */
    public @Nullable String lostShare() {
        return lostShare;
    }

    public boolean finished() {
        return finished;
    }

    @Override
    public synchronized void onProgress(AudienceProgress newest) {
        progress = newest;
        recentPending.add(newest.pending());
        if (recentPending.size() > TREND_MS / AudienceCoordinator.PROGRESS_EVERY_MS) {
            recentPending.remove();
        }
    }

    @Override
    public void onReady(Map<Integer, Long> needs) {
        needKbpsBySite = needs;
    }

    @Override
    public void onFinished() {
        finished = true;
    }

    @Override
    public void onLost(String share) {
        lostShare = share;
    }
}
