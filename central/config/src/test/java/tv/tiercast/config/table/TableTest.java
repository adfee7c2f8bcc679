package tv.tiercast.config.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.BadInputException;

class TableTest {
    private static final Lineup LINEUP = Lineup.builtIn();
    private static final String HEADER = "viewer,channel,device,priority,bandwidth_kbps,loss_percent\n";
    private static final String CATALOG_HEADER = "channel,kbps,height,fps,codec,complexity\n";

    private final List<String> warnings = new ArrayList<>();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "v2,ch003,phone,basic,3100,0.05",
                "\uFEFFviewer,channel,device,priority,bandwidth_kbps,loss_percent\r\nv2,ch003,phone,basic,3100,0.05\r\n",
                "viewer;channel;device;priority;bandwidth_kbps;loss_percent\nv2;ch003;phone;basic;3 100,0;0,05\n",
                "viewer\tchannel\tdevice\tpriority\tbandwidth_kbps\tloss_percent\nv2\tch003\tphone\tbasic\t3100\t0.05%\n",
                "Viewer, CHANNEL ,Device,Priority,Bandwidth kbps,Loss_Percent\n v2 ,CH003,Phone,BASIC,3.1E3,\"0,05\"\n",
                "Viewers, Tuesday;;;\n;;;;;\nviewer;channel;device;priority;bandwidth_kbps;loss_percent\n\n;;;;;\nv2;ch003;phone;basic;3100;0,05;\n;;\n",
                "\"note\";\"loss_percent\";\"viewer\";\"channel\";\"device\";\"priority\";\"bandwidth_kbps\"\n\"a;b\";\"0,05\";\"v2\";\"ch003\";\"phone\";\"basic\";\"3100\"\n",
            })
    void spreadsheetFormsReadLikeTheCleanOne(String text) throws IOException {
        ViewerTable table = ViewerTable.read(write(text), LINEUP, 1, warnings::add);

        assertThat(table.names()).containsExactly("v2");
        assertThat(table.viewers())
                .containsExactly(new Offline.Viewer(3, LINEUP.device("phone"), Priority.BASIC, 3100, 500));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            v1,ch002,tv,basic,1,0        | viewer 'v1' is repeated; it is already in line 2
            v2,ch401,tv,basic,1,0        | unknown channel 'ch401'
            v2,ch001,fridge,basic,1,0    | device must be one of phone, tablet, tv, not 'fridge'
            v2,ch001,tv,gold,1,0         | priority must be one of critical, premium, standard, basic
            v2,ch001,tv,basic,-5,0       | bandwidth_kbps must be a number from 0
            v2,ch001,tv,basic,NaN,0      | bandwidth_kbps must be a number from 0
            v2,ch001,tv,basic,1,101      | loss_percent must be a number from 0 to 100, not '101'
            v2,ch001,tv,basic,"3,100",0  | bandwidth_kbps '3,100' is ambiguous
            v2,ch001,tv,basic,25.000,0   | bandwidth_kbps '25.000' is ambiguous
            v2,ch001,tv,basic,3100,0,05  | the row has 7 cells, but the header has 6
            v2,ch001,tv                  | priority is empty
            """)
    void aWrongViewerIsRefusedWithItsLine(String row, String message) throws IOException {
        Path file = write(HEADER + "v1,ch001,tv,basic,1,0\n\n" + row + "\n");

        assertThatThrownBy(() -> ViewerTable.read(file, LINEUP, 1, warnings::add))
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith(file + ":4: " + message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "old box | fine | broken quoting
            "        | "    | a quotation mark in column 7 makes one cell of several lines
            """)
    void aQuotationMarkSwallowsNoRows(String first, String last, String message) throws IOException {
        String row = ",ch001,tv,basic,1,0,";
        Path file = write(HEADER.strip() + ",notes\nv1" + row + first + "\nv2" + row + "\nv3" + row + last + "\n");

        assertThatThrownBy(() -> ViewerTable.read(file, LINEUP, 1, warnings::add))
                .hasMessageStartingWith(file + ":2: " + message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0,1,',Bo\n1,1,Cora,Bob\n2,1,Dune,'\n",
                "0,1,',','\n1,1,',','\n",
                "0,1,','\n",
                "0,1,Acme,' \n1,1,Dune, '\n",
                "0,1,'old,A\n1,1,Dune,19'\n",
                "0, 1,'Main St\n1, 2,rack 19'\n"
            })
    void dittoMarksInAnyColumnsSwallowNothing(String rows) throws IOException {
        Table table = withNotes(rows);
        assertThatThrownBy(() -> table.forEach(row -> {})).hasMessageContaining(":2: a quotation mark in column");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0,1,',4,7,',Bo\n", "0,1,''\n", "0,1,'Hotel, 12, High Street'\n", "0,1,rack 19'\n"})
    void aNoteThatBeginsOrEndsOddlyIsNoDittoMark(String rows) throws IOException {
        List<Long> lines = new ArrayList<>();
        withNotes(rows).forEach(row -> lines.add(row.line()));
        assertThat(lines).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "site,address,mbps\n0,'Main St,100\n1,rack 19',2000\n",
                "site,address,mbps\n0,'Main St, Leeds,100\n1,rack 19',2000\n",
                "site;mbps;note\n0;100;'Main St\n1;1 000;rack 19'\n",
                "site,mbps,note\r0,100,'Main St\r1,,rack 19'\r",
                "site,mbps,region,note\n0,1,'\n2,8,'\n",
                "site,mbps,note\n0,1,'Hotel\nLeeds'\n",
                "\nsite,mbps,'note\n0,100,\n1,200,rack 19'\n2,300,\n"
            })
    void noCellOrHeadingMayHaveSeveralLines(String text) throws IOException {
        Table table = sitesIn(text);
        assertThatThrownBy(() -> table.forEach(row -> {}))
                .hasMessageContainingAll(":2: a quotation mark in column", "several lines on one");
    }

    private Table withNotes(String rows) throws IOException {
        return sitesIn("site,mbps,vendor,contact\n" + rows);
    }

    private Table sitesIn(String text) throws IOException {
        Path file = write(text.replace('\'', '"'));
        return Table.open(file, new Headings(List.of("site", "mbps"), List.of()), warnings::add);
    }

    @Test
    void aWrongFileIsRefusedWithItsCause() throws IOException {
        Path file = write("title\nviewer,channel,device,priority\n");
        assertThatThrownBy(() -> ViewerTable.read(file, LINEUP, 1, warnings::add))
                .hasMessageStartingWith(file + ":2: the header has no column bandwidth_kbps, loss_percent");

        Files.writeString(file, HEADER, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> ViewerTable.read(file, LINEUP, 1, warnings::add))
                .hasMessageContaining("is not UTF-8");
    }

    @Test
    void aCatalogMayGiveAddressesAndMeasuredScoresInAnyOrder() throws IOException {
        Path file = write("""
                channel,kbps,height,fps,codec,complexity,address,score_TV
                sport,4500,1080,50,AV1,2,239.1.1.2:5004,4.4
                news,800,540,29.97,H.264,,,
                Sport,400,360,25,hevc,2,,
                """);

        List<ChannelConfig> channels = CatalogTable.read(file, LINEUP.deviceNames(), warnings::add).stream()
                .map(CatalogTable.Channel::config)
                .toList();

        assertThat(channels).extracting(ChannelConfig::getName).containsExactly("sport", "news");
        assertThat(channels.get(0).getTiersList())
                .extracting(TierConfig::getKbps)
                .containsExactly(400, 4500);
        assertThat(channels.get(0).getTiers(1).getScoresOrThrow("tv")).isEqualTo(4.4);
        assertThat(channels.get(0).getTiers(1).getAddress())
                .isEqualTo(GroupAddress.parse("239.1.1.2:5004").packed());
        assertThat(channels.get(1).getTiers(0).getCodec()).isEqualTo("h264");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,400,540,25,hevc,1   | channel a already has a tier of 400 kbit/s
            a,-800,540,25,hevc,1  | kbps must be a number from 1 to 1000000, not '-800'
            a,800.5,540,25,hevc,1 | kbps must be a whole number
            a,800,540,25,hevc,2   | complexity was 1.0 for channel a in line 2
            a,8.000,540,25,hevc,1 | kbps '8.000' is ambiguous
            a,800,,,hevc,1        | 'height' is missing
            a,800,540,25,av1,1    | codec must be h264 or hevc, not 'av1'
            """)
    void aWrongTierIsRefusedWithItsLine(String row, String message) throws IOException {
        Path file = write(CATALOG_HEADER + "a,400,360,25,hevc,1\n" + row + "\n");

        assertThatThrownBy(() -> CatalogTable.read(file, LINEUP.deviceNames(), warnings::add))
                .hasMessageStartingWith(file + ":3: " + message);
    }

    @Test
    void aCatalogMayHaveRadioAndFrameRatesOfThreeDecimals() throws IOException {
        Path file = write("Channel;kbps;Height;FPS;Codec;Owner\nradio;192;;;MP2;\nfilm;800;540;23.976;hevc;us\n");

        List<CatalogTable.Channel> channels = CatalogTable.read(file, LINEUP.deviceNames(), warnings::add);

        assertThat(channels.get(0).config().getTiers(0).getScoresMap()).containsOnlyKeys("phone", "tablet", "tv");
        assertThat(channels.get(1).config().getTiers(0).getFps()).isEqualTo(23.976);
        assertThat(warnings).containsExactly(file + ":1: ignored columns: 'owner'");
    }

    private Path write(String text) throws IOException {
        return Files.writeString(folder.resolve("table.csv"), text);
    }
}
