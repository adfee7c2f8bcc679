package tv.tiercast.cli.operate;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Browser;
import tv.tiercast.cli.Distribution;

/** examples/browser in a real browser, against real processes. */
@Tag("browser")
class BrowserExampleIT {
    @Test
    void aBrowserWatchesChangesChannelIsMovedByItsLinkAndByABudgetThroughTheLastStandbyAndLeaves(@TempDir Path home)
            throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                Browser browser = new Browser()) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.awaitStandby();
            Distribution.Command third = cluster.addThirdAgent(cluster.freeAddress());
            String ticket = cluster.tiercast
                    .run("ticket", 1, "--site", 0)
                    .says("tc1\\.[\\w.-]+")
                    .group();
            browser.open(Distribution.ROOT
                    .resolve("examples/browser/index.html")
                    .toUri()
                    .toString());
            browser.find("#agent").sendKeys(cluster.agent.toString());
            browser.find("#ticket").sendKeys(ticket);
            browser.click("#watch");
            browser.shows("#screen", "Channel 1 at \\d+ kbit/s");

            try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                recoversFrom(browser, "#agent", "127.0.0.1:" + mute.getLocalPort(), "no answer from");
            }
            recoversFrom(browser, "#agent", "127.0.0.1:port", "cannot use the address");
            recoversFrom(browser, "#ticket", "tc1.wrong", "ticket");

            type(browser, "#channel", "99");
            browser.click("#watch");
            browser.shows("#log", "refused: unknown_channel");
            type(browser, "#channel", "3");
            browser.click("#watch");
            browser.shows("#screen", "Channel 3 at 4000 kbit/s, from 239.20.3.3:5004");

            type(browser, "#bandwidth", "3000");
            browser.shows("#log", "Channel 3 at 2400 .*own_link");
            cluster.killBothAgents();
            cluster.tiercast.start("budget", 0, 0.5);
            browser.shows("#screen", "back shortly");
            browser.click("#leave");
            browser.shows("#screen", "Not watching");
            third.process().destroyForcibly();
            browser.shows("#screen", "Out of touch");
        }
    }

    private static void recoversFrom(Browser browser, String field, String wrong, String complaint)
            throws InterruptedException {
        String right = browser.find(field).getDomProperty("value");
        type(browser, field, wrong);
        browser.click("#watch");
        browser.shows("#log", complaint);
        browser.shows("#screen", "Not watching|Out of touch");
        type(browser, field, right);
        browser.click("#watch");
        browser.shows("#screen", "Channel 1 at");
    }

    private static void type(Browser browser, String field, String value) {
        browser.script("document.querySelector(arguments[0]).value = arguments[1]", field, value);
    }
}
