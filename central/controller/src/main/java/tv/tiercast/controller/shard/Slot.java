package tv.tiercast.controller.shard;

import tv.tiercast.controller.site.ReplicatedSite;
import tv.tiercast.controller.site.SiteLead;
import tv.tiercast.controller.site.WorkUrgency;

/** A site's place in its leader's schedule. */
final class Slot {
    final ReplicatedSite site;
    final SiteLead lead;
    WorkUrgency queuedAs = WorkUrgency.NONE;

    Slot(ReplicatedSite site, SiteLead lead) {
        this.site = site;
        this.lead = lead;
    }
}
