package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

class NetworkFileTest extends NetworkFolder {
    private static final Path EXAMPLE = Path.of("../../examples/network/network.yaml");
    private static final String TIER = "{kbps: 500, height: 360, fps: 25, codec: h264";

    @Test
    void aShareMayBeWrittenInPercent() {
        write("s.csv", "site;uplink_mbps;tv_share\n0;100;80%\n1;100;57,5 %\n2;100;0,8\n");
        assertThat(read("catalog: built-in\nsites: s.csv").getSitesList())
                .extracting(SiteConfig::getTvShare)
                .containsExactly(0.8, 0.575, 0.8);
        write("s.csv", "site,uplink_mbps,tv_share\n0,100,120%\n");
        refused("catalog: built-in\nsites: s.csv", "not '120%'");
    }

    @Test
    void aTierMayStateItsSound() {
        String channel =
                SITE + "channels: [{number: 1, name: a, tiers: [{kbps: 900, height: 540, fps: 25, codec: h264, %s}]}]";
        NetworkConfig network = read(channel.formatted("sound_codec: AC3"));

        assertThat(network.getChannels(0).getTiers(0).getSoundCodec()).isEqualTo("ac3");
        assertThat(read(NetworkExport.toYaml(network))
                        .getChannels(0)
                        .getTiers(0)
                        .getSoundCodec())
                .isEqualTo("ac3");
        refused(channel.formatted("sound_codec: stereo"), "not 'stereo'");
    }

    @Test
    void aChannelMayHaveAPriorityAndAReserveAndJoinsMayPark() {
        String channel = SITE
                + "channels: [{number: 1, name: cup, %s, tiers: [{kbps: 900, height: 540, fps: 25, codec: h264}]}]\n";
        NetworkConfig network =
                read(channel.formatted("priority: Premium, reserve_kbps: 900") + "joins_may_park: critical");

        assertThat(network.getChannels(0).getPriority()).isEqualTo("premium");
        assertThat(network.getChannels(0).getReserveKbps()).isEqualTo(900);
        assertThat(network.getPolicy().getJoinsMayParkList()).containsExactly("critical");
        assertThat(NetworkDiff.between(read(NetworkExport.toYaml(network)), network))
                .isEmpty();
        refused(channel.formatted("priority: gold"), "not 'gold'");
        refused(channel.formatted("reserve_kbps: 901"), "no tier of 901 kbit/s to reserve");
        refused(channel.formatted("complexity: 1") + "joins_may_park: [premium]", "must be [critical]");
    }

    @Test
    void portsMayHaveRates() {
        String start = SITE + "catalog: built-in\n";
        NetworkConfig network = read(start + "port_mbps: {'pon*': 2300, '*': 0.5, 7: 20}");

        assertThat(read(NetworkExport.toYaml(network)).getPolicy()).isEqualTo(network.getPolicy());
        assertThat(NetworkDiff.between(read(start), network))
                .containsExactly("~ policy: port_kbps {} -> {*=500, 7=20000, pon*=2300000}");
        refused(start + "port_mbps: {'p*n': 100}", "'p*n' is no pattern");
        refused(start + "port_mbps: {pon1: 0}", "pon1");
        refused(start + "port_mbps: 2300", "port_mbps");
    }

    @Test
    void readsTheExampleWithItsTableAndManifests() {
        NetworkConfig network = NetworkFile.read(EXAMPLE);
        assertThat(network.getSites(2).getName()).isEqualTo("airport");
        assertThat(Budgets.baseKbps(network.getSites(2))).isEqualTo(5_000_000);
        assertThat(network.getPolicy().getMinScoreList()).containsExactly(4.2, 4.0, 4.0, 3.6);
        assertThat(network.getChannels(0).getTiersList())
                .extracting(TierConfig::getKbps)
                .containsExactly(600, 1800, 3200);
        assertThat(network.getChannels(1).getTiersList())
                .extracting(TierConfig::getKbps)
                .containsExactly(1500, 4000, 8000);
        assertThat(GroupAddress.format(network.getChannels(2).getTiers(0).getAddress()))
                .isEqualTo("239.20.3.1:5004");
    }

