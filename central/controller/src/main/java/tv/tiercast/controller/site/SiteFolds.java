package tv.tiercast.controller.site;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.story.FoldedStories;
import tv.tiercast.controller.story.KnownViewers;
import tv.tiercast.controller.wire.LogFlaw;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.StoredStep;

/**
 * Keeps one site's bytes short, and holds what only a {@link Fold} brings up to date: its stories, and whether its log is sound.
 *
 * <p>A burst brings many sites' folds due together, just when the cores are needed. So a fold that is due waits for some tens
 * of seconds, which differ by site, unless the steps meanwhile double. If they double again, the folding thread has fallen
 * behind, and the shard's loop folds the site itself. That bounds every replica's memory, and every grant.
 */
final class SiteFolds {
    /** A fold costs some time for each viewer, and a reader for each step. With a step for each viewer, the two are alike. */
    private static final long DUE_BYTES_PER_VIEWER = 128;

    private static final long LEAST_DUE_BYTES = 16 << 10;
    private static final long MOST_DUE_BYTES = 1 << 20;

    /** A small site may write this much between two ticks without holding up its shard. */
    private static final long LEAST_BOUND_BYTES = 256 << 10;

    private static final int MOST_COPIES = 32;
    private static final long LEAST_WAIT_MS = 10_000;
    private static final long WAIT_SPREAD_MS = 30_000;

    /** A quiet site is folded too, so that a flaw in its log is found. */
    private static final long OLDEST_STEP_MS = 300_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final ChainKeeper keeper;
    private final KnownViewers known = new KnownViewers();
    private FoldedStories stories;
    private LogFlaw flaw;
    private @Nullable Fold running;
    private long foldAtMs = NEVER;

    /** The image is in today's format. */
    SiteFolds(ChainKeeper keeper, SiteImage image) {
        this.keeper = keeper;
        this.stories = FoldedStories.of(image.getStories());
        this.flaw = image.getFlaw();
        long[] viewers = new long[image.getKnownCount()];
        Arrays.setAll(viewers, image::getKnown);
        known.load(viewers);
    }

    /** The keeper has no steps beyond this fold. */
    SiteFolds(ChainKeeper keeper, Fold.Result folded) {
        this.keeper = keeper;
        this.stories = folded.stories();
        this.flaw = LogFlaw.getDefaultInstance();
        known.load(folded.viewers());
    }

    void saveTo(SiteImage.Builder image) {
        image.setStories(stories.saved());
        known.saveTo(image::addKnown);
        if (flaw.getEpoch() != 0) {
            image.setFlaw(flaw);
        }
    }

    FoldedStories stories() {
        return stories;
    }

    /** Whether the site's ledger, tail or stories have this viewer. It may err only by saying yes. */
    boolean mayKnow(long viewer) {
        boolean[] inTail = {false};
        keeper.tail().forEach(step -> step.forEachViewer(named -> inTail[0] |= named == viewer));
        return inTail[0] || known.contains(viewer);
    }

    /** Whether its owner must open it again, since no rebuild reaches what that has delivered. */
    boolean isFlawed() {
        return flaw.getEpoch() != 0 && flaw.getEpoch() == keeper.granted().getEpoch();
    }

    long flawFoundWallMs() {
        return flaw.getFoundWallMs();
    }

    void onDelivered(StoredStep step) {
        known.add(step);
    }

    /** Begins a fold if its time has come, and takes one that has ended. Returns the flaw that it has found, if any. */
    @Nullable
    String tick(Executor folder, long nowMs, long wallMs) {
        long bytes = keeper.unfoldedBytes();
        if (running == null && bytes > 0) {
            long waitMs = LEAST_WAIT_MS + spread(WAIT_SPREAD_MS) + (bytes > dueBytes() ? 0 : OLDEST_STEP_MS);
            foldAtMs = Math.min(foldAtMs, nowMs + waitMs);
            if (nowMs >= foldAtMs || bytes > 2 * dueBytes() || keeper.unfoldedCopies() > MOST_COPIES) {
                folder.execute(begin());
            }
        }
        return takeResult(wallMs);
    }

    /** Follows each append. Returns as {@link #tick} does. */
    @Nullable
    String keepWithinBound(long wallMs) {
        if (!isPastBound()) {
            return null;
        }
        String found = takeResult(wallMs);
        if (isPastBound()) {
            begin().run();
            found = takeResult(wallMs);
        }
        return found;
    }

    private boolean isPastBound() {
        return keeper.unfoldedBytes() > Math.max(LEAST_BOUND_BYTES, 4 * dueBytes());
    }

    private long dueBytes() {
        long usual = Longs.constrainToRange(
                DUE_BYTES_PER_VIEWER * keeper.delivered().viewers(), LEAST_DUE_BYTES, MOST_DUE_BYTES);
        return usual * 3 / 4 + spread(usual / 2);
    }

    /** The site's own share of a range. */
    private long spread(long range) {
        return range * (keeper.delivered().site() * 37L % 101) / 101;
    }

    private Fold begin() {
        if (running != null) {
            running.cancel();
        }
        foldAtMs = NEVER;
        running = new Fold(keeper.beginFold(), keeper.delivered().owner().getEpoch(), stories, known.mark());
        return running;
    }

    private @Nullable String takeResult(long wallMs) {
        Fold fold = running;
        Fold.Result result = fold == null ? null : fold.result();
        if (fold == null || result == null) {
            return null;
        }
        running = null;
        keeper.endFold(fold.pages, result.snapshot());
        stories = result.stories();
        known.replace(fold.knownMark, result.viewers());
        if (result.flaw() != null) {
            flaw = LogFlaw.newBuilder()
                    .setEpoch(fold.epoch)
                    .setFoundWallMs(wallMs)
                    .build();
        }
        return result.flaw();
    }
}
