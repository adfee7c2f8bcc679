package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ReadingsRequest;
import tv.tiercast.api.wire.Endpoints;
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
            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                crowd.gather();
                signIn(browser, cluster);
                previewsComeFirst(browser, cluster);
                cutAndWithdraw(browser);
                aDoubleClickWithdrawsNothing(browser, cluster);
                aClickAndTheScrollPositionOutliveARefresh(browser, cluster);
                aDeclarationSaysWhatItReplacesAndWhatBecomesOfIt(browser, cluster);
                aRefreshKeepsFocusAndAlarmsLeadToSites(browser, cluster);
                backKeepsThePlaceAndAWrongSiteHasNoForm(browser);
                aFigureAboveNormalIsNoCut(browser, cluster);
                aChannelsRuleShowsAtItsSitesAndOnItsPage(browser, cluster);
                workIsPlannedListedAndCancelled(browser);
                aPreviewLastsAsLongAsTheBudgetThatItWasMadeUnder(browser, cluster);
                withdrawalsOnAPhone(browser, cluster);
                aReadOnlyUserOnAPhone(browser, cluster);
                crowd.assertPromisesKept();
                aSessionIsEndedOnlyOnceThatIsConfirmed(browser, cluster);
                declareWithoutTheAgent(browser, cluster);
                signingOutAtAnotherControllerLeavesNoTokenBehind(browser, cluster);
                loseControllers(browser, cluster);
            }
        }
    }

    private static void aChannelsRuleShowsAtItsSitesAndOnItsPage(Browser browser, LocalCluster cluster)
            throws Exception {
        Object page = browser.script("return location.hash");
        cluster.tiercast.run("channel", 3, "--priority", "premium", "--reserve", 2_400, "--region", "north");
        browser.script("location.hash = '#/site/1'");
        browser.shows("#favoured", "premium.*2\\.4");
        browser.click("#favoured a");
        browser.shows("main", "north\\s+at once\\s+it is cleared");
        cluster.tiercast.run("channel", 3, "--clear");
        browser.script("location.hash = arguments[0]", page);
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
        browser.shows("#declarations", "^500 Mbit/s from noc \\(by \\S+\\)\\s+Withdraw$");
        browser.click("nav a");
    }

    private static void aSessionIsEndedOnlyOnceThatIsConfirmed(Browser browser, LocalCluster cluster) throws Exception {
        cluster.tiercast.run("watch", "--site", 1, "--viewer", 9001, "--for", 0);
        browser.open(cluster.profile().consoleUrl(0));
        browser.shows("#caller", "operator");
        browser.script("location.hash = '#/viewer/9001/1'");
        browser.click("#stop button");
        browser.click("#stop .danger");
        browser.shows("#why", "An operator has stopped it");
        browser.shows("#stop", "Let it watch again");
        browser.click("#stop button");
        browser.shows("#stop", "End its session");
        browser.click("nav a");
    }

    private static void cutAndWithdraw(Browser browser) throws Exception {
        browser.click("a[href='#/site/1']");
        browser.shows("h1", "old-town");
        browser.find("#mbps").sendKeys("3.5");
        browser.click("#preview");
        browser.shows("#outcome", "would lower [1-9]\\d* and park 0 of 12 viewers.*last until it is withdrawn");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "In force: .* of 3.5 Mbit/s");
        assertThat(browser.script("return document.activeElement.id")).isEqualTo("outcome");
        browser.shows(".tiles", "(?i)Need\\s+[\\d.]+ Mbit/s");
        browser.find(".chart .budget");

        browser.click("nav a");
        browser.shows("#sites tbody tr", "old-town.*Short of budget");
        browser.find("#find-viewer input").sendKeys(" 13\n");
        browser.shows("#why", "below its goal, for lack of budget");
        browser.shows("main", "down to \\d+ kbit/s");
        browser.shows(".tiles", "minimum 4.00");

        browser.click("a[href='#/site/1']");
        browser.click("#declarations button");
        browser.shows("#declare", "Withdraw the limit from operator");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "Withdrawn: .* of 800 Mbit/s");
        browser.click("a[href='#/audit']");
        browser.shows("main", "3.5 Mbit/s at sites 1");
    }

    private static void aDoubleClickWithdrawsNothing(Browser browser, LocalCluster cluster) throws Exception {
        cluster.tiercast.run("budget", 2, 600, "--source", "works", "--for", "48h");
        browser.script("location.hash = '#/site/2'");
        browser.shows("#declarations", "from works .*until \\d{4}-\\d\\d-\\d\\d \\d\\d:");
        browser.doubleClick("[data-source=noc]");
        browser.shows("#outcome", "Nothing has changed yet.*withdraws 500 Mbit/s from noc.*would be 600 Mbit/s");
        browser.doubleClick("#declare:enabled");
        browser.shows("#outcome", "Withdrawn: .* of 600 Mbit/s");
        browser.shows("#declarations", "^600 Mbit/s from works");
    }

    private static void aClickAndTheScrollPositionOutliveARefresh(Browser browser, LocalCluster cluster)
            throws Exception {
        browser.script("scrollTo(0, 50)");
        browser.press("[data-source=works]");
        cluster.tiercast.run("budget", 2, 650, "--source", "other");
        browser.shows("#declarations", "from other");
        browser.release();
        browser.shows("#declare", "Withdraw the limit from works");
        assertThat(browser.script("return scrollY")).isEqualTo(50L);
    }

    private static void aDeclarationSaysWhatItReplacesAndWhatBecomesOfIt(Browser browser, LocalCluster cluster)
            throws Exception {
        browser.find("#mbps").sendKeys("900000\n");
        browser.shows("#outcome", "Refused: .* more than the site's uplink");
        browser.find("#mbps").clear();
        browser.find("#mbps").sendKeys("400");
        browser.find("#minutes").sendKeys("999999\n");
        browser.shows("#outcome", "Refused: an expiry is at most");
        assertThat(count(browser, "#declare")).isZero();

        cluster.tiercast.run("budget", 2, 700, "--for", "1h");
        browser.shows("#declarations", "700 Mbit/s from operator");
        browser.find("#minutes").clear();
        browser.click("#preview");
        browser.shows("#outcome", "It replaces 700 Mbit/s from operator \\(by \\S+\\), until");
        browser.shows("#declare", "Declare 400 Mbit/s in place of 700 Mbit/s");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "In force: .* of 400 Mbit/s");
        cluster.tiercast.run("budget", 2, 450).says("It replaced 400.0 Mbit/s");
        browser.shows("#outcome", "no longer stands: it was replaced by 450 Mbit/s");
    }

    private static void aRefreshKeepsFocusAndAlarmsLeadToSites(Browser browser, LocalCluster cluster) throws Exception {
        browser.click("nav a");
        browser.shows("#sites", "harbour");
        browser.script("window.table = document.querySelector('#sites table');"
                + " table.querySelector(\"a[href='#/site/0']\").focus()");
        cluster.tiercast.run("budget", "1,3", 3.5);
        browser.shows("#sites tbody tr:nth-child(2)", "Short of budget");
        assertThat(browser.script("return table.isConnected && document.activeElement.hash"))
                .isEqualTo("#/site/0");
        browser.click(".alarm a[href='#/sites/1,3']");
        LocalCluster.eventually(
                () -> assertThat(count(browser, "#sites tbody tr")).isEqualTo(2));
        browser.script("location.hash = '#/sites/0-3/3'");
        browser.shows("#sites", "harbour");
        assertThat(count(browser, "#sites tbody tr")).as("every third site").isEqualTo(2);
        cluster.tiercast.run("budget", "1,3", "--withdraw");
    }

    private static void backKeepsThePlaceAndAWrongSiteHasNoForm(Browser browser) throws Exception {
        browser.setWidth(390);
        browser.click("nav a");
        browser.shows("#sites", "harbour");
        browser.find("input[type=search]").sendKeys("o");
        browser.script("scrollTo(0, 200)");
        browser.script("location.hash = '#/site/999'");
        browser.shows("#trouble", "999");
        assertThat(browser.find("#mbps").isDisplayed()).isFalse();

        browser.script("history.back()");
        LocalCluster.eventually(
                () -> assertThat(browser.script("return document.querySelector('input[type=search]')?.value + scrollY"))
                        .isEqualTo("o200"));
        browser.setWidth(1400);
    }

    private static void aFigureAboveNormalIsNoCut(Browser browser, LocalCluster cluster) throws Exception {
        browser.script("location.hash = '#/site/1'");
        browser.shows(".tiles", "800 Mbit/s\\s+normally");
        browser.find("#mbps").sendKeys("900\n");
        browser.shows("#outcome", "no cut: it raises the budget from 800 Mbit/s.*above the normal 800 Mbit/s");
        browser.shows("#declare.danger", "Declare 900 Mbit/s: go above the normal 800 Mbit/s");
        cluster.tiercast.run("whatif", 1, 900).says("(?s)rise from 800.0 to 900.0.*would be ABOVE NORMAL at sites 1");
        cluster.tiercast.run("budget", 1, 900).says("is ABOVE NORMAL at sites 1");
        browser.shows(".tiles", "900 Mbit/s\\s+above the normal 800");
        cluster.tiercast.run("budget", 1, "--withdraw");
    }

    private static void workIsPlannedListedAndCancelled(Browser browser) throws Exception {
        browser.script("location.hash = '#/site/0'");
        browser.shows("h1", "harbour");
        browser.script(
                "document.querySelector('#from').value = arguments[0]",
                LocalDate.now(ZoneOffset.UTC).plusDays(3) + "T02:00");
        browser.find("#minutes").sendKeys("120");
        browser.find("#note").sendKeys(MARKUP);
        browser.click("#maintenance");
        browser.find("#mbps").sendKeys("3.5\n");
        browser.shows("#outcome", "would lower [1-9].*start at \\S+ 02:00:00.*page nobody.*until \\S+ 0[345]:00:00");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "Due at \\S+ 02:00:00");
        browser.click("a[href='#/budgets']");
        browser.shows("#budgets", "(?s)Due, maintenance.*3.5 Mbit/s.*" + Pattern.quote(MARKUP));
        browser.click("#budgets a[href='#/site/0']");
        browser.shows("#declarations", "(?s)due at .*" + Pattern.quote(MARKUP) + ".*Cancel");
        browser.click("#declarations button");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "Withdrawn");
        browser.script("location.hash = '#/site/1'");
    }

    private static void aPreviewLastsAsLongAsTheBudgetThatItWasMadeUnder(Browser browser, LocalCluster cluster)
            throws Exception {
        browser.shows("h1", "old-town");
        previewAheadOfThePage(browser, cluster);
        browser.script("releaseRefresh()");
        browser.shows(".tiles", "300 Mbit/s\\s+normally");
        assertThat(browser.find("#outcome").getText()).contains("Nothing has changed yet");
        cluster.tiercast.run("budget", 1, "--withdraw", "--source", "ahead");
        browser.shows("#outcome", "out of date");

        previewAheadOfThePage(browser, cluster);
        cluster.tiercast.run("budget", 1, "--withdraw", "--source", "ahead");
        cluster.tiercast.run("budget", 1, 800, "--source", "marker");
        browser.script("releaseRefresh()");
        browser.shows("#declarations", "from marker");
        assertThat(browser.find("#outcome").getText()).contains("out of date");
        cluster.tiercast.run("budget", 1, "--withdraw", "--source", "marker");
    }

    /** Makes a preview under a cut to 300 Mbit/s, while an answer from before that cut is on its way to the page. */
    private static void previewAheadOfThePage(Browser browser, LocalCluster cluster) throws Exception {
        browser.shows(".tiles", "800 Mbit/s\\s+normally");
        browser.script("""
                const plain = fetch;
                window.releaseRefresh = null;
                window.fetch = async (path, options) => {
                  const answer = await plain(path, {...options, signal: null});
                  if (path.endsWith('/sites/1')) {
                    window.fetch = plain;
                    await new Promise(resolve => window.releaseRefresh = resolve);
                  }
                  return answer;
                };
                """);
        LocalCluster.eventually(() ->
                assertThat(browser.script("return releaseRefresh !== null")).isEqualTo(true));
        cluster.tiercast.run("budget", 1, 300, "--source", "ahead");
        browser.find("#mbps").clear();
        browser.find("#mbps").sendKeys("400\n");
        browser.shows("#outcome", "The budget would be 300 Mbit/s, because a lower limit also holds");
    }

    private static void withdrawalsOnAPhone(Browser browser, LocalCluster cluster) throws Exception {
        browser.setWidth(390);
        long nanos = System.currentTimeMillis() * 1_000_000 + 1;
        cluster.tiercast.run("budget", 1, 300, "--source", "robot", "--sequence", nanos);
        browser.shows("#declarations", "^300 Mbit/s from robot");
        // Notes whether the button could be pressed at the moment that it appeared.
        browser.script(
                "new MutationObserver(() => window.live ??= document.querySelector('#declare')?.matches(':enabled'))"
                        + ".observe(document.body, {childList: true, subtree: true})");
        browser.tapTwice("[data-source=robot]", Duration.ofMillis(450));
        browser.shows("#outcome", "Nothing has changed yet");
        browser.shows("#declare:enabled", "Withdraw the limit from robot");
        assertThat(browser.script("return live")).isEqualTo(false);
        browser.shows("#declarations", "^300 Mbit/s from robot");
        browser.click("#declare");
        browser.shows("#outcome", "Withdrawn: .* of 800 Mbit/s");
        cluster.tiercast.run("budget", 1, 200, "--source", "robot", "--sequence", nanos + 1);
        browser.shows("#outcome", "no longer stands: it was replaced by 200 Mbit/s");
        cluster.tiercast.run("budget", 1, "--withdraw", "--source", "robot");

        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            ReadingsRequest.Builder readings =
                    ReadingsRequest.newBuilder().setSource("snmp").setValidS(1);
            readings.addReadingsBuilder().setSite(1).setUplinkKbps(500_000);
            client.call(Endpoints.READINGS, readings.build());
        }
        browser.shows("#declarations", "(?s)from reading snmp.*Overdue since \\d");
        cluster.tiercast.run("site", 1).says("from reading snmp, OVERDUE");
        browser.click("[data-source=snmp]");
        browser.shows("#outcome", "It withdraws \\d+ Mbit/s from reading snmp");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "Withdrawn: .* of 800 Mbit/s");
        browser.setWidth(1400);
    }

    private static void aReadOnlyUserOnAPhone(Browser browser, LocalCluster cluster) throws Exception {
        browser.shows("#caller", "\\(operator\\)");
        browser.click("#sign-out");
        assertThat(browser.script("return document.title + sessionStorage.length"))
                .isEqualTo("Sign in · Tiercast0");
        browser.setWidth(390);
        String token = ClientProfile.load(cluster.keys.resolve("read-only.json"))
                .contents()
                .getToken();
        browser.find("input[type=password]").sendKeys(token + "\n");
        browser.shows("#caller", "\\(read only\\)");
        for (String page : List.of("", "controllers", "audit", "viewer/13", "site/2")) {
            browser.open(cluster.profile().consoleUrl(0).replaceFirst("#.*", "#/" + page));
            browser.find("main td");
            assertThat(browser.script("return [document.documentElement, ...document.querySelectorAll('.card')]"
                            + ".filter(box => box.scrollWidth > box.clientWidth).map(box => box.innerText).join()"))
                    .as("what is cut off at #/%s", page)
                    .isEqualTo("");
        }
        browser.find("#mbps").sendKeys("3\n");
        browser.shows("#outcome", "Nothing has changed yet");
        assertThat(count(browser, "#declare, #declarations button")).isZero();
        assertThat(browser.script("return document.title")).isEqualTo("airport · Tiercast");
        browser.setWidth(1400);
        browser.open(cluster.profile().consoleUrl(0));
        browser.shows("#caller", "\\(operator\\)");
    }

    private static long count(Browser browser, String selector) {
        return (Long) browser.script("return document.querySelectorAll(arguments[0]).length", selector);
    }

    private static void declareWithoutTheAgent(Browser browser, LocalCluster cluster) throws Exception {
        cluster.killBothAgents();
        browser.click("nav a");
        browser.click("a[href='#/site/3']");
        browser.shows("main", "(?s)Cut off.*number 3");
        browser.find("#mbps").sendKeys("50\n");
        browser.click("#declare:enabled");
        browser.shows("#outcome", "Pending: the controllers have saved the budget, but the site has not confirmed it");
        cluster.startAgentAgain();
        browser.shows("#outcome", "In force: .* of 50 Mbit/s");
    }

    private static void signingOutAtAnotherControllerLeavesNoTokenBehind(Browser browser, LocalCluster cluster)
            throws Exception {
        cluster.kill(0);
        browser.click("#trouble a");
        browser.shows("#cluster-state", "Serving: 2 of 3");
        browser.shows("main", "number 3");
        cluster.startControllers(0);
        browser.shows("#cluster-state", "Serving: 3 of 3");
        browser.click("#sign-out");

        browser.script("history.back()");
        String first = cluster.profile().consoleUrl(0);
        LocalCluster.eventually(() -> assertThat(first).startsWith((String) browser.script("return location.origin")));
        browser.shows("main", "(?i)sign in|number 3");
        assertThat(browser.script("return document.activeElement.type + sessionStorage.length"))
                .isEqualTo("password0");
        browser.open(first);
        browser.shows("#caller", "\\(operator\\)");
    }

    private static void loseControllers(Browser browser, LocalCluster cluster) throws Exception {
        browser.click("nav a");
        cluster.kill(1, 2);
        browser.shows("#cluster-state", "No quorum: 1 of 3");
        browser.shows(".alarms", "no quorum");
        browser.shows(".tiles", "(?i)Viewers\\s+Unknown");
        browser.shows("#sites", "harbour.*\\(stale\\)\\s+12");
        browser.click("#sign-out");
        browser.find("input[type=password]").sendKeys("tct_wrong\n");
        browser.shows("main output", "no quorum");
        assertThat(browser.script("return sessionStorage.length"))
                .as("a token that may be good is kept")
                .isEqualTo(1L);
        browser.find("input[type=password]").sendKeys(cluster.profile().consoleUrl(0) + "\n");
        browser.shows("#sites", "harbour");
        cluster.kill(0);
        browser.shows("#trouble", "Controller 0 does not answer.*could reach no other");
        assertThat(count(browser, "#trouble a")).isZero();
        browser.shows("#sites", "harbour");
    }
}
