package tv.tiercast.controller.shard;

import tv.tiercast.controller.site.Site;
import tv.tiercast.controller.site.SiteLead;
import tv.tiercast.controller.site.Urgency;

/** A site's place in its leader's schedule. */
final class Slot {
    final Site site;
    final SiteLead lead;
    Urgency queuedAs = Urgency.NONE;
    long queuedAtMs;

    Slot(Site site, SiteLead lead) {
        this.site = site;
        this.lead = lead;
    }
}
