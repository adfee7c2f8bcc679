package tv.tiercast.config.network;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.runtime.BadInputException;

/** The links of one site in a network file. They may be written in any order, and are stored with each after the one above it. */
final class LinkSection {
    private final Map<String, LinkConfig> written = new LinkedHashMap<>();
    private final Map<String, YamlMap> places = new HashMap<>();
    private final Set<LinkConfig> ordered = new LinkedHashSet<>();

    private LinkSection() {}

    static List<LinkConfig> read(List<YamlValue> entries) {
        if (entries.size() > LinkTree.MAX_LINKS) {
            throw entries.get(LinkTree.MAX_LINKS).error("a site may have at most " + LinkTree.MAX_LINKS + " links");
        }
        LinkSection section = new LinkSection();
        entries.forEach(entry -> section.add(entry.map().allow("name", "under", "mbps", "tv_share", "ports")));
        section.written.values().forEach(section::putInOrder);
        List<LinkConfig> links = List.copyOf(section.ordered);
        LinkTree.of(links, section::error);
        return links;
    }

    private void add(YamlMap entry) {
        LinkConfig link = LinkConfig.newBuilder()
                .setName(entry.text("name"))
                .setUnder(entry.text("under", ""))
                .setKbps(Math.round(1000 * entry.quantity("mbps", SiteSection.LEAST, SiteSection.MAX_UPLINK_MBPS)))
                .setTvShare(entry.number("tv_share", 1, SiteSection.LEAST, 1))
                .addAllPorts(entry.get("ports").map(YamlValue::oneOrMore).orElse(List.of()).stream()
                        .map(YamlValue::text)
                        .toList())
                .build();
        if (written.put(link.getName(), link) != null) {
            throw entry.error("link '" + link.getName() + "' is defined twice");
        }
        places.put(link.getName(), entry);
    }

    private void putInOrder(LinkConfig last) {
        Set<LinkConfig> way = new LinkedHashSet<>();
        for (LinkConfig link = last; link != null && !ordered.contains(link); link = above(link)) {
            if (!way.add(link)) {
                throw error(
                        link,
                        "link '" + link.getName() + "' is under itself, by way of '" + link.getUnder()
                                + "'. Write a ring as the site's uplink, with its branches under it");
            }
        }
        ordered.addAll(Lists.reverse(List.copyOf(way)));
    }

    private @Nullable LinkConfig above(LinkConfig link) {
        LinkConfig above = written.get(link.getUnder());
        if (above == null && !link.getUnder().isEmpty()) {
            throw error(
                    link,
                    "link '" + link.getName() + "' is under '" + link.getUnder() + "', and the site has no such link");
        }
        return above;
    }

    private BadInputException error(LinkConfig link, String problem) {
        return Objects.requireNonNull(places.get(link.getName())).error(problem);
    }
}
