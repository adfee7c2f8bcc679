package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Fleet;
import tv.tiercast.protocol.site.ToSite;

/** What one replica sends to a site's present owner besides proposals: keys and questions. */
final class SiteFeed {
    private static final long REPEAT_MS = 400;

    private final int site;
    private final SiteHost host;
    private @Nullable AgentLink link;
    private long sentKeysVersion;
    private long askedAtMs = Long.MIN_VALUE / 2;

    SiteFeed(int site, SiteHost host) {
        this.site = site;
        this.host = host;
    }

    /** The owner has spoken on this link. */
    void bind(AgentLink newest) {
        if (!newest.equals(link) && newest.isOpen()) {
            link = newest;
            sentKeysVersion = 0;
        }
    }

    @Nullable
    AgentLink link() {
        return link;
    }

    /** Sends the keys if the owner may lack them, or with {@code again} in any case. */
    void pushKeys(boolean again) {
        Fleet fleet = host.node().fleet();
        if (link != null && (again || sentKeysVersion != fleet.keysVersion())) {
            sentKeysVersion = fleet.keysVersion();
            host.outbox().add(link, ToSite.newBuilder().setSite(site).setKeys(fleet.keysOf(site)));
        }
    }

    void askForFullDigest() {
        if (link != null && host.nowMs() - askedAtMs >= REPEAT_MS) {
            askedAtMs = host.nowMs();
            host.outbox().add(link, ToSite.newBuilder().setSite(site).setWantFullDigest(true));
        }
    }
}
