package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.api.model.SiteNodes;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.SiteSet;

/** Which release each kind of node runs at the sites that are connected. */
final class SiteReleases {
    private SiteReleases() {}

    static List<SiteNodes> of(List<SiteState> sites) {
        List<SiteNodes> all = new ArrayList<>();
        for (String role : List.of("agent", "standby", "forwarder", "relay", "monitor")) {
            Map<String, IntStream.Builder> byVersion = new TreeMap<>();
            sites.stream()
                    .filter(SiteState::getConnected)
                    .forEach(site -> versions(site, role)
                            .forEach(version -> byVersion
                                    .computeIfAbsent(version, unused -> IntStream.builder())
                                    .add(site.getSite())));
            byVersion.forEach((version, alike) -> all.add(SiteNodes.newBuilder()
                    .setRole(role)
                    .setVersion(version)
                    .setSites(SiteSet.of(alike.build()).toString())
                    .build()));
        }
        return all;
    }

    /** A node that must be there, and has not said, has an empty one. */
    private static Set<String> versions(SiteState site, String role) {
        if (site.getForwarderDown() && !role.equals("agent") && !role.equals("standby")) {
            return Set.of();
        }
        Set<String> said = site.getVitalsList().stream()
                .flatMap(node -> Stream.concat(Stream.of(node), node.getAttachedList().stream()))
                .filter(node -> node.getRole().equals(role))
                .map(NodeVitals::getVersion)
                .collect(Collectors.toSet());
        return said.isEmpty() && (role.equals("agent") || role.equals("forwarder")) ? Set.of("") : said;
    }
}
