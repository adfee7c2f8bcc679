package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.NetworkConfig;

class AddressPlanTest extends NetworkFolder {
    private static final String LIST_TIERS = "\nlist_tiers: [{match: radio, kbps: 200, codec: mp2},"
            + " {match: HD, kbps: 8000, height: 1080, fps: 25, codec: h264}, {kbps: 3000, height: 576, fps: 25, codec: h264}]";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rtp://239.1.1.1:5004                     | 239.1.1.1:5004
            UDP://@239.1.1.1:5004/                   | 239.1.1.1:5004
            udp://239.1.1.1:5004?pkt_size=1316       | 239.1.1.1:5004
            http://gateway:4022/udp/239.1.1.1:5004   | 239.1.1.1:5004
            192.0.2.1@232.1.1.1:5004                 | 192.0.2.1@232.1.1.1:5004
            rtp://192.0.2.1@239.1.1.1:5004           | 192.0.2.1@239.1.1.1:5004
            udp://232.1.1.1:5004?a=b&sources=192.0.2.1 | 192.0.2.1@232.1.1.1:5004
            """)
    void anAddressIsReadAsPlayersWriteIt(String written, String plain) {
        assertThat(addresses(read(at(written)))).containsExactly(plain);
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            one-group     | switches do not look at ports
            addr-allhosts | is in 224.0.0.0/24
            addr-ssmrange | forward only from a named source
            """)
    void aGroupThatCannotBeDeliveredIsRefused(String name, String cause) {
        assertThatThrownBy(() -> input(name))
                .hasMessageContaining(name + ".yaml:3: ")
                .hasMessageContaining(cause);
    }

    @Test
    void aSourceMustBeOneUnicastAddress() {
        assertThat(addresses(input("addr-ssm"))).containsExactly("192.0.2.1@232.1.1.1:5004");
        assertThat(addresses(input("addr-url"))).containsExactly("239.1.1.1:5004");
        refused(at("239.9.9.9@232.1.1.1:5004"), "needs a unicast source");
        refused(at("udp://232.1.1.1:5004?sources=192.0.2.1,192.0.2.2"), "at most one source");
        refused(at("239.1.1.1:70000"), "is not a multicast");
        refused(at("192.0.2.1@239.1.1.1:5004", "239.1.1.1:5006"), "is already the group of");
    }

    @Test
    void groupsThatSwitchesCannotTellApartGetAWarning() {
        read(at(
                "239.1.1.1:5004",
                "238.129.1.1:5004",
                "192.0.2.1@232.2.2.2:5004",
                "192.0.2.2@232.2.2.2:5004",
                "239.128.0.7:5004"));
        assertThat(warnings)
                .satisfiesExactly(
                        first -> assertThat(first)
                                .contains("238.129.1.1:5004 has the same Ethernet address as 239.1.1.1:5004"),
                        second -> assertThat(second).contains("192.0.2.2@232.2.2.2:5004 has the same Ethernet address"),
                        third -> assertThat(third).contains("send it to every port"));
    }

    @Test
    void anInventedAddressSharesNothingWithAWrittenOne() {
        assertThat(addresses(read(at("239.1.3.231:1234", "239.130.3.231:5000", ""))))
                .endsWith("239.3.3.231:5000");
    }

    @Test
    void inventedAddressesCanBeForbiddenInFilesAndInTheApi() {
        refused(
                at("239.1.1.1:5004", "") + "require_addresses: true",
                "network.yaml:3: channel a at 1001 kbit/s has no address");
        refused(SITE + "catalog: built-in\nrequire_addresses: true", "addresses are invented");
        NetworkConfig.Builder sent = read(at("239.1.1.1:5004") + "require_addresses: true").toBuilder();
        sent.getChannelsBuilder(0).getTiersBuilder(0).clearAddress();
        assertThatThrownBy(() -> AddressPlan.check(sent.build())).hasMessageContaining("has no address");
    }

    @Test
    void aStoredNetworkStaysUsableThoughItWouldNowBeRefused() {
        NetworkConfig.Builder stored = read(at("239.1.1.1:5000", "239.1.1.2:5002")).toBuilder();
        GroupAddress.parse("239.1.1.1:5002").setIn(stored.getChannelsBuilder(0).getTiersBuilder(1));
        assertThat(NetworkCheck.check(stored.build()).ladder("a").size()).isEqualTo(2);
    }

    @Test
    void aChannelListGivesNamesNumbersAndAddresses() {
        String catalog = SITE + "catalog: " + INPUTS.resolve("list.m3u");
        assertThat(listed(read(catalog + LIST_TIERS))).containsExactly("1 One HD [8000]", "2 Two HD [8000]");
        assertThat(addresses(read(catalog + LIST_TIERS))).containsExactly("239.1.1.1:5004", "239.1.1.2:5004");
        refused(catalog, "list.m3u:3: a list does not say what 'One HD' costs");
    }

    @Test
    void aListAsOperatorsPublishItIsRead() {
        write("l.M3U", """
                \uFEFF#EXTM3U url-tvg="guide.xml"\r
                #EXTINF:0,Jazz, Live\r
                udp://@239.1.1.9:5004\r
                #EXTINF:-1 group-title="News, HD" tvg-chno=1,One
                #EXTVLCOPT:network-caching=1000

                rtp://192.0.2.1@232.1.1.1:5004
                #EXTINF:-1 tvg-chno="1",One SD
                rtp://239.1.1.2:5004
                #EXTINF:-1 tvg-chno="5",Catch-up
                https://example.com/index.m3u8
                #EXTINF:-1 tvg-chno="7" radio="true",One
                rtp://239.1.1.3:5004
                """);
        assertThat(listed(read(SITE + "catalog: l.M3U" + LIST_TIERS)))
                .containsExactly("2 Jazz, Live [3000]", "1 One [3000, 8000]", "7 One (7) [200]");
        assertThat(warnings)
                .satisfiesExactly(
                        first -> assertThat(first).contains("l.M3U:11: left out"),
                        second -> assertThat(second).contains("numbered in order"));
    }

    /** A tier at each address; an empty one is left out. */
    private static String at(String... addresses) {
        return channel(IntStream.range(0, addresses.length)
                .mapToObj(i -> "{kbps: " + (1000 + i) + ", height: 720, fps: 25, codec: h264"
                        + (addresses[i].isEmpty() ? "" : ", address: '" + addresses[i] + "'") + "}")
                .collect(Collectors.joining(", ", "tiers: [", "]")));
    }

    private static List<String> addresses(NetworkConfig network) {
        return network.getChannelsList().stream()
                .flatMap(channel -> channel.getTiersList().stream())
                .map(tier -> GroupAddress.of(tier).toString())
                .toList();
    }

    private static List<String> listed(NetworkConfig network) {
        return network.getChannelsList().stream()
                .map(channel -> channel.getNumber() + " " + channel.getName() + " "
                        + channel.getTiersList().stream()
                                .map(tier -> tier.getKbps())
                                .toList())
                .toList();
    }
}
