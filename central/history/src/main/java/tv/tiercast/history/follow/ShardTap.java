package tv.tiercast.history.follow;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import tv.tiercast.controller.operator.Chronicler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.EndedCut;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.runtime.SiteSet;

/**
 * All that the history does on the shards' loops: it queues what it hears, without a lock and without waking anyone. When
 * the queue is full it drops notes. A site whose records have been missed, for that or any other cause, is copied anew.
 */
final class ShardTap implements Chronicler {
    /** In changes, refusals and sites. A shortage at all sites of 2 million viewers fits, with a burst of requests. */
    private static final long MAX_QUEUED = 6_000_000;

    /** A burst is over sooner. A controller that dies loses what it has put off, and the other two have that. */
    private static final long LONGEST_PUT_OFF_MS = 30_000;

    private static final long BUSY_FOR_MS = 500;

    private static final int COPIED_VIEWERS_PER_TICK = 50_000;
    private static final long NOT_FOLLOWED = -1;

    private record Note(int weight, Consumer<FleetFollower> news) {}

    private final Queue<Note> notes = new ConcurrentLinkedQueue<>();
    private final AtomicLong queued = new AtomicLong();
    private final AtomicBoolean dropped = new AtomicBoolean();
    private final Map<Integer, Long> lastSecondByShard = new ConcurrentHashMap<>();

    /** By site, the version that its follower will have once it has read the queue. */
    private final AtomicLongArray versions = new AtomicLongArray(SiteSet.MAX_SITE + 1);

    private volatile long newestTickMs;
    private volatile long busyMs = Long.MIN_VALUE / 2;

    @Override
    public void onRecord(SiteRecord record, long loggedWallMs) {
        int site = record.getSite();
        long parent = record.getParent() == 0 ? record.getVersion() - 1 : record.getParent();
        boolean followed = versions.get(site) == parent && offerRecord(record, loggedWallMs);
        if (!followed || !versions.compareAndSet(site, parent, record.getVersion())) {
            versions.set(site, NOT_FOLLOWED);
        }
    }

    @Override
    public void onOpening(SiteSnapshot opening, EndedCut endedCut, boolean afterLoss, long loggedWallMs) {
        int site = opening.getSite();
        boolean followed = versions.get(site) != NOT_FOLLOWED
                && offer(
                        1 + opening.getViewerCount() + endedCut.getPlacesCount(),
                        at(site, follower -> follower.onOpening(opening, endedCut, afterLoss, loggedWallMs)));
        versions.set(site, followed ? opening.getVersion() : NOT_FOLLOWED);
    }

    @Override
    public boolean wantsNews() {
        return true;
    }

    @Override
    public void onAlarm(int site, String name, boolean stands, long loggedWallMs) {
        offer(1, fleet -> fleet.site(site).onAlarm(name, stands, loggedWallMs));
    }

    @Override
    public void onRefusalsMissed(int site, long loggedWallMs) {
        offer(1, fleet -> fleet.onRowsLost(site, loggedWallMs));
    }

    @Override
    public void onLocalRefusal(int site, Refusal refusal, long refusedWallMs, long loggedWallMs) {
        offer(1, fleet -> fleet.site(site).onLocalRefusal(refusal, refusedWallMs, loggedWallMs));
    }

    @Override
    public void onTick(ShardView view, long wallMs, boolean hasQuorum, boolean leading) {
        newestTickMs = wallMs;
        if (view.isBusy()) {
            busyMs = wallMs;
        }
        int shard = view.shard();
        Long second = wallMs / 1000;
        if (second.equals(lastSecondByShard.put(shard, second))) {
            return;
        }
        List<SiteSecond> seconds = new ArrayList<>();
        int copied = 0;
        for (SiteView site : view.sites()) {
            Ledger ledger = site.ledger();
            if (versions.get(ledger.site()) != ledger.version()) {
                if (copied < COPIED_VIEWERS_PER_TICK && queued.get() < MAX_QUEUED / 2) {
                    copy(ledger);
                }
                copied += 1 + ledger.size();
            }
            seconds.add(SiteSecond.of(view, site));
        }
        ShardSecond look = new ShardSecond(wallMs, view.lineup(), seconds, hasQuorum, leading, copied > 0);
        offer(1 + seconds.size(), fleet -> fleet.onSecond(shard, look));
    }

    /** Whether the shards need the cores. */
    boolean areShardsBusy() {
        return Math.abs(newestTickMs - busyMs) <= BUSY_FOR_MS;
    }

    /** Whether a follower that has read up to this time of day should leave the rest for later. */
    boolean isPutOff(long readMs) {
        return areShardsBusy() && Math.abs(newestTickMs - readMs) < LONGEST_PUT_OFF_MS && queued.get() < MAX_QUEUED / 2;
    }

    /** Hands the oldest note on, if there is one. */
    boolean tell(FleetFollower follower) {
        Note note = notes.poll();
        if (note != null) {
            queued.addAndGet(-note.weight);
            note.news.accept(follower);
        }
        return note != null;
    }

    /** A follower that fails is out of step with its site. */
    private Consumer<FleetFollower> at(int site, Consumer<SiteFollower> step) {
        return fleet -> {
            try {
                step.accept(fleet.site(site));
            } catch (RuntimeException e) {
                versions.set(site, NOT_FOLLOWED);
                throw e;
            }
        };
    }

    private boolean offerRecord(SiteRecord record, long loggedWallMs) {
        byte[] encoded = record.toByteArray(); // a backlog of these is far less work for the collector
        return offer(
                1 + record.getChangesCount() + record.getRefusalsCount(),
                at(record.getSite(), follower -> follower.onRecord(decoded(encoded), loggedWallMs)));
    }

    private static SiteRecord decoded(byte[] record) {
        try {
            return SiteRecord.parseFrom(record);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void copy(Ledger ledger) {
        Ledger copy = new Ledger(ledger);
        if (offer(1, fleet -> fleet.site(copy.site()).startFrom(copy))) {
            versions.set(copy.site(), ledger.version());
        }
    }

    private boolean offer(int weight, Consumer<FleetFollower> news) {
        if (queued.get() + weight > MAX_QUEUED) {
            dropped.set(true);
            return false;
        }
        if (dropped.get() && dropped.getAndSet(false)) {
            notes.add(new Note(0, FleetFollower::onRowsLost));
        }
        queued.addAndGet(weight);
        notes.add(new Note(weight, news));
        return true;
    }
}