    @ParameterizedTest
    @ValueSource(strings = {"harbour", "null", "no", "a: b # c", "=1+1", "*x", "Zürich 東", "1e3", " padded "})
    void anExportReadsBackTheSame(String name) throws IOException {
        NetworkConfig.Builder network = NetworkFile.read(EXAMPLE).toBuilder();
        network.getSitesBuilder(0)
                .setName(name)
                .setRegion(name)
                .setUplinkKbps(1_234_567)
                .setTvShare(1.0 / 3);
        network.getChannelsBuilder(0).setName(name).getTiersBuilder(0).setFps(30_000.0 / 1001);
        assertThat(read(NetworkExport.toYaml(network.build()))).isEqualTo(network.build());
    }

    @Test
    void aSpreadsheetsTablesReadLikeCleanOnes() throws IOException {
        Files.writeString(
                folder.resolve("s.csv"), "\uFEFFOur sites;;\r\nSite;Uplink Mbps;TV Share\r\n;;\r\n7;1500,5;0,5\r\n");
        Files.writeString(folder.resolve("c.csv"), "channel,kbps,height,fps,codec\nnews,400,360,25,HEVC\n");
        assertThat(read("sites: s.csv\ncatalog: c.csv")).isEqualTo(read("""
                        sites: [{site: 7, uplink_mbps: 1500.5, tv_share: 0.5}]
                        channels: [{number: 1, name: news, tiers: [{kbps: 400, height: 360, fps: 25, codec: hevc}]}]
                        """));
    }

    @Test
    void errorsNameFileAndLine() throws IOException {
        refused(SITE + "colour: red", "network.yaml:2: unknown key 'colour'");
        refused(
                "sites:\n- {site: 0-5, uplink_mbps: 9}\n- {site: 3, uplink_mbps: 9}",
                "network.yaml:3: site 3 is defined twice");
        refused("sites:\n- {site: 0, uplink_mbps: -9}", "network.yaml:2: 'uplink_mbps' must be");
        refused(
                "sites:\n- {site: 0, name: 12, uplink_mbps: 9}",
                "network.yaml:2: site 0: the name '12' would be taken");
        refused("catalog: built-in\nsites: lost.csv", "network.yaml:2: there is no file");
        refused(SITE, "needs at least one channel");
        refused(SITE + "channels:\n- {number: 1, name: a}", "network.yaml:3: a channel needs exactly one of");
        refused(channels(TIER + "},\n" + TIER + "}"), "network.yaml:4: the channel already has a tier of 500");
        refused(channels(TIER + ", address: '10.0.0.1:5000'}"), "network.yaml:3: '10.0.0.1:5000' is not a multicast");
        refused(
                channels(TIER + ", scores: {fridge: 3}}"),
                "network.yaml:3: channel a at 500 kbit/s has a score for 'fridge'");
        refused(
                channels(TIER.replace("h264", "av1") + "}"),
                "network.yaml:3: channel a: its tier of 500 kbit/s is in codec 'av1'");
        refused(
                channels(TIER + ", address: '239.1.0.9:5000'}") + "catalog: built-in",
                "network.yaml:3: channel a at 500 kbit/s: 239.1.0.9:5000 is already");
        Files.writeString(folder.resolve("s.csv"), "site,name,uplink_mbps\n1,a,5\n2,a,5\n");
        refused("sites: s.csv", "s.csv:3: site 2: another site is named 'a'");
    }

    @Test
    void aTierKeepsItsAddressWhenAnotherIsPutBelowIt() throws IOException {
        NetworkConfig running = read(channels(TIER + "}"));
        read(channels(TIER + "}, " + TIER.replace("500", "300") + "}"));
        NetworkConfig next =
                TierAddresses.fill(NetworkFile.readAsWritten(folder.resolve("network.yaml"), warnings::add), running);
        assertThat(NetworkDiff.between(running, next))
                .containsExactly("+ channel 999 (a), tier 300 kbit/s at 239.2.3.231:5000");
    }

