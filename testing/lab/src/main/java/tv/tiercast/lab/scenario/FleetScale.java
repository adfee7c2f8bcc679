package tv.tiercast.lab.scenario;

import java.util.stream.IntStream;
import tv.tiercast.runtime.SiteSet;

/** Carries site numbers over from a fleet of one size to a fleet of another. */
record FleetScale(int fromCount, int toCount) {
    /** The site at the same place in the fleet. */
    int site(int site) {
        return (int) ((long) site * toCount / fromCount);
    }

    /**
     * Each range keeps its share of the fleet, and at least one site. A single site stays one. A range with a step keeps
     * that and its remainder, since they decide which agents it hits.
     */
    SiteSet sites(SiteSet sites) {
        return SiteSet.of(sites.clip(fromCount).ranges().stream().flatMapToInt(this::range));
    }

    private IntStream range(SiteSet.Range range) {
        int step = range.step();
        int remainder = range.first() % step;
        int first = site(range.first() - remainder) / step * step + remainder;
        if (first >= toCount || (range.first() == range.last() && fromCount > 1)) {
            return IntStream.of(site(range.first()));
        }
        int end = site(Math.min(fromCount, range.last() - remainder + step));
        return IntStream.iterate(first, site -> site == first || site < end, site -> site + step);
    }
}
