package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.HistoryEndpoints;
import tv.tiercast.cli.Browser;
import tv.tiercast.cli.Distribution;
import tv.tiercast.cli.Distribution.Command;
import tv.tiercast.config.network.NetworkExport;
import tv.tiercast.config.network.NetworkFile;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;

/** A ring whose branches are cut and explained by an operator's commands. Everyone watches films, at 900, 2,400 or 4,000 kbit/s. */
class TreeIT {
    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static Distribution tiercast;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(home);
        tiercast = cluster.tiercast;
        NetworkConfig.Builder network = NetworkFile.read(LocalCluster.EXAMPLE.resolve("network.yaml")).toBuilder();
        for (SiteConfig.Builder site : network.getSitesBuilderList()) {
            site.addLinksBuilder().setName("east").setKbps(20_000).setTvShare(1);
            site.addLinksBuilder().setName("west").setKbps(20_000).setTvShare(1);
            site.addLinksBuilder()
                    .setName("olt1")
                    .setUnder("east")
                    .setKbps(10_000)
                    .setTvShare(1);
        }
        cluster.start(Files.writeString(home.resolve("ring.yaml"), NetworkExport.toYaml(network.build())));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aBranchIsPreviewedCutExplainedAndRestoredWhileTheOtherKeepsItsTier() throws Exception {
        Command east = watch(0, 1, "olt1/home1");
        Command west = watch(0, 2, "west/home2");
        assertThat(tiercast.run("whatif", 0, 3, "--link", "east").all())
                .contains("1 lowered")
                .containsPattern("east +20.0 +3.0 +4.0 +2.4");

        assertThat(tiercast.run("budget", 0, 3, "--link", "east", "-m", "fibre work")
                        .all())
                .containsPattern("site 0, link east: (in force|pending).*budget 3.0");
        east.says("down to 2400");
        LocalCluster.eventually(() -> assertThat(why(0, 1).getExplanation())
                .contains("The link east has committed 2.4 of its 3 Mbit/s, set by 'operator'"));
        assertThat(tiercast.run("why", 1).all()).contains("Way: uplink > east > olt1");
        assertThat(tiercast.run("site", 0).all())
                .contains("Committed  6.4", "east: 3.0 from operator (note: fibre work)")
                .containsPattern("east +20.0 +3.0 +2.4 +4.0 +1 +1 +0")
                .containsPattern("west +20.0 +20.0 +4.0 +4.0 +1 +0 +0");
        assertThat(tiercast.run("budgets", 0).all()).contains("0, link east");

        tiercast.run("budget", 0, 0.5, "--link", "olt1");
        east.says("parked");
        LocalCluster.eventually(
                () -> assertThat(why(0, 1).getExplanation()).contains("The link olt1 has committed 0 of its 0.5"));
        tiercast.run("budget", 0, "--withdraw", "--link", "olt1");
        tiercast.run("budgets", 0, "--cancel", "operator", "--link", "east");
        east.says("(?s)parked.*(up to|resumed at) 4000");
        assertThat(west.all()).doesNotContain("down to", "parked");
        assertThat(tiercast.run("audit").all()).contains("operator on east: 3 Mbit/s at sites 0");
        LocalCluster.eventually(() -> assertThat(cluster.call(
                                HistoryEndpoints.TIMELINE,
                                PeriodRequest.newBuilder().setSites("0").build())
                        .toString())
                .contains("budget of the link east cut from 20 to 3 Mbit/s: declared by operator"));
    }

    @Test
    @Tag("linux")
    void aBranchsMonitorCutsItAndAWrongNameIsRefused() throws Exception {
        Command east = watch(1, 11, "olt1/home1");
        Command west = watch(1, 12, "west/home2");
        SnmpSwitches switches = new SnmpSwitches(tiercast, home);
        int port = SnmpSwitches.freePort();
        switches.start(port, 9001, 3, 1);
        Path device = switches.device(port, "lag1", "community: words");
        assertThat(monitor("north", device).ends(1).all()).contains("no link 'north'");

        Command monitor = monitor("east", device);
        east.says("down to 2400");
        LocalCluster.eventually(
                () -> assertThat(why(1, 11).getExplanation()).contains("The link east", "set by its link monitor"));
        monitor.process().destroy();
        monitor.process().onExit().join();
        LocalCluster.eventually(() -> assertThat(cluster.call(Endpoints.STATUS, Empty.getDefaultInstance())
                        .toString())
                .contains("a cut of link east would have gone unseen"));
        assertThat(tiercast.run(
                                "monitor",
                                "--keys=keys/monitor",
                                "--forwarder",
                                cluster.forwarder,
                                "--site=1",
                                "--link=east",
                                "--withdraw")
                        .all())
                .contains("Link east of site 1 has no link reading");
        east.says("up to 4000");
        assertThat(west.all()).doesNotContain("down to", "parked");
    }

    @Test
    @Tag("browser")
    void theConsoleDrawsTheTreeAndCutsALink() throws Exception {
        Command east = watch(2, 21, "olt1/home1");
        try (Browser browser = new Browser()) {
            browser.open(cluster.profile().consoleUrl(0));
            browser.click("a[href='#/site/2']");
            browser.shows("#links", "(?s)east.*olt1.*west");
            browser.find("#link option[value=east]").click();
            browser.find("#mbps").sendKeys("3\n");
            browser.shows("#outcome", "would lower 1 and park 0");
            browser.click("#declare:enabled");
            browser.shows("#outcome", "In force: 2.4 Mbit/s committed of 3 Mbit/s");
            browser.shows("#links", "3 Mbit/s from operator");
            east.says("down to 2400");
            browser.click("#declarations button");
            browser.click("#declare:enabled");
            browser.shows("#outcome", "Withdrawn: .* of 20 Mbit/s");
        }
    }

    private static Command watch(int site, int viewer, String port) throws Exception {
        String ticket = tiercast.run("ticket", viewer, "--site", site, "--port", port, "--json")
                .json()
                .get("ticket")
                .asText();
        Command watch = tiercast.start("watch", "--ticket", ticket, "--agent", cluster.agent, "--channel", 3);
        watch.says(" 4000 kbit");
        return watch;
    }

    private static Viewer why(int site, int viewer) {
        return cluster.call(
                Endpoints.VIEWER,
                ViewerRequest.newBuilder().setSite("" + site).setViewer(viewer).build());
    }

    private static Command monitor(String link, Path device) throws Exception {
        return tiercast.start(
                "monitor",
                "--keys=keys/monitor",
                "--forwarder",
                cluster.forwarder,
                "--site=1",
                "--link",
                link,
                "--snmp",
                device);
    }
}
