package tv.tiercast.controller.story;

import tv.tiercast.core.chain.HiddenCuts;
import tv.tiercast.core.chain.Rebuild;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerDifference;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.KeptStep;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Brings a site's saved stories up to date, as a {@link Rebuild} goes through its delivered steps. */
public final class StoryReplay implements Rebuild.Watcher {
    private final ViewerHistory history = new ViewerHistory();
    private final FoldedStories saved;

    public StoryReplay(FoldedStories saved) {
        this.saved = saved;
    }

    public ViewerHistory history() {
        return history;
    }

    @Override
    public void onStart(SiteSnapshot snapshot) {
        history.load(saved, snapshot);
    }

    @Override
    public void onRecord(SiteRecord inRows, Ledger before) {
        history.add(inRows, ViewerHistory.notesOn(inRows, before), before.size());
    }

    /** A standby's cut, and requests that an earlier owner left stored, show in no record. */
    @Override
    public void onOpening(ChainStep opening, KeptStep delivered, Ledger before, Ledger opened) {
        long wallMs = delivered.getLoggedWallMs();
        if (before.owner().getEpoch() != 0
                && !delivered.getAfterLoss()) { // otherwise nobody knows when its viewers came
            SiteRecord cut = HiddenCuts.over(before, opening.getEndedCut());
            Ledger last = cut == null ? before : before.amendedBy(cut.getChangesList());
            if (cut != null) {
                onRecord(cut.toBuilder().setWallMs(wallMs).build(), before);
            }
            SiteRecord moves = SiteRecord.newBuilder()
                    .setVersion(opened.version())
                    .setWallMs(wallMs)
                    .addAllChanges(LedgerDifference.moves(last, opened))
                    .addAllRefusals(LedgerDifference.refusals(before, opened))
                    .build();
            history.add(moves, ViewerHistory.notesOn(moves, before), opened.size());
        }
        history.adopt(opening.getOpening());
    }
}
