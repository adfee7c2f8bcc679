package tv.tiercast.lab.compare;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import tv.tiercast.lab.compare.rules.ComparedViewer;
import tv.tiercast.lab.summary.Reversals;
import tv.tiercast.protocol.ledger.Reason;

/** Changes of tier that viewers did not ask for. */
public final class Moves {
    private static final long TICK_US = 1_000_000 / ComparisonTimeline.TICKS_PER_S;

    private static final class Story {
        int all;
        int ups;
        int downs;
    }

    private final Int2ObjectOpenHashMap<Story> stories = new Int2ObjectOpenHashMap<>();
    private final Reversals turns = new Reversals();
    private final Map<Reason, Long> byReason = new EnumMap<>(Reason.class);
    private final long[] byTick;
    private final long[] byDevice;
    private final long[] reversalsByDevice;
    private int mostUp;
    private int mostDown;
    private int most;

    Moves(int devices, int ticks) {
        byTick = new long[ticks];
        byDevice = new long[devices];
        reversalsByDevice = new long[devices];
    }

    void count(ComparedViewer viewer, boolean up, Reason reason, int tick) {
        Story story = stories.computeIfAbsent(viewer.index(), index -> new Story());
        if (turns.onMove(viewer.index(), viewer.ladder().number(), up, tick * TICK_US)) {
            reversalsByDevice[viewer.device()]++;
        }
        int notForLink = reason == Reason.OWN_LINK || reason == Reason.LOSS || reason == Reason.TRIAL ? 0 : 1;
        if (up) {
            story.ups += notForLink;
        } else {
            story.downs += notForLink;
        }
        most = Math.max(most, ++story.all);
        mostUp = Math.max(mostUp, story.ups);
        mostDown = Math.max(mostDown, story.downs);
        byTick[tick]++;
        byDevice[viewer.device()]++;
        if (reason != Reason.REASON_UNSPECIFIED) {
            byReason.merge(reason, 1L, Long::sum);
        }
    }

    void add(Moves other) {
        Arrays.setAll(byTick, i -> byTick[i] + other.byTick[i]);
        Arrays.setAll(byDevice, i -> byDevice[i] + other.byDevice[i]);
        Arrays.setAll(reversalsByDevice, i -> reversalsByDevice[i] + other.reversalsByDevice[i]);
        other.byReason.forEach((reason, count) -> byReason.merge(reason, count, Long::sum));
        mostUp = Math.max(mostUp, other.mostUp);
        mostDown = Math.max(mostDown, other.mostDown);
        most = Math.max(most, other.most);
    }

    public long total() {
        return Arrays.stream(byDevice).sum();
    }

    public long reversals() {
        return Arrays.stream(reversalsByDevice).sum();
    }

    public long ofDevice(int device) {
        return byDevice[device];
    }

    public long reversalsOfDevice(int device) {
        return reversalsByDevice[device];
    }

    /** Empty for a baseline, which gives no reasons. */
    public Map<Reason, Long> byReason() {
        return byReason;
    }

    /** Over the whole fleet, at each tick. */
    public double[] perSecond() {
        return Arrays.stream(byTick)
                .mapToDouble(moves -> (double) moves * ComparisonTimeline.TICKS_PER_S)
                .toArray();
    }

    /** The most that any one viewer had. */
    public int most() {
        return most;
    }

    /** Like {@link #mostDown}, it leaves out moves that Tiercast made for the viewer's own link. */
    public int mostUp() {
        return mostUp;
    }

    public int mostDown() {
        return mostDown;
    }
}
