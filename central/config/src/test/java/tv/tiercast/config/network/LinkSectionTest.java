package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.config.NetworkConfig;

class LinkSectionTest extends NetworkFolder {
    /** The first link is on line 6. */
    private static String site(String... links) {
        return "catalog: built-in\nsites:\n  - site: 0\n    uplink_mbps: 10000\n    links:\n"
                + Stream.of(links).map(link -> "      - {" + link + "}\n").collect(Collectors.joining());
    }

    @Test
    void linksMayBeWrittenInAnyOrderAndReadBackFromAnExport() {
        NetworkConfig network = read(site(
                "name: olt1, under: east, mbps: 1000, ports: [vlan7, olt2/pon1]",
                "name: east, mbps: 2500, tv_share: 0.5"));

        LinkTree tree = LinkTree.of(network.getSites(0).getLinksList());
        assertThat(Stream.of("east", "olt1/pon3/home17", "vlan7", "olt2/pon1/a", "olt2/pon10", "olt10", "")
                        .map(port -> tree.name(tree.linkOf(port))))
                .containsExactly("east", "olt1", "olt1", "olt1", "", "", "");
        assertThat(tree.parent(tree.named("olt1"))).isEqualTo(tree.named("east"));
        assertThat(read(NetworkExport.toYaml(network)).getSitesList()).isEqualTo(network.getSitesList());
    }

    @Test
    void aWrongTreeIsRefusedWithItsLine() {
        String east = "name: east, mbps: 10";
        refused(site(east, "name: a, under: b, mbps: 1", "name: b, under: a, mbps: 1"), ":7: link 'a' is under itself");
        refused(
                site(east, "name: a, under: eats, mbps: 1"),
                ":7: link 'a' is under 'eats', and the site has no such link");
        refused(site(east, east), ":7: link 'east' is defined twice");
        refused(
                site(east + ", ports: home1", "name: a, mbps: 1, ports: [home1]"),
                ":7: link 'a' has the port 'home1', which is already behind link 'east'");
        refused(site(east, "name: a, mbps: 1, ports: ['pon*']"), ":7: link 'a' cannot have the name or port 'pon*'");
        refused(
                site(IntStream.range(0, 7)
                        .mapToObj(i -> "name: l" + i + ", mbps: 1" + (i == 0 ? "" : ", under: l" + (i - 1)))
                        .toArray(String[]::new)),
                ":12: link 'l6' is too deep");
        refused(
                site(IntStream.range(0, 1_025)
                        .mapToObj(i -> "name: l" + i + ", mbps: 1")
                        .toArray(String[]::new)),
                ":1030: a site may have at most 1024 links");
    }

    @Test
    void theSameRulesHoldForANetworkThatCameWithoutAFile() {
        NetworkConfig.Builder network = read(site("name: east, mbps: 10")).toBuilder();
        network.getSitesBuilder(0).getLinksBuilder(0).setUnder("east");

        assertThatThrownBy(() -> NetworkCheck.check(network.build()))
                .hasMessageContaining("site 0: link 'east' is under 'east'");
    }

    @Test
    void aDifferenceNamesEachLink() {
        assertThat(NetworkDiff.between(
                        read(site("name: east, mbps: 10", "name: old, mbps: 1")), read(site("name: east, mbps: 20"))))
                .containsExactly("~ site 0, link east: kbps 10000 -> 20000", "- site 0, link old");
    }
}
