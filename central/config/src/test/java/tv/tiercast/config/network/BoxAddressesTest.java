package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.config.table.PortsReader;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.GroupAddress;

class BoxAddressesTest {
    @TempDir
    Path folder;

    @Test
    void aListAndATableGiveTheSameAddresses() throws IOException {
        List<BoxAddress> expected = List.of(
                new BoxAddress(7, "News", GroupAddress.parse("239.9.0.7:5000"), false),
                new BoxAddress(7, "News HD", GroupAddress.parse("192.0.2.1@232.9.0.7:5000"), true));

        assertThat(read("boxes.m3u", """
                        #EXTM3U
                        #EXTINF:-1 tvg-chno="7",News
                        udp://@239.9.0.7:5000
                        #EXTINF:-1 tvg-chno="7",News HD
                        RTP://192.0.2.1@232.9.0.7:5000
                        #EXTINF:-1 tvg-chno="8",Web
                        https://example.net/live.m3u8
                        """)).isEqualTo(expected);
        assertThat(
                        read(
                                "boxes.csv",
                                "\uFEFFNumber;Channel;Address\r\n7;News;239.9.0.7:5000\r\n7;News HD; rtp://192.0.2.1@232.9.0.7:5000\r\n"))
                .isEqualTo(expected);
    }

    @Test
    void errorsNameTheLine() {
        assertThatThrownBy(() -> read("a.csv", "number,address\n1,239.9.0.1:5000\n2,239.9.0.1:5002\n"))
                .hasMessageContainingAll("a.csv:3", "already the group of channel 1");
        assertThatThrownBy(() -> read("a.csv", "number,address\n1,10.0.0.1:5000\n"))
                .hasMessageContainingAll("a.csv:2", "multicast");
        assertThatThrownBy(() -> read("a.csv", "number,address\n1,224.0.0.251:5353\n"))
                .hasMessageContaining("224.0.0.x");
        assertThatThrownBy(() -> read("a.m3u", "#EXTM3U\n")).hasMessageContaining("no multicast channel");
    }

    @Test
    void anEntryThatTheNetworkLeavesOutShiftsNoChannel() throws IOException {
        List<BoxAddress> boxes = read("list.m3u", """
                #EXTM3U
                #EXTINF:-1,Local
                udp://@232.9.0.2:5000
                #EXTINF:-1,Kids
                udp://@239.9.0.3:5000
                #EXTINF:-1,Horror
                udp://@239.9.0.4:5000
                """);
        Path network = Files.writeString(folder.resolve("network.yaml"), """
                sites: [{site: 0, uplink_mbps: 1000}]
                catalog: list.m3u
                list_tiers: [{kbps: 8000, height: 1080, fps: 25, codec: h264}]
                """);

        assertThat(NetworkFile.read(network, warning -> {}).getChannelsList())
                .extracting(channel -> channel.getNumber() + " " + channel.getName())
                .hasSize(2)
                .isSubsetOf(boxes.stream()
                        .map(box -> box.channel() + " " + box.name())
                        .toList());
    }

    @Test
    void aBoxsDeviceIsFoundInAnyLetterCase() throws IOException {
        Files.writeString(folder.resolve("list.m3u"), "#EXTINF:-1,Kids\nudp://@239.9.0.3:5000\n");
        String network = """
                sites: [{site: 0, uplink_mbps: 1000}]
                catalog: list.m3u
                list_tiers: [{kbps: 8000, height: 1080, fps: 25, codec: h264}]
                devices:
                  - {name: STB-4K, screen_lines: 2160, distance_heights: 2}
                """;
        Path file = Files.writeString(folder.resolve("network.yaml"), network);
        String listed = PortsReader.read(file, "viewer,port,igmp_device\n1,p1,STB-4K\n", port -> port, note -> {})
                .get(0)
                .getIgmpDevice();

        assertThat(Lineup.of(NetworkFile.read(file, warning -> {})).hasTierFor(1, listed))
                .isTrue();

        Files.writeString(file, network + "  - {name: stb-4k, screen_lines: 720, distance_heights: 2}\n");
        assertThatThrownBy(() -> NetworkFile.read(file, warning -> {})).hasMessageContaining("defined twice");
    }

    private List<BoxAddress> read(String name, String text) throws IOException {
        return List.copyOf(BoxAddresses.read(Files.writeString(folder.resolve(name), text), warning -> {})
                .values());
    }
}
