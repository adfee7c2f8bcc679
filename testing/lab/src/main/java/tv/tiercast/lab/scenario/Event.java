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

    /** The same event in a fleet of another size. */
    Event scale(int fromCount, int toCount) {
        FleetScale scale = new FleetScale(fromCount, toCount);
        if (action instanceof Action.OnSites onSites) {
            return new Event(atS, forS, onSites.at(scale.sites(onSites.sites())));
        } else if (action instanceof Action.OnNode onNode
                && onNode.node().kind().namesSite()) {
            NodeName node = onNode.node();
            return new Event(atS, forS, onNode.on(new NodeName(node.kind(), scale.site(node.number()))));
        }
        return this;
    }

    Optional<Event> clip(int siteCount) {
        if (action instanceof Action.OnSites onSites) {
            Action.OnSites clipped = onSites.at(onSites.sites().clip(siteCount));
            return clipped.sites().size() == 0 ? Optional.empty() : Optional.of(new Event(atS, forS, clipped));
        }
        return Optional.of(this);
    }
}
