package tv.tiercast.cli.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Main;

class OfflineCommandsTest {
    private static final String SCORE = "score --device tv --codec hevc --kbps 4500 --height 1080 --fps ";

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void planPrintsEachViewersTierAndOptions() throws IOException {
        JsonNode plan = plan("500");

        assertThat(plan.get("budget_kbps").asInt()).isEqualTo(500_000);
        assertThat(plan.get("committed_kbps").asInt()).isEqualTo(7000);
        assertThat(plan.at("/viewers/0/score").asDouble()).isCloseTo(4.19, within(0.005));
        assertThat(plan.at("/viewers/1/options").findValuesAsText("kbps"))
                .containsExactly("400", "800", "1500", "2500");
        assertThat(plan.at("/viewers/1/goal")).isEqualTo(plan.at("/viewers/1/score"));
    }

    @Test
    void planKeepsADeviceToOneCodecAsALiveSiteDoes() throws IOException {
        Path catalog = Files.writeString(folder.resolve("channels.csv"), """
                channel,kbps,height,fps,codec
                news,800,360,25,h264
                news,2500,720,25,h264
                news,4500,1080,50,hevc
                """);
        Path viewers = Files.writeString(folder.resolve("viewers.csv"), """
                viewer,channel,device,priority,bandwidth_kbps,loss_percent
                anna,news,tv,standard,50000,0
                """);

        assertThat(run("plan", viewers.toString(), "--catalog", catalog.toString(), "--budget-mbps", "50", "--json"))
                .isZero();

        assertThat(new ObjectMapper()
                        .readTree(out.toString())
                        .at("/viewers/0/options")
                        .findValuesAsText("kbps"))
                .containsExactly("800", "2500");
    }

    @Test
    void aParkedViewerHasNoRateAndNoScore() throws IOException {
        JsonNode plan = plan("0.399");

        assertThat(plan.at("/viewers/0/kbps").isNull()).isTrue();
        assertThat(plan.at("/viewers/0/score").isNull()).isTrue();
    }

    @Test
    void scorePrintsThreeDecimalsAndRefusesNonsense() {
        assertThat(run((SCORE + "50").split(" "))).isZero();
        assertThat(out.toString().strip()).isEqualTo("4.192");

        assertThat(run((SCORE + "0").split(" "))).isEqualTo(2);
        assertThat(err.toString()).contains("--fps must be from 1 to 1000, not 0");
    }

    @Test
    void scoreCountsTheFieldsOfAnInterlacedPicture() {
        assertThat(run((SCORE + "25 --source-fps 50 --interlaced --width 1920").split(" ")))
                .isZero();
        assertThat(out.toString().strip()).isEqualTo("4.192");
    }

    @Test
    void aWarningGoesToStandardErrorAndLeavesTheJsonWhole() throws IOException {
        Files.writeString(folder.resolve("sites.csv"), "site,uplink_mbps,owner\n0,100,us\n");
        Path network = Files.writeString(folder.resolve("network.yaml"), "sites: sites.csv\ncatalog: built-in");

        assertThat(run("config", "validate", network.toString(), "--json")).isZero();

        assertThat(new ObjectMapper().readTree(out.toString()).get("sites")).hasSize(1);
        assertThat(err.toString()).contains("warning: ", "sites.csv:1: ignored columns: 'owner'");
    }

    @Test
    void thePlansTableAlignsLongNames() throws IOException {
        Path viewers = Files.writeString(folder.resolve("viewers.csv"), """
                viewer,channel,device,priority,bandwidth_kbps,loss_percent
                the-television-in-room-12,ch001,tv,premium,300000,0
                v2,ch001,phone,basic,3100,0
                """);

        assertThat(run("plan", viewers.toString(), "--budget-mbps", "500")).isZero();

        assertThat(out.toString())
                .contains("\nthe-television-in-room-12  ch001    tv      premium ")
                .contains("\nv2                         ch001    phone   basic ");
    }

    @Test
    void checkRefusesWhatIsNotAFolder() throws IOException {
        assertThat(run("check", Files.createFile(folder.resolve("file")).toString()))
                .isEqualTo(2);
        assertThat(err.toString()).contains("file: no such folder");
    }

    private JsonNode plan(String budgetMbps) throws IOException {
        Path viewers = Files.writeString(folder.resolve("viewers.csv"), """
                viewer,channel,device,priority,bandwidth_kbps,loss_percent
                v1,ch001,tv,premium,300000,0
                v2,ch001,phone,basic,3100,0.05
                """);
        assertThat(run("plan", viewers.toString(), "--budget-mbps", budgetMbps, "--json"))
                .isZero();
        return new ObjectMapper().readTree(out.toString());
    }

    private int run(String... arguments) {
        return Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments);
    }
}
