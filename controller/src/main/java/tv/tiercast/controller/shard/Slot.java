package tv.tiercast.controller.shard;

import tv.tiercast.controller.site.Site;
import tv.tiercast.controller.site.Urgency;

/** A site's place in a shard's schedule. */
final class Slot {
    final Site site;
    Urgency queuedAs = Urgency.NONE;
    long queuedAtMs;

    Slot(Site site) {
        this.site = site;
    }
}
