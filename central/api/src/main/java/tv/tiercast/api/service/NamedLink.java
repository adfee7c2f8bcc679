package tv.tiercast.api.service;

import com.google.common.base.Ascii;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.wire.Units;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;

/**
 * The link that a call is about, at each of its sites. Its rate and share stand in for the site's, so figures are reckoned and checked
 * for it as for an uplink.
 *
 * @param name empty for the uplink
 */
record NamedLink(String name) {
    static final NamedLink UPLINK = new NamedLink("");

    private static final int SHOWN_NAMES = 20;

    NamedLink {
        if (!name.isEmpty() && !LinkTree.isName(name)) {
            throw new BadInputException("'" + Ascii.truncate(name, 40, "...") + "' cannot be the name of a link");
        }
    }

    boolean isUplink() {
        return name.isEmpty();
    }

    /** The site's entry, with this link's rate and share. One that the site lacks has no rate. */
    SiteConfig entryAt(SiteConfig site) {
        if (isUplink()) {
            return site;
        }
        LinkConfig link = find(site).orElse(LinkConfig.getDefaultInstance());
        return SiteConfig.newBuilder()
                .setId(site.getId())
                .setUplinkKbps(link.getKbps())
                .setTvShare(link.getTvShare())
                .build();
    }

    /** Null if the site has it. */
    @Nullable
    String absenceAt(SiteConfig site) {
        if (isUplink() || find(site).isPresent()) {
            return null;
        }
        String known = site.getLinksList().stream()
                .map(LinkConfig::getName)
                .limit(SHOWN_NAMES)
                .collect(Collectors.joining(", "));
        return "it has no link '" + name + "'; "
                + (known.isEmpty() ? "it has only its uplink" : "its links include " + known);
    }

    /** Why this figure cannot be declared; null if it can. What was declared for a link that has gone can still be withdrawn. */
    @Nullable
    String objection(SiteConfig site, OptionalLong kbps) {
        long mostKbps = entryAt(site).getUplinkKbps();
        if (kbps.isEmpty()) {
            return null;
        }
        if (absenceAt(site) != null || kbps.getAsLong() <= mostKbps) {
            return absenceAt(site);
        }
        return Units.mbps(kbps.getAsLong()) + " Mbit/s is more than "
                + (isUplink() ? "the site's uplink" : "the link's rate") + " of " + Units.mbps(mostKbps) + " Mbit/s";
    }

    /** The name under which a source's call for this link is kept. */
    String ofSource(String source) {
        return LinkSources.named(source, name);
    }

    private Optional<LinkConfig> find(SiteConfig site) {
        return site.getLinksList().stream()
                .filter(link -> link.getName().equals(name))
                .findFirst();
    }
}
