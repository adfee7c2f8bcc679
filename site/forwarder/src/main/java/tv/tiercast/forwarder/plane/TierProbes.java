package tv.tiercast.forwarder.plane;

import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.SilentGroups.Silence;

/**
 * The groups that a site joins only to hear whether they arrive: the other tiers of a channel that has fallen silent, and the
 * tiers that are dead. No port gets them. They use spare room, and give it up at once to viewers.
 */
final class TierProbes {
    /** A cut uplink silences every channel, and should not be answered with thousands of joins. */
    private static final int MOST_CHANNELS = 64;

    /** Without spare room, one silent group at a time is left, and lends its own for this long to each other tier. */
    private static final long LOAN_US = 500_000;

    /** Its viewers miss what it sends meanwhile, so a short stall must not do. */
    private static final long LENDS_AFTER_US = 1_500_000;

    private static final long LOANS_AGAIN_US = 30_000_000;

    /**
     * A group that has long been silent while the uplink works, and its channel's other tiers in service.
     *
     * @param alsoSilent those that the site has had room to listen to
     * @param dearer the others, of which there is at least one
     */
    record Untried(Feed silent, long silentUs, List<Feed> alsoSilent, List<Feed> dearer) {}

    private record Loan(Silence lender, Feed borrower) {}

    private final UpstreamMemberships upstream;
    private final Set<Feed> wished = new LinkedHashSet<>();
    private final Set<Feed> held = new LinkedHashSet<>();
    private final List<Untried> untried = new ArrayList<>();
    private @Nullable Loan loan;
    private Set<Flow> borrowing = Set.of();
    private long spareKbps;

    TierProbes(UpstreamMemberships upstream) {
        this.upstream = upstream;
    }

    /** Call it after each look. Returns whether there is anything to join or leave. */
    boolean choose(
            SilentGroups silences,
            DeadTiers dead,
            List<Feed> presumedDead,
            IntFunction<List<Feed>> catalog,
            Predicate<Feed> isDisabled) {
        wished.clear();
        untried.clear();
        loan = null;
        for (Silence silence : unexplained(silences, dead)) {
            List<Feed> others = new ArrayList<>(catalog.apply(silence.feed.channel()));
            noteIfCramped(
                    silence,
                    others.stream()
                            .filter(feed -> !feed.equals(silence.feed) && !dead.isDead(feed) && !isDisabled.test(feed))
                            .toList());
            others.removeIf(this::isWatched);
            wished.addAll(others);
            loan = loan == null ? lend(silence, others, silences) : loan;
        }
        Stream.concat(presumedDead.stream(), dead.all().stream())
                .filter(feed -> catalog.apply(feed.channel()).contains(feed))
                .forEach(wished::add);
        return !wished.isEmpty() || !held.isEmpty();
    }

    /** As of the last choice, with the highest priority first. */
    List<Untried> untried() {
        untried.sort(Comparator.comparingInt(each -> upstream.rank(each.silent.flow())));
        return untried;
    }

    /** Call it before viewers' needs are weighed. Nothing is left upstream if {@link #takeRoom} takes it again. */
    void yieldRoom() {
        held.forEach(upstream::release);
        held.clear();
    }

    /** Returns how much they have borrowed beyond that room. */
    long takeRoom(long roomKbps) {
        spareKbps = Math.max(0, roomKbps - upstream.wantedKbps());
        Flow lender = null;
        if (loan != null && upstream.viewers(loan.lender.feed.flow()) > 0) {
            take(loan.borrower, roomKbps + loan.lender.feed.kbps());
            lender = held.isEmpty() || upstream.wantedKbps() <= roomKbps ? null : loan.lender.feed.flow();
        }
        borrowing = loan == null || lender == null ? Set.of() : Set.of(loan.borrower.flow());
        upstream.withhold(lender);
        wished.forEach(feed -> take(feed, roomKbps));
        return lender == null ? 0 : upstream.wantedKbps() - roomKbps;
    }

    /** What has a withheld group's room, as of the last {@link #takeRoom}. */
    Set<Flow> borrowing() {
        return borrowing;
    }

    private void take(Feed feed, long roomKbps) {
        if (upstream.viewers(feed.flow()) == 0 && upstream.wantedKbps() + feed.kbps() <= roomKbps) {
            upstream.want(feed, Integer.MAX_VALUE);
            held.add(feed);
        }
    }

    /** The suspect groups with viewers, in channels where no other group with viewers can settle the question. */
    private List<Silence> unexplained(SilentGroups silences, DeadTiers dead) {
        List<Silence> suspects = silences.all().stream()
                .filter(silence -> silence.isSuspect() && isWatched(silence.feed) && !dead.isDead(silence.feed))
                .toList();
        Set<Integer> settled = new HashSet<>();
        if (!suspects.isEmpty()) {
            silences.all().stream()
                    .filter(silence -> !silence.isSuspect() && isWatched(silence.feed))
                    .forEach(silence -> settled.add(silence.feed.channel()));
        }
        int most = settled.isEmpty() ? MOST_CHANNELS : suspects.size();
        return suspects.stream()
                .filter(silence -> settled.add(silence.feed.channel()))
                .limit(most)
                .toList();
    }

    private void noteIfCramped(Silence silence, List<Feed> others) {
        Map<Boolean, List<Feed>> fits = others.stream()
                .collect(partitioningBy(
                        feed -> upstream.viewers(feed.flow()) > 0 || feed.kbps() <= spareKbps + silence.feed.kbps()));
        List<Feed> dearer = fits.getOrDefault(false, List.of());
        silence.crampedUs = dearer.isEmpty() ? 0 : silence.crampedUs + UplinkMeter.EVERY_US;
        long silentUs = Math.min(silence.crampedUs, silence.uplinkLivedUs);
        if (silentUs >= Pauses.OUTAGE_US && !silence.isOutlived()) {
            untried.add(new Untried(silence.feed, silentUs, fits.getOrDefault(true, List.of()), dearer));
        }
    }

    /** The next lower tier borrows first, since the lender's viewers are likeliest to go there. */
    private @Nullable Loan lend(Silence lender, List<Feed> others, SilentGroups silences) {
        if (lender.lastedUs % LOANS_AGAIN_US == 0) {
            lender.lentUs = 0;
        }
        int turn = (int) (lender.lentUs / LOAN_US);
        if (turn >= others.size() || lender.lastedUs < LENDS_AFTER_US || !lender.isTooLong() || lender.isOutlived()) {
            return null;
        }
        int ownKbps = lender.feed.kbps();
        others.sort(Comparator.comparingInt(feed -> feed.kbps() < ownKbps ? -feed.kbps() : feed.kbps()));
        Feed borrower = others.get(turn);
        Silence joined = silences.of(borrower);
        boolean isSilent = joined != null && (!joined.wasHeard ? joined.lastedUs > 0 : joined.isTooLong());
        boolean doesNotFit = joined == null && !held.contains(borrower);
        lender.lentUs += isSilent || doesNotFit ? UplinkMeter.EVERY_US : 0;
        return new Loan(lender, borrower);
    }

    private boolean isWatched(Feed feed) {
        return upstream.viewers(feed.flow()) > 0 && !held.contains(feed);
    }
}
