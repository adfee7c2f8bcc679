package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.config.NetworkConfig;

class ChannelListTest extends NetworkFolder {
    private static final String NETWORK = SITE + """
            catalog: l.m3u
            list_tiers:
              - {match: radio, kbps: 210, codec: mp2}
              - {match: HD, kbps: 8400, height: 1080, fps: 25, codec: h264}
              - {match: Shop HD, kbps: 5000, height: 1080, fps: 25, codec: h264}
              - {match: Télé 4K, kbps: 20000, height: 2160, fps: 50, codec: hevc}
              - {kbps: 3200, height: 576, fps: 25, codec: h264}
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tv-named-radio          | 1 Radio Alpha TV HD 8400 | 0
            match-without-spaces    | 1 甲台高清 8400           | 0
            comma-before-attributes | 7 Alpha 210              | 0
            single-quotes           | 7 Alpha 210              | 0
            unicast-rtp             | 7 Alpha 3200             | 1
            """)
    void listsThatPlayersAcceptAreRead(String name, String channel, int warned) {
        assertThat(listed(input(name))).containsExactly(channel);
        assertThat(warnings).hasSize(warned);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ,AlphaHD                   | 8400  | false
            ,ALPHAHD                   | 8400  | false
            ,alpha_hd2                 | 8400  | false
            ,Alpha H.D.                | 8400  | false
            ,Alpha ᴴᴰ                  | 8400  | false
            ,甲台ＨＤ                   | 8400  | false
            ,TELE-4k                   | 20000 | false
            ,Birthday with Dad         | 3200  | false
            ,Smith D                   | 3200  | false
            ,Radio1                    | 210   | false
            ,Radiohead Live            | 3200  | true
            ,Radio Alpha HD            | 8400  | true
            ,Shop HD                   | 5000  | true
            ` radio="false",Radio TV`  | 3200  | false
            ` radio=True,Jazz HD`      | 210   | false
            """)
    void aRuleMatchesHoweverTheNameIsWrittenAndDoubtIsNeverCheapOrSilent(String rest, int kbps, boolean warned) {
        assertThat(rates(list("#EXTINF:-1 tvg-chno=1" + rest, "rtp://239.1.1.1:5000")))
                .containsExactly(kbps);
        assertThat(warnings).hasSize(warned ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `#extinf:0 TVG-CHNO = "7" ,Alpha`                        | 7 Alpha 3200
            `#EXTINF:-1,tvg-id="a",tvg-chno=7,Alpha, Two`            | 7 Alpha, Two 3200
            `#EXTINF:-1 tvg-chno='7' tvg-name='Al's, "HD"'`          | 7 Al's, "HD" 8400
            `#EXTINF:-1 tvg-logo= tvg-chno="7" catchup,E=mc2`        | 7 E=mc2 3200
            `#EXTINF:-1 tvg-chno="7" tvg-name="The "Best"",12" Mix`  | 7 12" Mix 3200
            `#EXTINF:-1 tvg-chno="7.1",Alpha`                        | 1 Alpha 3200
            `#EXTGRP:Radio`                                          | 1 rtp://239.1.1.1:5000 210
            """)
    void anEntryIsReadAsPlayersReadIt(String info, String channel) {
        assertThat(listed(list(info, "rtp://239.1.1.1:5000|timeout=5"))).containsExactly(channel);
    }

    @ParameterizedTest
    @CsvSource({
        "8, rtp://[ff3e::1]:5000",
        "8, /media/beta.ts",
        "8, udp://224.0.0.1:5000",
        "8, udp://232.1.1.1:5000",
        "8, rtp://239.1.1.1:5002",
        "7, rtp://239.1.1.2:5000"
    })
    void anEntryThatCannotBeUsedIsNamedAndLeftOut(int number, String address) {
        NetworkConfig network = list(
                "#EXTINF:-1 tvg-chno=7,Alpha",
                "rtp://239.1.1.1:5000",
                "#EXTINF:-1 tvg-chno=" + number + ",Beta",
                address);
        assertThat(listed(network)).containsExactly("7 Alpha 3200");
        assertThat(warnings).singleElement().asString().contains("l.m3u:4: left out 'Beta': ");
    }

    @ParameterizedTest
    @CsvSource({"Sport SD, Sport HD, Sport", "UK: Sport 1 - SD, UK: Sport 1 - HD, UK: Sport 1", "Alpha, Beta HD, Alpha"
    })
    void aChannelIsNamedByTheWordsThatItsTiersShare(String low, String high, String name) {
        assertThat(listed(list(
                        "#EXTINF:-1 tvg-chno=7," + low,
                        "rtp://239.1.1.1:5000",
                        "#EXTINF:-1 tvg-chno=7," + high,
                        "rtp://239.1.1.2:5000")))
                .containsExactly("7 " + name + " 3200");
    }

    @Test
    void aListWithNothingToUseIsRefused() {
        write("l.m3u", "#EXTINF:-1,Alpha\nhttps://example.com/a.m3u8\n");
        refused(NETWORK, "the list has no multicast channel");
    }

    @Test
    void anEntryWithoutAnAddressIsNamed() {
        list("#EXTINF:-1 tvg-chno=1,First", "#EXTINF:-1 tvg-chno=2,Second", "rtp://239.1.1.1:5000", "#EXTINF:-1,Last");
        assertThat(warnings)
                .satisfiesExactly(
                        first -> assertThat(first).endsWith(":1: left out 'First': no address follows it"),
                        last -> assertThat(last).endsWith(":4: left out 'Last': no address follows it"));
    }

    private NetworkConfig list(String... lines) {
        write("l.m3u", String.join("\n", lines));
        return read(NETWORK);
    }

    private static List<String> listed(NetworkConfig network) {
        return network.getChannelsList().stream()
                .map(channel -> channel.getNumber() + " " + channel.getName() + " "
                        + channel.getTiers(0).getKbps())
                .toList();
    }
}
