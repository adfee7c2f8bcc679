package tv.tiercast.lab.scenario;

import java.util.Optional;

/**
 * One thing that happens, timed from the start of measuring.
 *
 * @param forS how long until it is undone; {@link #FOREVER} if it never is
 */
public record Event(double atS, double forS, Action action) {
    public static final double FOREVER = Double.POSITIVE_INFINITY;

    public boolean isUndone() {
        return forS < FOREVER;
    }

    public double untilS() {
        return atS + forS;
    }

    public boolean isActive(double nowS) {
        return atS <= nowS && nowS < untilS();
    }

    /** How many sites it acts on, in a fleet of this size. An event on a node counts as one, if that is there. */
    int reach(int siteCount) {
        return clip(siteCount)
                .map(event ->
                        event.action instanceof Action.OnSites on ? on.sites().size() : 1)
                .orElse(0);
    }

    Optional<Event> clip(int siteCount) {
        if (action instanceof Action.OnSites onSites) {
            Action.OnSites clipped = onSites.at(onSites.sites().clip(siteCount));
            return clipped.sites().size() == 0 ? Optional.empty() : Optional.of(new Event(atS, forS, clipped));
        }
        boolean gone = action instanceof Action.OnNode onNode
                && onNode.node().kind().namesSite()
                && onNode.node().number() >= siteCount;
        return gone ? Optional.empty() : Optional.of(this);
    }
}
