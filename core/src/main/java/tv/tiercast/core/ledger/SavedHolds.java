package tv.tiercast.core.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Reservation;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * What a ledger remembers for its planner: the uplink's hold, and the recent refusals for budget. A refusal
 * reserves room for its priority until it lapses, or its viewer is admitted or leaves. Times are on the clock of
 * {@link Holds}.
 */
public final class SavedHolds {
    public static final long LIFE_MS = 10_000;

    /** Far more groups than any uplink could free in that time. */
    private static final int MAX_SIZE = 4096;

    private final Long2ObjectLinkedOpenHashMap<Reservation> byViewer = new Long2ObjectLinkedOpenHashMap<>(0);

    private Holds saved = Holds.getDefaultInstance();

    SavedHolds() {}

    SavedHolds(Holds message) {
        saved = savedPartOf(message);
        message.getReservationsList().forEach(this::add);
    }

    /** Without the reservations. It has no uplink hold until a planner has saved one. */
    public Holds saved() {
        return saved;
    }

    public static Holds savedPartOf(Holds message) {
        return message.toBuilder().clearReservations().clearClaimAges().build();
    }

    /** What {@link #saved} becomes by a record. */
    public static Holds savedAfter(Holds saved, SiteRecord record) {
        // Until a planner has tied the clock to its agent's site time, only the time of day moves it on.
        boolean adrift = saved.hasUplink() && (record.hasOwner() || !saved.hasSiteMs());
        long carriedMs = adrift ? saved.getNowMs() + Math.max(0, record.getWallMs() - saved.getWallMs()) : 0;
        Holds carried = record.hasOwner() && adrift
                ? saved.toBuilder()
                        .setNowMs(carriedMs)
                        .setWallMs(record.getWallMs())
                        .clearSiteMs()
                        .build()
                : saved;
        if (!record.hasHolds()) {
            return carried;
        }
        long nowMs = Math.max(carriedMs, record.getHolds().getNowMs());
        // A leader that has not heard the site repeats the saved time, which is no newer for that.
        boolean repeated = carried.hasSiteMs() && nowMs == carried.getNowMs();
        return record.getHolds().toBuilder()
                .setNowMs(nowMs)
                .setWallMs(repeated ? carried.getWallMs() : record.getWallMs())
                .clearReservations()
                .clearClaimAges()
                .build();
    }

    /** The lowest priority has nobody to keep room from. */
    public static Optional<Reservation> reservationFor(Refusal refusal, long atMs) {
        boolean forBudget = refusal.getReason() == Reason.BUDGET || refusal.getReason() == Reason.PRIORITY;
        if (!forBudget || !Priorities.isValid(refusal.getPriority()) || refusal.getPriority() == Priority.BASIC) {
            return Optional.empty();
        }
        return Optional.of(Reservation.newBuilder()
                .setViewer(refusal.getViewer())
                .setChannel(refusal.getChannel())
                .setPriority(refusal.getPriority())
                .setKbps(refusal.getNeededKbps())
                .setDevice(refusal.getDevice())
                .setLastLink(refusal.getLastLink())
                .setAtMs(atMs)
                .build());
    }

    public Collection<Reservation> reservationsAt(long nowMs) {
        return byViewer.isEmpty()
                ? List.of()
                : byViewer.values().stream()
                        .filter(reservation -> nowMs < reservation.getAtMs() + LIFE_MS)
                        .toList();
    }

    /** {@link Long#MAX_VALUE} if none is live. */
    public long nextLapseMs(long nowMs) {
        for (Reservation reservation : byViewer.values()) {
            if (nowMs < reservation.getAtMs() + LIFE_MS) {
                return reservation.getAtMs() + LIFE_MS;
            }
        }
        return Long.MAX_VALUE;
    }

    Holds toMessage() {
        return saved.toBuilder().addAllReservations(byViewer.values()).build();
    }

    private void add(Reservation reservation) {
        if (Priorities.isValid(reservation.getPriority())) {
            byViewer.putAndMoveToLast(reservation.getViewer(), reservation);
        }
    }

    /** An agent repeats a viewer's admitted request to get it a higher number or another priority. That does not replace a refused one. */
    private static boolean onlyRenumbers(Change change, Ledger before) {
        int slot = before.slotOf(change.getViewer());
        return slot != Ledger.NONE
                && before.requestKey(slot) == change.getRequestKey()
                && before.channel(slot) == change.getChannel();
    }

    /** Kept room goes with its viewer's priority. */
    private void follow(Change requested, Ledger before) {
        Reservation kept = byViewer.get(requested.getViewer());
        if (kept == null) {
            return;
        }
        Priority priority = Priorities.ofRank(Math.min(
                Priorities.rankOrLowest(requested.getPriority()),
                Priorities.leastRankOn(kept.getChannel(), before.budget().getTiers())));
        if (requested.getGone() || priority == Priority.BASIC || !onlyRenumbers(requested, before)) {
            byViewer.remove(requested.getViewer());
        } else {
            byViewer.put(
                    kept.getViewer(), kept.toBuilder().setPriority(priority).build());
        }
    }

    void apply(SiteRecord record, Ledger before) {
        for (int i = 0; i < record.getChangesCount() && !byViewer.isEmpty(); i++) {
            Change change = record.getChanges(i);
            if (change.getGone() || Priorities.isValid(change.getPriority())) {
                follow(change, before);
            }
        }
        for (int i = 0; i < record.getIdleLeavesCount(); i++) {
            byViewer.remove(record.getIdleLeaves(i).getViewer());
        }
        saved = savedAfter(saved, record);
        if (record.hasHolds()) {
            long nowMs = saved.getNowMs();
            record.getRefusalsList()
                    .forEach(refusal -> reservationFor(refusal, nowMs).ifPresent(this::add));
            while (!byViewer.isEmpty()
                    && (byViewer.size() > MAX_SIZE
                            || byViewer.get(byViewer.firstLongKey()).getAtMs() + LIFE_MS <= nowMs)) {
                byViewer.removeFirst();
            }
        }
    }
}
