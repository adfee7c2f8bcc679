package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.cli.operate.LocalCluster.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ticket.Ticket;

/** An operator's own network, from its files to watching viewers, and the things that it does to it while they watch. */
class OwnNetworkIT {
    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static Distribution tiercast;
    private static ViewerCrowd crowd;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(home);
        tiercast = cluster.tiercast;
        cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
        crowd = new ViewerCrowd(cluster);
        crowd.gather();
    }

    @AfterAll
    static void stop() {
        cluster.close();
        if (crowd != null) {
            crowd.close();
        }
    }

    @AfterEach
    void promisesHold() throws Exception {
        crowd.assertPromisesKept();
    }

    @Test
    void aWatchedTierIsWithdrawnUnderLoadAndTheChangeIsRolledBack() throws Exception {
        eventually(() -> assertThat(crowd.ratesOn(1)).contains(3200));
        String exported = tiercast.run("config", "export").all();
        Path changed = Files.writeString(home.resolve("changed.yaml"), exported.replace("kbps: 3200,", "kbps: 2900,"));
        long onTier = crowd.ratesOn(1).stream().filter(kbps -> kbps == 3200).count();

        JsonNode preview = tiercast.run("config", "diff", changed, "--json").json();
        assertThat(preview.get("changes")).hasSize(2);
        assertThat(preview.at("/impact/total/moved").asLong()).isGreaterThanOrEqualTo(onTier);
        assertThat(preview.at("/impact/total/parked").asLong()).isZero();
        assertThat(crowd.ratesOn(1)).contains(3200);

        zapDuring(tiercast.start("config", "apply", changed, "-m", "a leaner encoder"));
        eventually(() -> assertThat(crowd.ratesOn(1)).contains(2900).doesNotContain(3200));
        tiercast.run("why", 1).says("2900 kbit/s: the configuration changed");

        zapDuring(tiercast.start("config", "rollback"));
        eventually(() -> assertThat(crowd.ratesOn(1)).contains(3200).doesNotContain(2900));
        assertThat(tiercast.run("config", "export").all().lines().skip(1))
                .isEqualTo(exported.lines().skip(1).toList());
        tiercast.run("config", "history").says("operator +a leaner encoder");
    }

    @Test
    void aWatchedTierMovesToANewAddress() throws Exception {
        eventually(() -> assertThat(crowd.heard(3).getKbps()).isEqualTo(2400));
        String exported = tiercast.run("config", "export").all();
        tiercast.run(
                "config",
                "apply",
                Files.writeString(home.resolve("moved.yaml"), exported.replace("239.20.3.2:", "239.21.3.2:")));
        eventually(() ->
                assertThat(GroupAddress.format(crowd.heard(3).getAddress())).isEqualTo("239.21.3.2:5004"));
        tiercast.run("config", "rollback");
        eventually(() ->
                assertThat(GroupAddress.format(crowd.heard(3).getAddress())).isEqualTo("239.20.3.2:5004"));
    }

    @Test
    void radioIsCarriedAndChargedAndItsSourceReachesViewersAndTheForwarder() throws Exception {
        String radio = tiercast.run("config", "export").all().replace("\nchannels:\n", """

                channels:
                  - {number: 9, name: radio, tiers: [{kbps: 192, codec: mp2, address: "rtp://192.0.2.1@232.1.1.1:5004"}]}
                """);
        long version = tiercast.run("config", "apply", Files.writeString(home.resolve("radio.yaml"), radio), "--json")
                .json()
                .get("version")
                .asLong();

        // Viewer 3's box lists only a video codec.
        crowd.tune(3, 9);
        assertThat(GroupAddress.formatSource(crowd.heard(3).getSource())).isEqualTo("192.0.2.1");
        JsonNode site = tiercast.run("site", 0, "--json").json();
        assertThat(site.get("groups").findValuesAsText("address")).contains("192.0.2.1@232.1.1.1:5004");
        assertThat(site.at("/summary/committed_kbps").asInt() % 100).isEqualTo(92);
        tiercast.run("why", 3).says("192 +sound");

        tiercast.run("config", "apply", Files.writeString(home.resolve("radio.yaml"), radio.replace("2.1@", "2.2@")));
        eventually(() -> {
            assertThat(GroupAddress.formatSource(crowd.heard(3).getSource())).isEqualTo("192.0.2.2");
            assertThat(crowd.groupsAt(0))
                    .anyMatch(group -> group.getKbps() == 192
                            && group.getSentBytes() > 0
                            && group.getSource() == crowd.heard(3).getSource());
        });
        crowd.tune(3, 3);
        tiercast.run("config", "rollback", version - 1);
    }

    @Test
    void changesThatWouldTakePicturesAwayAreRefused() throws Exception {
        String exported = tiercast.run("config", "export").all();
        Path tiny =
                Files.writeString(home.resolve("tiny.yaml"), exported.replace("uplink_mbps: 100,", "uplink_mbps: 1,"));
        tiercast.start("config", "apply", tiny).ends(1).says("not applied: it would park 8 viewers");
        String dearer = exported.replaceAll(
                "kbps: \\d+(?<rest>,.*239.20).3.(?<tier>\\d):", "kbps: 500${tier}${rest}.9.${tier}:");
        tiercast.start("config", "apply", Files.writeString(home.resolve("dearer.yaml"), dearer))
                .ends(1)
                .says("not applied: it would take their lowest tier");
        Path fewer = Files.writeString(home.resolve("fewer.yaml"), exported.replaceFirst(".*hillside.*\n", ""));
        tiercast.start("config", "apply", fewer).ends(1).says("sites that still have viewers, or may have: 3");
    }

    @Test
    void aRegionsBudgetDoesWhatWhatIfSaidAndIsWithdrawn() throws Exception {
        JsonNode foreseen =
                tiercast.run("whatif", "--region", "south", "4", "--json").json();
        assertThat(foreseen.at("/total/lowered").asInt()).isPositive();

        JsonNode declared =
                tiercast.run("budget", "--region", "South", "4", "--json").json();
        assertThat(declared.findValuesAsText("state")).containsExactly("in_force", "in_force");
        JsonNode site = tiercast.run("site", "airport", "--json").json();
        assertThat(site.at("/summary/condition").asText()).isEqualTo("short");
        assertThat(site.at("/summary/committed_kbps").asInt())
                .isLessThanOrEqualTo(4000)
                .isEqualTo(foreseen.at("/by_site/0/committed_kbps").asInt());
        tiercast.run("why", 25).says("below its goal, for lack of budget");
        tiercast.run("status").says("(?s)Version .*: the forwarder of sites 0-3.*site_short: 2 sites are short");
        tiercast.start("budget", "--region", "south", "--withdraw", "--source", "nobody")
                .ends(1)
                .says("nothing to withdraw");

        tiercast.run("budget", "--region", "south", "--withdraw").says("site 3: in force; budget 100.0 Mbit/s");
        cluster.awaitStatus(status -> status.getTotals().getLowered() == 0);
        tiercast.run("audit").says("operator +budget +operator: 4 Mbit/s at sites 2,3");
    }

    @Test
    void keysAndCertificatesAreRotatedWhileViewersWatch() throws Exception {
        tiercast.run("access", "rotate-ticket-key").says("New tickets come from key 2");
        Ticket ticket = Ticket.parse(tiercast.run("ticket", 900, "--site", "harbour", "--json")
                .json()
                .get("ticket")
                .asText());
        assertThat(ticket.claims().getKeyId()).isEqualTo(2);
        crowd.join(ticket, "tv", 3);

        tiercast.run("keys", "renew", cluster.keys, "--days", 10);
        tiercast.run("status").says("warning +certificate");
        // Its new links need the others' new certificates to be accepted too.
        cluster.kill(2);
        cluster.startControllers(2);
        cluster.awaitStatus(status -> status.getControllersList().stream().allMatch(each -> each.getShardsLed() > 0));
        crowd.tune(2, 3);
        crowd.tune(2, 2);
    }

    /** Channel changes at every site, on and off the channel whose ladder is changing. They end where they began. */
    private static void zapDuring(Distribution.Command command) throws Exception {
        for (int round = 0; command.process().isAlive() || round % 3 != 0; round++) {
            for (long viewer = 2; viewer <= ViewerCrowd.SIZE; viewer += 12) {
                crowd.tune(viewer, 1 + (round + 2) % 3);
            }
            Thread.sleep(100);
        }
        command.ends(0).says("Applied as version");
    }
}
