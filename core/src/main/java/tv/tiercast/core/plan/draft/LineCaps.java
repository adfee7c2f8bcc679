package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import tv.tiercast.core.link.LinkState;

/**
 * What {@link LineLimits} have taken off viewers' link states, and whose raises they have put off. Both end with the first survey
 * that has seen their record.
 */
final class LineCaps {
    private enum Kind {
        GIVES_WAY,
        /** Its own link lowers it anyway, and stays the reason. */
        FALLS,
        /** It has no wish to move, up or down. */
        STAYS
    }

    private record Cap(int kbps, Kind kind) {
        int applyTo(int link) {
            return switch (kind) {
                case GIVES_WAY -> LinkState.crowdedTo(link, kbps);
                case FALLS -> LinkState.atMost(link, kbps);
                case STAYS ->
                    !LinkState.isFresh(link) || LinkState.ceilingKbps(link) < kbps
                            ? link
                            : LinkState.of(kbps, 0, LinkState.THIN);
            };
        }
    }

    private final LongConsumer onChange;
    /** For the record being planned. A request does not go by the survey's states. */
    private final Long2IntOpenHashMap askersKbps = new Long2IntOpenHashMap(0);

    private final Long2ObjectOpenHashMap<Cap> caps = new Long2ObjectOpenHashMap<>(0);
    private final LongSet waiting = new LongOpenHashSet(0);

    /** Those that the record being planned has capped or put off. */
    private final LongList unplanned = new LongArrayList(0);

    /** For each of the others, the last record that did. A busy site always has some record that no survey has seen. */
    private final Long2LongMap versions = new Long2LongLinkedOpenHashMap(0);

    LineCaps(LongConsumer onChange) {
        this.onChange = onChange;
    }

    void onSurvey(long surveyedVersion) {
        versions.long2LongEntrySet().removeIf(entry -> {
            boolean seen = entry.getLongValue() <= surveyedVersion;
            if (seen) {
                caps.remove(entry.getLongKey());
                waiting.remove(entry.getLongKey());
                onChange.accept(entry.getLongKey());
            }
            return seen;
        });
    }

    void onPlanned(long plannedVersion) {
        unplanned.forEach((long viewer) -> versions.put(viewer, plannedVersion));
        unplanned.clear();
        askersKbps.clear();
    }

    int applyTo(long viewer, int link) {
        Cap cap = caps.isEmpty() ? null : caps.get(viewer);
        return cap == null ? link : cap.applyTo(link);
    }

    int ofAskerKbps(long viewer) {
        return askersKbps.getOrDefault(viewer, LinkState.NO_CEILING);
    }

    /** Returns whether that will put the seat lower than the draft has it. */
    boolean cap(Seat seat, int kbps) {
        return (seat.asks || seat.isMeasured()) && capAtDue(seat, kbps);
    }

    /** The same for a screen's due, which binds it with or without reports of its own. */
    boolean capAtDue(Seat seat, int kbps) {
        int ceilingKbps = Math.max(1, kbps);
        if (ceilingKbps >= Math.min(seat.kbps, seat.ceilingKbps)) {
            return false;
        }
        if (seat.asks) {
            return askersKbps.put(seat.viewer, ceilingKbps) != ceilingKbps;
        }
        boolean falls = seat.ceilingKbps < seat.heldKbps && !LinkState.isCrowded(seat.link);
        return put(seat, new Cap(ceilingKbps, falls ? Kind.FALLS : Kind.GIVES_WAY));
    }

    /** Takes back a move down that its link does not force. Returns whether that is news. */
    boolean pin(Seat seat) {
        return seat.isMeasured() && put(seat, new Cap(seat.heldKbps, Kind.STAYS));
    }

    boolean waits(long viewer) {
        return !waiting.isEmpty() && waiting.contains(viewer);
    }

    /**
     * Keeps a seat from moving up, and returns whether that is news. Its ceiling stays as it is, since the line lacks room only for
     * this record's moves, and a lower one would end its claim on the uplink.
     */
    boolean putOff(Seat seat) {
        if (!waiting.add(seat.viewer)) {
            return false;
        }
        noteChange(seat);
        return true;
    }

    /** In place of any cap that had it give way: it may keep its tier, and has no more for now. */
    void keepInPlace(Seat seat) {
        if (seat.asks || seat.isAbsent()) {
            return;
        }
        Cap present = caps.get(seat.viewer);
        if (present != null && present.kind == Kind.GIVES_WAY && present.kbps < seat.heldKbps) {
            put(seat, new Cap(seat.heldKbps, Kind.GIVES_WAY));
        }
        putOff(seat);
    }

    private boolean put(Seat seat, Cap cap) {
        if (cap.equals(caps.put(seat.viewer, cap))) {
            return false;
        }
        noteChange(seat);
        return true;
    }

    private void noteChange(Seat seat) {
        unplanned.add(seat.viewer);
        onChange.accept(seat.viewer);
    }
}
