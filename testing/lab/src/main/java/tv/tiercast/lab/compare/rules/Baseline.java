package tv.tiercast.lab.compare.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Supplier;
import tv.tiercast.protocol.ledger.Reason;

/**
 * What operators use today: each viewer picks a tier by its own bandwidth, and something else deals with shortage. A
 * baseline gets every sample at once, even from a paced viewer, and may open any number of groups.
 */
final class Baseline implements GroupingRule {
    /** One viewer's choice of tier. */
    interface Picker {
        void sample(int kbps);

        /** A tier of the wanted channel, from those at or below the cap; {@code present} is -1 on a new channel. */
        int pick(ComparedViewer viewer, int capKbps, int present, long nowMs);
    }

    interface Cap {
        int kbps(ComparedViewer viewer);
    }

    interface Shortage {
        /** Lowers {@code tiers}, one for each viewer's wanted channel, until they fit. */
        void fit(List<ComparedViewer> viewers, int[] tiers, long budgetKbps, long nowMs);
    }

    private static final class Seat {
        final Picker picker;
        int capKbps;
        int picked;
        boolean asking;

        Seat(Picker picker) {
            this.picker = picker;
        }
    }

    private final Int2ObjectOpenHashMap<Seat> seats = new Int2ObjectOpenHashMap<>();
    private final Supplier<Picker> pickers;
    private final Cap cap;
    private final Shortage shortage;

    Baseline(Supplier<Picker> pickers, Cap cap, Shortage shortage) {
        this.pickers = pickers;
        this.cap = cap;
        this.shortage = shortage;
    }

    /** The viewer's highest playable tier at or below a rate, or its lowest. */
    static int highestUnder(ComparedViewer viewer, double kbps) {
        return 31 - Integer.numberOfLeadingZeros(viewer.wanted().options(viewer.device(), (long) kbps));
    }

    @Override
    public void measure(ComparedViewer viewer, long nowMs, long delayMs) {
        if (!seats.containsKey(viewer.index())) {
            seats.put(viewer.index(), new Seat(pickers.get()));
        }
        // A player's downloads get an equal part of a busy line, and whatever the others leave.
        int kbps = Math.max(viewer.roomKbps(), viewer.linkKbps() / viewer.line().size());
        seats.get(viewer.index()).picker.sample(kbps);
    }

    @Override
    public void request(ComparedViewer viewer, long nowMs) {
        Seat seat = seats.get(viewer.index());
        seat.asking = true;
        seat.capKbps = cap.kbps(viewer);
    }

    @Override
    public void leave(ComparedViewer viewer) {
        seats.remove(viewer.index());
    }

    @Override
    public void decide(List<ComparedViewer> present, long budgetKbps, long nowMs) {
        int[] tiers = new int[present.size()];
        for (int i = 0; i < tiers.length; i++) {
            Seat seat = seats.get(present.get(i).index());
            seat.picked = seat.picker.pick(present.get(i), seat.capKbps, seat.asking ? -1 : seat.picked, nowMs);
            tiers[i] = seat.picked;
        }
        shortage.fit(present, tiers, budgetKbps, nowMs);
        for (int i = 0; i < tiers.length; i++) {
            ComparedViewer viewer = present.get(i);
            Seat seat = seats.get(viewer.index());
            if (seat.asking) {
                viewer.admit(viewer.wanted(), tiers[i]);
                seat.asking = false;
            } else {
                viewer.move(tiers[i], Reason.REASON_UNSPECIFIED);
            }
        }
    }
}
