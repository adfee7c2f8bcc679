package tv.tiercast.cli.operate;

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
    void aBrowserWatchesChangesChannelIsMovedByItsLinkAndByABudgetThroughTheStandbyAndLeaves(@TempDir Path home)
            throws Exception {
        try (LocalCluster cluster = new LocalCluster(home);
                Browser browser = new Browser()) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            cluster.awaitStandby();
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

            type(browser, "#channel", "99");
            browser.click("#watch");
            browser.shows("#log", "refused: unknown_channel");
            type(browser, "#channel", "3");
            browser.click("#watch");
            browser.shows("#screen", "Channel 3 at 4000 kbit/s, from 239.20.3.3:5004");

            type(browser, "#bandwidth", "3000");
            browser.shows("#log", "Channel 3 at 2400 .*own_link");
            cluster.killAgent();
            cluster.tiercast.run("budget", 0, 0.5);
            browser.shows("#screen", "back shortly");
            browser.click("#leave");
            browser.shows("#screen", "Not watching");
        }
    }

    private static void type(Browser browser, String field, String value) {
        browser.script("document.querySelector(arguments[0]).value = arguments[1]", field, value);
    }
}
