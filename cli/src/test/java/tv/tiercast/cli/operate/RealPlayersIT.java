package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.cli.Browser;
import tv.tiercast.cli.Distribution;
import tv.tiercast.runtime.Address;

/** The examples for hls.js, dash.js, Shaka and HAProxy, with those programs. It needs {@code npm ci} and ffmpeg too. */
@Tag("browser")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RealPlayersIT {
    private static LocalCluster cluster;
    private static VideoOrigin origin;
    private static Browser browser;
    private static Address proxy;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        assertThat(Distribution.ROOT.resolve("node_modules"))
                .as("what 'npm ci' installs")
                .isDirectory();
        cluster = new LocalCluster(home);
        origin = new VideoOrigin(cluster.tiercast, home.resolve("video"));
        browser = new Browser();
        cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
        cluster.awaitStandby();
        proxy = cluster.freeAddress();
        ProxyExampleIT.start(cluster.tiercast, proxy.toString(), cluster.agent.toString(), cluster.standby.toString());
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable part : new AutoCloseable[] {browser, origin, cluster}) {
            if (part != null) {
                part.close();
            }
        }
    }

    @BeforeEach
    void widenTheLink() {
        origin.linkKbps = 12_000;
    }

    @ParameterizedTest
    @CsvSource({"hls, 1", "dash, 2", "shaka, 3"})
    @Order(1)
    void aCmcdSetUpLowersAViewerWhoseLinkNarrows(String player, int viewer) throws Exception {
        browser.open(origin.url("cli/src/test/players/cmcd.html"));
        browser.script("watch(...arguments)", player, "http://" + proxy + "/site-0", cluster.ticket(viewer, 0));
        browser.shows("#assignment", "^4000 ");
        awaitVideo("video.currentTime > 3");
        origin.linkKbps = 3_400;
        browser.shows("#assignment", "^(2400|900) own_link");

        String calls = "performance.getEntriesByType('resource').filter(call => call.name.includes('/v1/cmcd'))";
        assertThat(browser.script("return " + calls
                        + ".some(call => call.name.includes('&sent_ms=') && call.responseStatus == 200)"))
                .as("a call dated in site time")
                .isEqualTo(true);
        assertThat(browser.script("return " + calls + ".some(call => call.name.includes('tc1.'))"))
                .as("a ticket or a pass in a URL")
                .isEqualTo(false);
    }

    @Test
    @Order(2)
    void aPageCanReadTheRefusalOfALargeBatch() {
        browser.open(origin.url("examples/browser/index.html"));
        String post =
                "return fetch(arguments[0], {method: 'POST', headers: {'X-App': '1'}, body: 'e=t\\n'.repeat(1e5)}).then(r => r.status)";
        assertThat(browser.script(post, "http://" + cluster.agent + "/v1/cmcd")).isEqualTo(413L);
    }

    @Test
    @Order(3)
    void hlsJsPlaysItsAssignedTierThroughOneAddressWhileTheAgentIsStopped() throws Exception {
        browser.open(origin.url("examples/hls/index.html"));
        browser.find("#agent").sendKeys("ws://" + proxy + "/site-0");
        browser.find("#ticket").sendKeys(cluster.ticket(4, 0));
        browser.find("#playlist").sendKeys(origin.url("video/{channel}/master.m3u8"));
        browser.script("document.querySelector('#channel').value = 3");
        browser.click("#watch");
        awaitVideo("video.videoHeight == 180 && video.currentTime > 1");

        cluster.stopAgent().says("owned by agent standby");
        cluster.tiercast.run("budget", 0, 1);
        browser.shows("#status", "at 900 kbit/s");
        awaitVideo("video.videoHeight == 90"); // on this link hls.js itself would stay at 180
        cluster.tiercast.run("budget", 0, 0.5);
        browser.shows("#status", "Back shortly");
        awaitVideo("video.readyState == 0");
    }

    private static void awaitVideo(String condition) throws InterruptedException {
        LocalCluster.eventually(
                () -> assertThat(browser.script("const video = document.querySelector('video'); return " + condition))
                        .as(condition)
                        .isEqualTo(true));
    }
}
