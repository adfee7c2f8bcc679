package tv.tiercast.controller.site;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.story.FoldedStories;
import tv.tiercast.controller.story.StoryReplay;
import tv.tiercast.controller.story.ViewerHistory;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Makes a site's new snapshot and stories from the former ones and the steps since. Each replica folds by itself, away from
 * the shard's loop. That changes no answer, so replicas need not agree on when.
 */
final class Fold implements Runnable {
    /** @param flaw why the site's steps end early, if they do */
    @SuppressWarnings("ArrayRecordComponent")
    record Result(
            ByteString snapshot,
            FoldedStories stories,
            long[] viewers,
            @Nullable String flaw) {
        static Result of(Ledger ledger, ViewerHistory history, @Nullable String flaw) {
            SiteSnapshot snapshot = ledger.snapshot();
            if (flaw != null) {
                history.adopt(snapshot); // it may have had a part of the flawed step
            }
            FoldedStories stories = FoldedStories.of(history, snapshot);
            return new Result(snapshot.toByteString(), stories, stories.viewersWith(snapshot), flaw);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Fold.class);

    final int pages;
    final long epoch;
    final int knownMark;
    private final FoldedStories stories;
    private volatile @Nullable StoredChain chain;
    private volatile @Nullable Result result;

    Fold(StoredChain chain, long epoch, FoldedStories stories, int knownMark) {
        this.chain = chain;
        this.pages = chain.getDeliveredCount();
        this.epoch = epoch;
        this.stories = stories;
        this.knownMark = knownMark;
    }

    @Override
    public void run() {
        StoredChain steps = chain;
        if (steps == null) {
            return;
        }
        try {
            StoryReplay replay = new StoryReplay(stories);
            Rebuild rebuilt = new Rebuild(steps, replay);
            result = Result.of(rebuilt.delivered(), replay.history(), rebuilt.flaw());
        } catch (RuntimeException e) {
            // Stopping would stop every replica, and again at each start. The owner opens its site again.
            LOG.error("A site's fold has failed, and its steps are left out", e);
            long[] viewers = stories.viewersWith(SiteSnapshot.getDefaultInstance());
            result = new Result(steps.getSnapshot(), stories, viewers, e.toString());
        }
    }

    /** Lets go of its pages, though it may still wait in a queue. */
    void cancel() {
        chain = null;
    }

    /** Null until it has run. */
    @Nullable
    Result result() {
        return result;
    }
}
