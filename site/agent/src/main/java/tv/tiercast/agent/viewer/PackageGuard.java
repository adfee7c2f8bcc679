package tv.tiercast.agent.viewer;

import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Packages;

/** Keeps viewers to the channels that both their tickets and their lines allow. Every way in passes it. */
record PackageGuard(Ladders ladders, PortGuard ports) {
    /** A channel that does not exist is left to the planner, which says so. */
    boolean refuses(PendingRequest ask) {
        Lineup lineup = ladders.lineup();
        if (lineup == null || lineup.ladder(ask.channel) == null) {
            return false;
        }
        Packages packages = Packages.of(lineup);
        return !packages.allow(ask.packages(), ask.channel)
                || !packages.allow(ports.packagesOf(ask.session.viewer), ask.channel);
    }
}
