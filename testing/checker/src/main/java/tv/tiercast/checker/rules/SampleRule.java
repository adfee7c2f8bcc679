package tv.tiercast.checker.rules;

import static tv.tiercast.checker.replay.ReplayedSite.SETTLE_US;
import static tv.tiercast.checker.replay.ReplayedSite.SLACK_US;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import tv.tiercast.checker.history.LedgerSample;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Commit;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * A move that has been delivered is in every ledger that is read afterwards, if only as unconfirmed. An early cut need not
 * be. This stands in for {@link StorageRule} on real processes, whose receipts cannot be seen.
 */
final class SampleRule implements PromiseRule {
    private final ReplayedSite site;
    private final LongSet storedFirst = new LongOpenHashSet(0);

    SampleRule(ReplayedSite site) {
        this.site = site;
    }

    @Override
    public void onCommit(Commit commit) {
        if (!site.log().samples().isEmpty() && commit.kind().isOneRecord() && commit.kind() != Commit.Kind.CUT) {
            storedFirst.add(commit.version());
        }
    }

    @Override
    public void onEnd(long atUs) {
        for (LedgerSample sample : site.log().samples()) {
            site.judge(Check.SAMPLED_LEDGER);
            LongSet unconfirmed = new LongOpenHashSet(sample.getUnconfirmedList());
            site.table().viewers().stream()
                    .filter(viewer -> !unconfirmed.contains(viewer.id()) && hadMoved(viewer, sample))
                    .findFirst()
                    .ifPresent(viewer -> site.report(
                            Promise.DURABLE,
                            viewer,
                            sample.getSentUs(),
                            "its move was delivered, but the controllers have nothing of it after version "
                                    + sample.getVersion()));
        }
    }

    private boolean hadMoved(ReplayedViewer viewer, LedgerSample sample) {
        List<Place> places = viewer.delivered();
        Place before = Place.NOWHERE;
        Place now = Place.NOWHERE;
        for (Place place : places) {
            if (place.number() <= sample.getVersion()) {
                before = place;
                now = place;
            } else if (place.sinceUs() < sample.getSentUs() - SLACK_US) {
                now = place;
            } else if (place.sinceUs() < sample.getSentUs() + 2 * SETTLE_US && place.sameGroup(before)) {
                return false; // a read shows only the net effect, and the move back may have been stored already
            }
        }
        return !now.sameGroup(before) && storedFirst.contains(now.number());
    }
}