    @Test
    void aDifferenceHasALineForEachChange() {
        NetworkConfig old = NetworkFile.read(EXAMPLE);
        NetworkConfig.Builder next =
                old.toBuilder().setVersion(9).removeDevices(3).removeSites(3);
        next.getSitesBuilder(0).setTvShare(0.5);
        next.getPolicyBuilder().setMaxGroups(2);
        assertThat(NetworkDiff.between(old, next.build()))
                .containsExactly(
                        "~ policy: max_groups 4 -> 2",
                        "- device old-box",
                        "~ site 0 (harbour): tv_share 0.8 -> 0.5",
                        "- site 3 (hillside)");
    }

    @Test
    void aTierKeepsItsAddressWhenOnlyItsRateChanges() {
        NetworkConfig running = read(channels(TIER + ", address: 192.0.2.1@232.1.1.1:5004}"));
        Path next = write(
                "next.yaml",
                channels(TIER.replace("500", "523") + "}, "
                        + TIER.replace("360", "240").replace("500", "300") + "}"));
        assertThat(TierAddresses.fill(NetworkFile.readAsWritten(next, warnings::add), running)
                        .getChannels(0)
                        .getTiersList())
                .extracting(tier -> GroupAddress.of(tier).toString())
                .containsExactly("239.1.3.231:5000", "192.0.2.1@232.1.1.1:5004");
    }

    @ParameterizedTest
    @ValueSource(strings = {"radio", "addr-ssm", "interlaced", "scope", "same-rate"})
    void anExportKeepsWhatATierIs(String name) {
        NetworkConfig.Builder network = input(name).toBuilder();
        network.getSitesBuilder(0).setUplinkKbps(2488);
        network.getPolicyBuilder().setRequireAddresses(true);
        network.getDevicesBuilder(0).addHdr("hlg");
        if (!name.equals("radio")) {
            network.getChannelsBuilder(0).getTiersBuilder(0).setHdr("hlg");
        }
        NetworkConfig applied = TierAddresses.fill(network.build(), input(name));
        assertThat(read(NetworkExport.toYaml(applied))).isEqualTo(applied);
    }

    @Test
    void aHeadingIsReadOrRefusedOrNamed() {
        assertThat(Budgets.baseKbps(input("sites-typo").getSites(0))).isEqualTo(400_000);
        for (String heading : List.of(
                "tv_shrae", "tv shares", "share", "regoin", "nme", "share [%]", "tvshare (0-1)", "sales regions")) {
            write("s.csv", "site,uplink_mbps," + heading + "\n0,1000,0.4\n");
            refused("sites: s.csv\ncatalog: built-in", "s.csv:1: column '" + heading + "' is nearly");
        }
        refused("catalog: built-in\nsites: " + INPUTS.resolve("heading-with-unit.csv"), "is nearly tv_share");
        write("c.csv", "channel,kbit/s,height,fps,codec,TV score (MOS)\na,400,360,25,hevc,3\n");
        refused(SITE + "catalog: c.csv", "is nearly score_tv");
        Path table = write("s.csv", "Site,Uplink (Mbit/s),TV quota,date\n0,1000,0.4,today\n");
        read("sites: s.csv\ncatalog: built-in");
        assertThat(warnings).containsExactly(table + ":1: ignored columns: 'tv quota', 'date'");
    }

    @Test
    void aSiteTableWithOnlyItsHeaderIsRefused() {
        write("s.csv", "site,uplink_mbps\n");
        refused("sites: s.csv\ncatalog: built-in", "s.csv:1: the table has no sites");
    }

    @Test
    void aGapInTheSharesIsRefused() {
        write("s.csv", "site,uplink_mbps,tv_share\n0,1000,0.4\n1,1000,\n");
        refused("sites: s.csv\ncatalog: built-in", "s.csv:3: tv_share is empty here, while other sites have one");
        write("s.csv", "site,uplink_mbps,tv_share\n0,1000,\n1,1000,\n");
        read("sites: s.csv\ncatalog: built-in");
        assertThat(warnings).singleElement().asString().contains("tv_share is empty in every row");
    }

