package tv.tiercast.history.feed;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.history.feed.wire.AlarmChange;
import tv.tiercast.history.feed.wire.DeliveredOpening;
import tv.tiercast.history.feed.wire.DeliveredStep;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.OwnRefusal;
import tv.tiercast.history.feed.wire.ShardLook;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.SiteSet;

/**
 * All that the history does on the shards' loops: it notes what it hears in the {@link Spool} of one recorder. That has a
 * ledger of its own for each site. If it has missed a site's steps, for any cause, it is sent a copy of the site.
 */
public final class ShardTap implements Chronicler {
    private static final int COPIED_VIEWERS_PER_TICK = 50_000;

    /** In a ledger or its parsed snapshot. */
    private static final long BYTES_PER_VIEWER = 100;

    private static final long NOT_FOLLOWED = -1;

    private final Spool spool;
    private final Map<Integer, Long> lastSecondByShard = new ConcurrentHashMap<>();

    /** By site, the version that the recorder will have once it has read the spool. */
    private final AtomicLongArray versions = new AtomicLongArray(SiteSet.MAX_SITE + 1);

    private volatile @Nullable Lineup sentLineup;

    /** It is {@code midway} if the shards have run before it, so that it has missed the start of every site. */
    public ShardTap(Spool spool, boolean midway) {
        this.spool = spool;
        for (int site = 0; midway && site < versions.length(); site++) {
            onLost(site);
        }
    }

    /** The recorder's ledger of this site is out of step. Any thread may call it. */
    public void onLost(int site) {
        versions.set(site, NOT_FOLLOWED);
    }

    @Override
    public void onRecord(StoredStep record, long lateWallMs, long loggedWallMs) {
        int site = record.site();
        ByteString step = record.bytes();
        boolean followed = versions.get(site) == record.parent()
                && spool.offerLater(
                        step.size(),
                        () -> FeedNote.newBuilder()
                                .setRecord(DeliveredStep.newBuilder()
                                        .setSite(site)
                                        .setStep(step)
                                        .setLateWallMs(lateWallMs)
                                        .setLoggedWallMs(loggedWallMs)));
        if (!followed || !versions.compareAndSet(site, record.parent(), record.version())) {
            onLost(site);
        }
    }

    @Override
    public void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedWallMs) {
        int site = opening.getSite();
        boolean followed = versions.get(site) != NOT_FOLLOWED
                && spool.offerLater(
                        BYTES_PER_VIEWER * (opening.getViewerCount() + endedCut.getPlacesCount()),
                        () -> FeedNote.newBuilder()
                                .setOpening(DeliveredOpening.newBuilder()
                                        .setOpening(opening)
                                        .setEndedCut(endedCut)
                                        .setAfterLoss(afterLoss)
                                        .setLoggedWallMs(loggedWallMs)));
        versions.set(site, followed ? opening.getVersion() : NOT_FOLLOWED);
    }

    @Override
    public boolean wantsNews() {
        return true;
    }

    @Override
    public void onAlarm(int site, String name, boolean stands, long loggedWallMs) {
        spool.offer(FeedNote.newBuilder()
                .setAlarm(AlarmChange.newBuilder()
                        .setSite(site)
                        .setName(name)
                        .setStands(stands)
                        .setLoggedWallMs(loggedWallMs)));
    }

    @Override
    public void onRefusalsMissed(int site, long loggedWallMs) {
        spool.offer(FeedNote.newBuilder()
                .setRefusal(OwnRefusal.newBuilder().setSite(site).setLoggedWallMs(loggedWallMs)));
    }

    @Override
    public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {
        spool.offer(FeedNote.newBuilder()
                .setRefusal(OwnRefusal.newBuilder()
                        .setSite(site)
                        .setRefusal(refusal)
                        .setRefusedWallMs(refusedWallMs)
                        .setLoggedWallMs(loggedWallMs)));
    }

    @Override
    public void onTick(ShardView view, long wallMs, boolean hasQuorum, boolean leading) {
        Long second = wallMs / 1000;
        if (second.equals(lastSecondByShard.put(view.shard(), second)) || !hasSent(view.lineup())) {
            return;
        }
        ShardLook.Builder look = ShardLook.newBuilder()
                .setShard(view.shard())
                .setWallMs(wallMs)
                .setHasQuorum(hasQuorum)
                .setLeading(leading)
                .setBusy(view.isBusy());
        int copied = 0;
        for (SiteView site : view.sites()) {
            SiteFacts facts = site.facts();
            if (versions.get(facts.site()) != facts.version()) {
                boolean sent = copied < COPIED_VIEWERS_PER_TICK && !spool.isHalfFull() && copy(site.stored());
                versions.set(facts.site(), sent ? facts.version() : NOT_FOLLOWED);
                copied += 1 + facts.viewers();
                look.setMissedRecords(look.getMissedRecords() || facts.version() > 0); // a new site has had none
            }
            look.addSites(SiteLooks.at(site));
        }
        spool.offer(FeedNote.newBuilder().setLook(look));
    }

    @SuppressWarnings("ReferenceEquality") // a lineup is replaced when anything changes
    private boolean hasSent(Lineup lineup) {
        if (lineup != sentLineup
                && spool.offerLater(
                        0, // the controller holds it anyway
                        () -> FeedNote.newBuilder()
                                .setCatalog(lineup.config().toBuilder().clearSites()))) {
            sentLineup = lineup;
        }
        return sentLineup != null;
    }

    private boolean copy(StoredChain stored) {
        return spool.offerLater(
                stored.getSerializedSize(), () -> FeedNote.newBuilder().setCopy(stored));
    }
}
