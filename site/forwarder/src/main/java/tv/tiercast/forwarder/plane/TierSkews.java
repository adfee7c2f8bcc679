package tv.tiercast.forwarder.plane;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tv.tiercast.protocol.forwarder.SavedSkews;

/**
 * How much sooner one tier's key frames arrive than another's. They bear the same timestamps, but each multiplexer
 * buffers in its own way. A site learns it whenever it carries two tiers of a channel together, or one after the other.
 */
final class TierSkews {
    /** Before anything is known: three pictures, spent so as not to lose a second's. See journal/key-frames.md. */
    private static final long BLIND_US = 110_000;

    /** Tiers further apart than this are not in step at all. */
    private static final long MOST_US = 400_000;

    private static final int SAMPLES_KEPT = 3;

    /** A change is saved only if it is over half a picture, and at most this often, to spare a small box's flash. */
    private static final long SAVE_EVERY_US = 60_000_000;

    private static final long SAME_US = 20_000;

    private record Move(Flow from, Flow to) {}

    private static final class Samples {
        final long[] earlyUs = new long[SAMPLES_KEPT];
        int next;

        /** To be early costs a picture or two, and to be late costs all until the next key frame. */
        long mostUs() {
            return Arrays.stream(earlyUs).max().orElseThrow();
        }
    }

    private final KeyFrameClocks clocks;
    private final Map<Integer, Set<Flow>> byChannel = new HashMap<>();
    private final Map<Flow, Set<Flow>> tiersBeside = new HashMap<>();
    private final Map<Move, Samples> samples = new HashMap<>();
    private final Map<Move, Long> savedUs = new HashMap<>();
    private Consumer<SavedSkews> saver = learnt -> {};
    private long maySaveUs = Long.MIN_VALUE;
    private long usualUs = BLIND_US;

    TierSkews(KeyFrameClocks clocks) {
        this.clocks = clocks;
    }

    void keep(SavedSkews before, Consumer<SavedSkews> save) {
        saver = save;
        for (SavedSkews.Skew skew : before.getSkewsList()) {
            Move move = new Move(
                    new Flow(skew.getFromGroup(), skew.getFromSource()),
                    new Flow(skew.getToGroup(), skew.getToSource()));
            add(move, skew.getEarlyUs());
            savedUs.put(move, skew.getEarlyUs());
        }
        summarize();
    }

    void onSeated(Feed feed) {
        Set<Flow> tiers = byChannel.computeIfAbsent(feed.channel(), channel -> new HashSet<>());
        if (tiers.add(feed.flow())) {
            tiersBeside.put(feed.flow(), tiers);
        }
    }

    void onKeyFrame(Flow flow, long atUs) {
        for (Flow other : tiersBeside.getOrDefault(flow, Set.of())) {
            long lateUs = other.equals(flow) ? KeyFrameClocks.UNKNOWN : clocks.pastNearestUs(other, atUs);
            if (lateUs >= -MOST_US && lateUs <= MOST_US) {
                add(new Move(other, flow), -lateUs);
                add(new Move(flow, other), lateUs);
            }
        }
    }

    /** 0 for a tier that comes later, or that has not been seen beside the other. */
    long measuredUs(Feed from, Feed to) {
        Samples known = samples.get(new Move(from.flow(), to.flow()));
        return known == null ? 0 : known.mostUs();
    }

    /** For a pair that has not been measured, what nine in ten of the site's other pairs stay within. */
    long allowanceUs(Feed from, Feed to) {
        Samples known = samples.get(new Move(from.flow(), to.flow()));
        return known == null ? usualUs : known.mostUs();
    }

    /** Call it about once a second. */
    void tend(long nowUs) {
        summarize();
        if (nowUs >= maySaveUs
                && samples.entrySet().stream().anyMatch(each -> isNews(each.getKey(), each.getValue()))) {
            maySaveUs = nowUs + SAVE_EVERY_US;
            save();
        }
    }

    private boolean isNews(Move move, Samples known) {
        Long beforeUs = savedUs.get(move);
        return beforeUs == null || Math.abs(known.mostUs() - beforeUs) > SAME_US;
    }

    private void save() {
        SavedSkews.Builder learnt = SavedSkews.newBuilder();
        samples.forEach((move, known) -> {
            savedUs.put(move, known.mostUs());
            learnt.addSkewsBuilder()
                    .setFromGroup(move.from.group())
                    .setFromSource(move.from.source())
                    .setToGroup(move.to.group())
                    .setToSource(move.to.source())
                    .setEarlyUs(known.mostUs());
        });
        saver.accept(learnt.build());
    }

    private void summarize() {
        long[] sorted =
                samples.values().stream().mapToLong(Samples::mostUs).sorted().toArray();
        usualUs = sorted.length == 0 ? BLIND_US : sorted[sorted.length * 9 / 10];
    }

    private void add(Move move, long earlyUs) {
        Samples known = samples.computeIfAbsent(move, key -> new Samples());
        known.earlyUs[known.next] = Math.max(0, earlyUs);
        known.next = (known.next + 1) % SAMPLES_KEPT;
    }
}