    @Test
    void anAmbiguousNumberIsRefused() {
        refused("sites: [{site: 0, uplink_mbps: 2.500}]", "'uplink_mbps' '2.500' is ambiguous");
        refused("sites:\n- site: 0\n  uplink_mbps: 2,500", "'uplink_mbps' '2,500' is ambiguous");
        write("s.csv", "site,uplink_mbps\n0,2.500");
        refused("sites: s.csv", "uplink_mbps '2.500' is ambiguous");
        refused("sites: [{site: 0, uplink_mbps: 2,500}]", "write a number with no comma");
        refused(channels(TIER.replace("500", "3.000") + "}"), "'kbps' '3.000' is ambiguous");
        assertThat(read(channels(TIER.replace("25", "23.976") + "}"))
                        .getChannels(0)
                        .getTiers(0)
                        .getFps())
                .isEqualTo(23.976);
    }

    @Test
    void aRegionIsOneHoweverItIsTyped() {
        assertThat(input("sites-region").getSitesList())
                .extracting(SiteConfig::getRegion)
                .containsExactly("North", "North");
        assertThat(Regions.key("Süd-Ost "))
                .isEqualTo(Regions.key("SU\u0308D  ost"))
                .isNotEqualTo(Regions.key("Süd"));
    }

    @Test
    void aDittoMarkIsNoRegion(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("sites.csv"), "site,uplink_mbps,region\n0,9,North\n1,9,-\n2,9,\"\"\"\"\n");
        Path file = Files.writeString(folder.resolve("network.yaml"), "sites: sites.csv\ncatalog: built-in\n");

