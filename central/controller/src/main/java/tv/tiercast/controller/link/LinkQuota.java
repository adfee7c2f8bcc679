package tv.tiercast.controller.link;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.runtime.Identity;

/** Counts the links of each agent's certificate, since each costs a file and buffers. Any thread may use it. */
final class LinkQuota {
    /** For lanes whose sites the network lacks, as after a restore. */
    private static final int SPARE = 64;

    /** A lane has one link and at least one site. Standbys may share a certificate, and a new link may overlap the old. */
    private static final int PER_SITE = 8;

    static final String EXCEEDED =
            "a certificate may have " + SPARE + " links, and " + PER_SITE + " more for each of its sites";

    private final Multiset<String> open = HashMultiset.create();

    /** Counts a new link, unless it is one too many. */
    synchronized boolean admit(Identity agent, ClusterView fleet) {
        int count = open.count(agent.name());
        if (count >= SPARE && count >= SPARE + PER_SITE * sitesOf(agent, fleet)) {
            return false;
        }
        open.add(agent.name());
        return true;
    }

    synchronized void onClosed(Identity agent) {
        open.remove(agent.name());
    }

    private static long sitesOf(Identity agent, ClusterView fleet) {
        return fleet.settings().getConfig().getSitesList().stream()
                .filter(site -> agent.is(Identity.Role.AGENT, site.getId()))
                .count();
    }
}
