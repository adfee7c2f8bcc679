package tv.tiercast.runtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Site numbers, written as {@code all} or a list such as {@code 3,10-19,100-199/4} (every fourth). */
public final class SiteSet {
    public static final int MAX_SITE = 99_999;
    public static final SiteSet ALL = of(IntStream.rangeClosed(0, MAX_SITE));
    public static final SiteSet NONE = of(IntStream.empty());

    /** How many sites a text may name, repeats included. It bounds the time that reading takes. */
    private static final int MAX_NAMED = 10 * (MAX_SITE + 1);

    private static final Pattern PART = Pattern.compile("(\\d{1,9})(?:\\s*-\\s*(\\d{1,9})(?:/([1-9]\\d{0,8}))?)?");

    /** Every {@code step}th site from the first to the last. */
    public record Range(int first, int last, int step) {
        @Override
        public String toString() {
            return first == last ? "" + first : first + "-" + last + (step == 1 ? "" : "/" + step);
        }
    }

    private final BitSet sites;

    private SiteSet(BitSet sites) {
        this.sites = sites;
    }

    public static SiteSet of(IntStream sites) {
        return new SiteSet(sites.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    public static SiteSet parse(String text) {
        if (text.strip().equalsIgnoreCase("all")) {
            return ALL;
        }
        if (text.strip().equalsIgnoreCase("none")) {
            return NONE;
        }
        BitSet sites = new BitSet();
        int named = 0;
        for (String part : text.split(",", -1)) {
            Matcher range = PART.matcher(part.strip());
            if (!range.matches()) {
                throw new BadInputException("'" + part + "' is not a site number, a range such as 0-59, or 'all'");
            }
            int first = Integer.parseInt(range.group(1));
            int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
            int step = range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
            if (last < first || last > MAX_SITE) {
                throw new BadInputException("sites '" + part + "' must rise and stay within 0-" + MAX_SITE);
            }
            named += (last - first) / step + 1;
            if (named > MAX_NAMED) {
                throw new BadInputException("a list may name at most " + MAX_NAMED + " sites, repeats included");
            }
            for (int site = first; site <= last; site += step) {
                sites.set(site);
            }
        }
        return new SiteSet(sites);
    }

    public boolean contains(int site) {
        return site >= 0 && sites.get(site);
    }

    public int size() {
        return sites.cardinality();
    }

    /** In rising order. */
    public IntStream stream() {
        return sites.stream();
    }

    /** Those below {@code count}. */
    public SiteSet clip(int count) {
        return new SiteSet(sites.get(0, count));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SiteSet set && sites.equals(set.sites);
    }

    @Override
    public int hashCode() {
        return sites.hashCode();
    }

    /** The text that {@link #parse} reads back. */
    @Override
    public String toString() {
        if (size() == MAX_SITE + 1) {
            return "all";
        }
        return size() == 0 ? "none" : ranges().stream().map(Range::toString).collect(Collectors.joining(","));
    }

    /** The set as ranges, in rising order. Fewer than three sites make no range, and stand singly. */
    public List<Range> ranges() {
        int[] all = stream().toArray();
        List<Range> ranges = new ArrayList<>();
        int from = 0;
        while (from < all.length) {
            int step = from + 1 < all.length ? all[from + 1] - all[from] : 1;
            int to = from;
            while (to + 1 < all.length && all[to + 1] - all[to] == step) {
                to++;
            }
            if (to - from < 2) {
                to = from;
            }
            ranges.add(new Range(all[from], all[to], to == from ? 1 : step));
            from = to + 1;
        }
        return ranges;
    }
}
