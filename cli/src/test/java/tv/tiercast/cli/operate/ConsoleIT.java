package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Browser;
import tv.tiercast.config.network.NetworkExport;
import tv.tiercast.config.network.NetworkFile;

/** The console in a real browser, against real processes. */
@Tag("browser")
class ConsoleIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Test
    void anOperatorCutsABudgetFollowsAViewerAndLosesTheQuorum(@TempDir Path home) throws Exception {
        String example = NetworkExport.toYaml(NetworkFile.read(LocalCluster.EXAMPLE.resolve("network.yaml")));
        Path network = Files.writeString(home.resolve("network.yaml"), example.replace("hillside", "'" + MARKUP + "'"));
        try (LocalCluster cluster = new LocalCluster(home);
                Browser browser = new Browser()) {
            cluster.start(network);
            try (Crowd crowd = new Crowd(cluster)) {
                crowd.gather();
                signIn(browser, cluster);
                previewsComeFirst(browser, cluster);
                cutAndWithdraw(browser);
                crowd.assertPromisesKept();
                declareWithoutTheAgent(browser, cluster);
                loseControllers(browser, cluster);
            }
        }
    }

    private static void signIn(Browser browser, LocalCluster cluster) throws Exception {
        String url = cluster.profile().consoleUrl(0);
        browser.open(url.replaceFirst("#.*", ""));
        browser.find("input[type=password]").sendKeys("tct_wrong\n");
        browser.shows("main", "not one of this cluster's");

        browser.open(url);
        browser.shows("#cluster-state", "Serving: 3 of 3");
        browser.shows("#sites", Pattern.quote(MARKUP));
        assertThat(browser.script("return document.querySelectorAll('main img').length"))
                .isEqualTo(0L);
        assertThat(browser.script("return location.hash")).isEqualTo("#/");
        assertThat(
                        browser.script(
                                "return performance.getEntriesByType('resource').every(r => r.name.startsWith(location.origin))"))
                .isEqualTo(true);
    }

    private static void previewsComeFirst(Browser browser, LocalCluster cluster) throws Exception {
        browser.click("a[href='#/site/2']");
        browser.shows("h1", "airport");
        browser.find("#mbps").sendKeys("0\n\n");
        browser.shows("#outcome", "Nothing has changed yet. It would lower 0 and park 12 of 12");
        browser.shows("#declare", "Declare 0 Mbit/s: park 12 viewers");

        browser.find("#mbps").sendKeys("4000");
        assertThat(browser.script("return document.querySelectorAll('#declare, #outcome:not(:empty)').length"))
                .isEqualTo(0L);
        browser.click("#preview");
        browser.shows("#declare", "^Declare 4000 Mbit/s$");
        cluster.tiercast.run("budget", 2, 500, "--source", "noc");
        browser.shows("#outcome", "out of date");
        browser.click("#preview");
        browser.shows("#outcome", "The budget would be 500 Mbit/s, because a lower limit also holds");
        browser.shows("#declarations", "^500 Mbit/s from noc\\s+Withdraw$");
        browser.click("nav a");
    }

    private static void cutAndWithdraw(Browser browser) throws Exception {
        browser.click("a[href='#/site/1']");
        browser.shows("h1", "old-town");
        browser.find("#mbps").sendKeys("3.5");
        browser.click("#preview");
        browser.shows("#outcome", "would lower [1-9]\\d* and park 0 of 12 viewers");
        browser.click("#declare");
        browser.shows("#outcome", "In force: .* of 3.5 Mbit/s");
        browser.find(".chart .budget");

        browser.click("nav a");
        browser.shows("#sites tbody tr", "old-town.*Short of budget");
        browser.find("#find-viewer input").sendKeys("13\n");
        browser.shows("#why", "below its goal, for lack of budget");
        browser.shows("main", "down to \\d+ kbit/s");

        browser.click("a[href='#/site/1']");
        browser.click("#declarations button");
        browser.shows("#outcome", "Withdrawn: .* of 800 Mbit/s");
        browser.click("a[href='#/audit']");
        browser.shows("main", "3.5 Mbit/s at sites 1");
    }

    private static void declareWithoutTheAgent(Browser browser, LocalCluster cluster) throws Exception {
        cluster.killBothAgents();
        browser.click("nav a");
        browser.click("a[href='#/site/3']");
        browser.shows("main", "(?s)Cut off.*number 3");
        browser.find("#mbps").sendKeys("50\n");
        browser.click("#declare");
        browser.shows("#outcome", "Pending: the controllers have saved the budget, but the site is out of touch");
    }

    private static void loseControllers(Browser browser, LocalCluster cluster) throws Exception {
        browser.click("nav a");
        cluster.kill(1, 2);
        browser.shows("#cluster-state", "No quorum: 1 of 3");
        browser.shows(".alarms", "no quorum");
        browser.shows(".tiles", "(?i)Viewers\\s+Unknown");
        browser.shows("#sites", "harbour.*\\(stale\\)\\s+12");
        cluster.kill(0);
        browser.shows("#trouble", "Controller 0 does not answer.*Use controller 1");
        browser.shows("#sites", "harbour");
    }
}