        assertThatThrownBy(() -> NetworkFile.read(file, warning -> {}))
                .hasMessageContaining("sites.csv:4: a ditto mark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"- \" -", "\u2013\"\u2013", "\u2019\u2019", "-//-", "\u00BB", "\u3003", ",,", "\uFF02", "-||-"})
    void noDittoMarkOfAnyFormIsAName(String mark, @TempDir Path folder) throws IOException {
        String cell = '"' + mark.replace("\"", "\"\"") + '"';
        Path file = Files.writeString(folder.resolve("network.yaml"), "sites: sites.csv\ncatalog: tiers.csv\n");
        Files.writeString(folder.resolve("sites.csv"), "site,uplink_mbps,region\n0,9,North\n");
        String tiers = "channel,kbps,height,fps,codec\nNews,800,540,25,hevc\n";
        Files.writeString(folder.resolve("tiers.csv"), tiers + cell + ",400,360,25,hevc\n");
        assertThatThrownBy(() -> NetworkFile.read(file, warning -> {}))
                .hasMessageContaining("tiers.csv:3: a ditto mark is no channel");

        Files.writeString(folder.resolve("tiers.csv"), tiers);
        Files.writeString(folder.resolve("sites.csv"), "site,uplink_mbps,region\n0,9,North\n1,9," + cell + "\n");
        assertThatThrownBy(() -> NetworkFile.read(file, warning -> {}))
                .hasMessageContaining("sites.csv:3: a ditto mark is no region");
    }

    @Test
    void mergedRegionCellsAreRefused() {
        String network = "sites: s.csv\ncatalog: built-in";
        write("s.csv", "site,uplink_mbps,region\n0,9,South\n1,9,North\n2,9,\n3,9,\n");
        refused(network, "s.csv:4: region is empty below 'North', as a merged cell would be");

        write("s.csv", "site,uplink_mbps,region\n0,9,\n1,9,North\n2,9,-\n3,9,\n");
        assertThat(read(network).getSitesList())
                .extracting(site -> Regions.key(site.getRegion()))
                .containsExactly("", "north", "", "");
    }

    @Test
    void aDittoMarkIsNoRegionInAListEither() {
        refused("catalog: built-in\nsites: [{site: 0, uplink_mbps: 9, region: '\"'}]", "a ditto mark is no region");
    }

    @Test
    void noPunctuationPartsARegionButTwoNumbersStayTwo() {
        assertThat(Stream.of("St. John's", "St. John\u2019s", "St Johns", "st/john\u00B4s")
                        .map(Regions::key))
                .containsOnly("stjohns");
        assertThat(Regions.key("Zone 1-2")).isEqualTo(Regions.key("zone1 / 2")).isNotEqualTo(Regions.key("Zone 12"));
        assertThat(Regions.key("Ward I/II"))
                .isEqualTo(Regions.key("ward i - ii"))
                .isNotEqualTo(Regions.key("Ward III"));
        assertThat(Regions.key("Ward I, II, V")).isNotEqualTo(Regions.key("Ward I/IIV"));
        assertThat(Stream.of("U.S.V.I.", "U. S. V. I", "USVI").map(Regions::key))
                .containsOnly("usvi");
        assertThat(Regions.key("Ward III")).isEqualTo(Regions.key("WardIII"));
        assertThat(Regions.key("\u0661-\u0662")).isNotEqualTo(Regions.key("\u0661\u0662"));
    }

    @Test
    void aSiteNumberWithAThousandsSeparatorIsNotTakenForTwo() {
        String network = "catalog: built-in\nsites: [{site: '%s', uplink_mbps: 100}]";
        refused(network.formatted("1,200"), "site '1,200' is ambiguous");
        assertThat(read(network.formatted("1, 200")).getSitesCount()).isEqualTo(2);
    }

    @Test
    void everyDevicePlaysRadio() {
        assertThat(rates(input("radio"))).containsExactly(192);
        Lineup lineup = Lineup.of(read(channels("{kbps: 192, codec: mp2}")
                + "devices: [{name: box, distance_heights: 3, screen_lines: 720, codecs: [h264]}]"));
        assertThat(lineup.ladder("a").playable(0)).isEqualTo(1);
        assertThat(lineup.ladder("a").score(0, 0)).isEqualTo(4);
        refused(channels("{kbps: 192, codec: h264, fps: 25}"), "'height' is missing");
    }

    @Test
    void aValueOfMillionsOfCharactersIsRefusedByEveryReaderInAShortMessage() {
        String digits = "9".repeat(3_000_000);
        write("s.csv", "site,uplink_mbps\n0," + digits);
        write("m.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=" + digits + "\na.m3u8");
        write(
                "m.mpd",
                "<MPD><Period><AdaptationSet contentType='video'><Representation bandwidth='" + digits
                        + "'/></AdaptationSet></Period></MPD>");
        write("l.m3u", "#EXTINF:-1 tvg-chno=" + digits + ",a\nrtp://239.1.1.1:5004");
        write("wide.csv", "site,uplink_mbps" + ",x".repeat(5000));
        Map.of(
                        "max_groups: " + digits,
                        "at most 100000 characters",
                        "max_groups: '" + digits + "'",
                        "at most 100000 characters",
                        "# " + digits,
                        "at most 100000 characters",
                        "max_groups: " + "9".repeat(90_000),
                        "in at most 100 characters",
                        "max_groups: 1e999999999",
                        "must be a whole number",
                        "sites: s.csv",
                        "s.csv:2: uplink_mbps must be a number",
                        "sites: wide.csv",
                        "at most 1000 columns",
                        channel("hls: m.m3u8"),
                        "m.m3u8:2: a playlist may have at most",
                        channel("dash: m.mpd"),
                        "m.mpd:1: bandwidth must be a number",
                        SITE + "catalog: l.m3u",
                        "l.m3u:1: a line may have at most")
                .forEach((yaml, cause) -> assertThatThrownBy(() -> read(yaml))
                        .isInstanceOf(BadInputException.class)
                        .message()
                        .hasSizeLessThan(400)
                        .contains(cause));
    }

    private static String channels(String tiers) {
        return channel("tiers: [" + tiers + "]");
    }
}
