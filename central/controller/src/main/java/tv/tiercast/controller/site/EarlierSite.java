package tv.tiercast.controller.site;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.controller.story.FoldedStories;
import tv.tiercast.controller.story.StoryReplay;
import tv.tiercast.controller.story.ViewerHistory;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.chain.UncountedChain;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * The one converter of what earlier releases have stored of a site. It turns their images into today's, and replays their
 * log entries with the ledgers that those need. It is dropped at the site's first entry in today's format.
 */
final class EarlierSite {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierSite.class);

    /** Of a placing, in an image. */
    private static final int NUMBERS = 4;

    /** With {@link #moves}, while records of 0.6.0 or earlier are applied to it. */
    private @Nullable Ledger ledger;

    private ViewerHistory moves = new ViewerHistory();
    private @Nullable UncountedChain uncounted;

    /** An image in today's format. Up to 0.6.0 one had a ledger, and in 0.7.0 a ledger and a tail. */
    static SiteImage converted(SiteImage image) {
        if (image.getKept().hasFacts()) {
            return image;
        }
        SiteSnapshot base = image.hasKept() ? image.getKept().getChain().getBase() : image.getLedger();
        SavedStories.Builder stories = SavedStories.newBuilder().addAllRows(image.getHistoryList());
        if (image.getPlacingsCount() == NUMBERS * base.getViewerCount()) {
            stories.setPlacings(packed(image.getPlacingsList()));
        }
        return image.toBuilder()
                .setKept(
                        image.hasKept()
                                ? UncountedChain.converted(image.getKept())
                                : new ChainKeeper(Ledger.fromSnapshot(base)).toMessage())
                .setStories(stories)
                .addAllKnown(Longs.asList(FoldedStories.of(stories.build()).viewersWith(base)))
                .build();
    }

    /**
     * Applies a record that a controller of 0.6.0 or earlier has planned. The keeper lacks it until {@link #handOver}.
     *
     * @param onBudget hears of the former budget and the new one, if the step has set one
     * @return false if it is rejected
     */
    boolean apply(
            SiteStep step,
            SiteRecord record,
            ChainKeeper keeper,
            FoldedStories stories,
            BiConsumer<Budget, Budget> onBudget) {
        if (ledger == null) {
            StoryReplay replay = new StoryReplay(stories);
            ledger = new Rebuild(keeper.stored(), replay).delivered();
            moves = replay.history();
        }
        Budget before = ledger.budget();
        Ledger next = step.hasAdopted() ? Ledger.fromSnapshot(step.getAdopted()) : ledger;
        int[] notes = ViewerHistory.notesOn(record, next);
        try {
            next.apply(record);
        } catch (RejectedRecordException e) {
            LOG.warn("An earlier release's record is rejected, as it was then: {}", e.getMessage());
            return false;
        }
        ledger = next;
        if (step.hasAdopted()) {
            moves.adopt(step.getAdopted());
        }
        moves.add(record, notes, next.size());
        if (step.hasAdopted() || record.hasBudget()) {
            onBudget.accept(before, next.budget());
        }
        return true;
    }

    /** Gives up what {@link #apply} has made, if anything. */
    void handOver(BiConsumer<ChainKeeper, Fold.Result> site) {
        if (ledger != null) {
            site.accept(new ChainKeeper(ledger), Fold.Result.of(ledger, moves, null));
            ledger = null;
            moves = new ViewerHistory();
            uncounted = null;
        }
    }

    /** Replays an append that 0.7.0 has logged. */
    SiteReceipt append(SiteAppend append, ChainKeeper keeper, Function<SiteAppend, SiteReceipt> store) {
        if (uncounted == null) {
            uncounted = new UncountedChain(keeper);
        }
        return uncounted.append(append, store);
    }

    private static ByteString packed(List<Long> numbers) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (long number : numbers) {
                output.writeSInt64NoTag(number);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }
}
