package tv.tiercast.config.network;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.protocol.config.LinkConfig;

/** The links that several sites share, in a network's file and in its checks. */
final class LinkSection {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_.:-]{1,48}");

    /** Each round of a link's planning reads all its viewers, and may write to all its sites. */
    private static final int MAX_SITES = 500;

    private LinkSection() {}

    static LinkConfig read(YamlMap link) {
        link.allow("name", "mbps", "tv_share", "sites");
        LinkConfig.Builder config = LinkConfig.newBuilder()
                .setName(link.require("name").text())
                .setKbps(Math.round(link.quantity("mbps", SiteSection.LEAST, SiteSection.MAX_UPLINK_MBPS) * 1000))
                .setTvShare(link.number("tv_share", 1, SiteSection.LEAST, 1));
        link.require("sites").oneOrMore().stream()
                .flatMapToInt(sites -> sites.parse(SiteSection::numbers).stream())
                .limit(MAX_SITES + 1)
                .sorted()
                .forEach(config::addSites);
        return config.build();
    }

    /** Checks one more link, by itself and against those before it, which it joins in {@code linkBySite}. */
    static void check(LinkConfig link, Set<Integer> sites, Map<Integer, String> linkBySite) {
        NetworkCheck.require(
                NAME.matcher(link.getName()).matches(),
                "a link's name must be 1 to 48 letters, digits and any of _ . : -");
        String which = "link " + link.getName();
        NetworkCheck.require(!linkBySite.containsValue(link.getName()), which + " is defined twice");
        NetworkCheck.require(
                link.getKbps() >= 1 && link.getKbps() <= NetworkCheck.MAX_UPLINK_KBPS,
                which + ": its rate must be above 0 and at most " + NetworkCheck.MAX_UPLINK_KBPS / 1000 + " Mbit/s");
        NetworkCheck.require(
                link.getTvShare() > 0 && link.getTvShare() <= 1, which + ": tv_share must be above 0 and at most 1");
        NetworkCheck.require(
                link.getSitesCount() >= 1 && link.getSitesCount() <= MAX_SITES,
                which + " needs 1 to " + MAX_SITES + " sites");
        for (int site : link.getSitesList()) {
            NetworkCheck.require(sites.contains(site), which + ": there is no site " + Integer.toUnsignedString(site));
            String other = linkBySite.put(site, link.getName());
            NetworkCheck.require(
                    other == null,
                    which + ": site " + site + " is already behind link " + other
                            + ", and a site can be behind only one");
        }
    }
}
