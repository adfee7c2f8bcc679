package tv.tiercast.cli.operate;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.api.model.Alarm;
import tv.tiercast.api.model.Status;
import tv.tiercast.cli.Distribution;
import tv.tiercast.cli.Distribution.Command;
import tv.tiercast.runtime.SiteSet;

/** {@code monitor} against a real snmpd on loopback, and against real interfaces in a network namespace. */
@Tag("linux")
class MonitorIT {
    private static final String V3 = "user: poller\nauth_password: first-secret\nprivacy_password: second-secret\n";

    private static final String CISCO = V3.replace("poller", "cisco") + "auth: sha1\nprivacy: aes256_cisco\n";
    private static final int ABSENT = 0;
    private static final int A_FORWARDERS_TABLE = 21_569_536;
    private static final String SHAPED_IFB = "ip link add ifb0 up type ifb;"
            + " tc qdisc add dev ifb0 root tbf rate 100mbit burst 64k latency 20ms; tc qdisc add dev up0 ingress;"
            + " tc filter add dev up0 ingress prio 9 u32 match u32 0 0 action mirred egress redirect dev ifb0";
    private static final String SHAPED_ROOT = "tc qdisc add dev up0 root tbf rate 5mbit burst 5k latency 20ms";
    private static final String ROUTER_PORT = "; ip link set up0 master br0; bridge link set dev up0 mcast_router 2";
    private static final String UPLOAD = "; ip addr add 192.0.2.2/24 dev up0; ip route add 239.0.0.0/8 dev up0;"
            + " bash -c 'head -c 3000000 /dev/zero >/dev/udp/239.1.1.1/5004'";

    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static Distribution tiercast;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LocalCluster(home);
        tiercast = cluster.tiercast;
        cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aSwitchsReadingsRefitTheSiteAndOutlastItsSilence() throws Exception {
        int port = freePort();
        Command snmpd = snmpd(port, 9001, 3, 1);
        Command monitor = monitor("--site=0", "--snmp", device(port, "[lag1, lag2]", V3));
        monitor.says("2 of 2 up, at 6 Mbit/s; TV may use 5,640 kbit/s");
        monitor.says("monitor ready");
        Command watch = tiercast.start("watch", "--site=0");
        watch.says("films at 4000");

        end(snmpd);
        monitor.says("does not answer.*last reading stands; TV may use 5,640");
        snmpd = snmpd(port, 9001, 0, 1);
        monitor.says("no speed for 'lag1'.*TV may use 5,640");
        assertThat(watch.all()).doesNotContain("down to", "parked");

        end(snmpd);
        snmpd(port, 9101, 3, 2);
        monitor.says("1 of 2 up, at 3 Mbit/s");
        watch.says("down to 2400");

        end(monitor);
        assertThat(monitor("--site=0", "--withdraw").ends(0).all()).contains("no link reading");
        watch.says("up to 4000");
    }

    @Test
    void aDeadMonitorsReadingStandsAndRaisesACriticalAlarmWhileItParksAnyone() throws Exception {
        int port = freePort();
        snmpd(port, 9001, 5, 1);
        Command watch = tiercast.start("watch", "--site=3");
        watch.says("films at 4000");
        Command monitor = monitor("--site=3", "--tv-share=0.01", "--snmp", device(port, "lag1", "community: words"));
        watch.says("parked");
        monitor.process().destroyForcibly().onExit().join();

        cluster.awaitStatus(status -> alarmsAt(3, status).containsKey("monitor_silent")
                && alarmsAt(3, status).getOrDefault("viewers_parked", false));
        monitor("--site=3", "--withdraw").ends(0);
        cluster.awaitStatus(status -> !alarmsAt(3, status).containsKey("viewers_parked"));
        end(watch);
    }

    @Test
    void aMemberWhoseRowVanishesCountsForNothingAndOneThatIsRenumberedIsFound() throws Exception {
        int port = freePort();
        Command snmpd = snmpd(port, 9001, 1000, 1);
        Command monitor = monitor("--site=3", "--snmp", device(port, "[lag1, lag2]", CISCO));
        monitor.says("2 of 2 up, at 2,000 Mbit/s");

        end(snmpd);
        snmpd(port, 9101, 100, ABSENT);

        monitor.says("1 of 2 up, at 100 Mbit/s; 'lag2' is gone");
        end(monitor);
    }

    @Test
    void wrongSettingsAreNamedAtTheStart() throws Exception {
        int port = freePort();
        snmpd(port, 9001, 1000, 1);

        monitor("--site=1", "--snmp", device(port, "lag1", "community: words")).says("1 of 1 up, at 1,000 Mbit/s");
        assertThat(monitor("--site=1", "--snmp", device(port, "lag3", "community: words"))
                        .ends(1)
                        .all())
                .contains("no interface whose ifName is 'lag3'");
        assertThat(monitor("--site=1", "--snmp", device(port, "lag1", V3.replace("first", "wrong")))
                        .ends(1)
                        .all())
                .contains("refuses the credentials")
                .doesNotContain("secret");
        assertThat(monitor("--site=1", "--snmp", device(port, "lag1", ""))
                        .ends(2)
                        .all())
                .contains("either a community");
        assertThat(monitor("--site=1", "--interface=none0").ends(1).all()).contains("no interface 'none0'");
        assertThat(monitor("--interface=lo").ends(2).all()).contains("name one with --site");
    }

    @Test
    void anInterfacesSpeedShaperAndCarrierAreFollowed() throws Exception {
        Command monitor = onOwnNetwork("true", "up0/out");
        monitor.says("up0 runs at 10,000 Mbit/s; TV may use 5,000 Mbit/s");

        beside(monitor, "tc qdisc add dev up0 root tbf rate 300mbit burst 64k latency 20ms");
        monitor.says("up0 is shaped to 300 Mbit/s; TV may use 150 Mbit/s");
        beside(monitor, "tc qdisc replace dev up0 root handle 1: htb default 10");
        beside(monitor, "tc class add dev up0 parent 1: classid 1:1 htb rate 50mbit ceil 80mbit");
        beside(monitor, "tc class add dev up0 parent 1:1 classid 1:10 htb rate 10mbit ceil 70mbit");
        monitor.says("leaves up0 is shaped to 50 Mbit/s");
        beside(monitor, "tc qdisc add dev up0 parent 1:10 tbf rate 40mbit burst 64k latency 20ms");
        monitor.says("shaped to 40 Mbit/s");
        beside(monitor, "tc class add dev up0 parent 1:1 classid 1:20 htb rate 1mbit");
        monitor.says("do not show what TV can get.*TV may use 20 Mbit/s");

        beside(monitor, "ip link set far0 down");
        monitor.says("up0 is down; TV may use 0 Mbit/s");
        beside(monitor, "ip link del up0");
        monitor.says("up0 is gone");
    }

    /** In the last case the port leads to a multicast router, but no forwarder steers its bridge. */
    @ParameterizedTest
    @ValueSource(
            strings = {SHAPED_ROOT, SHAPED_IFB + UPLOAD, SHAPED_ROOT + "; ip link add br0 up type bridge" + ROUTER_PORT
            })
    void aShaperOnOneSideIsRefusedUnlessTvsWayIsGiven(String layout) throws Exception {
        assertThat(onOwnNetwork(layout, "up0").ends(1).all()).contains("comes in by it (up0/in) or goes out (up0/out)");
    }

    @Test
    void onlyTheShaperOnTvsWayCountsHoweverMuchIsUploaded() throws Exception {
        String both = SHAPED_IFB + UPLOAD + "; " + SHAPED_ROOT;

        onOwnNetwork(both, "up0/in").says("enters up0 is shaped to 100 Mbit/s");
        onOwnNetwork(both, "up0/out").says("leaves up0 is shaped to 5 Mbit/s");
    }

    @Test
    void aShaperThatComesLaterPutsTheReadingInDoubtIfTvsWayIsNotGiven() throws Exception {
        Command monitor = onOwnNetwork("true", "up0");
        monitor.says("up0 runs at 10,000 Mbit/s");

        beside(monitor, SHAPED_ROOT);
        monitor.says("say whether TV comes in.*TV may use 5,000 Mbit/s");
    }

    @Test
    void whatEntersABridgesUplinkCountsThoughMoreLeavesIt() throws Exception {
        String steered = "; ip link add br0 up type bridge mcast_hash_max " + A_FORWARDERS_TABLE + ROUTER_PORT;
        Command monitor = onOwnNetwork(SHAPED_IFB + UPLOAD + "; " + SHAPED_ROOT + steered, "up0");
        monitor.says("enters up0 is shaped to 100 Mbit/s");

        beside(monitor, "tc qdisc replace dev ifb0 root tbf rate 60mbit burst 64k latency 20ms");
        monitor.says("enters up0 is shaped to 60 Mbit/s");
    }

    @Test
    void aMirrorEndsTheSearchUnlessItSaysContinue() throws Exception {
        String mirror = SHAPED_IFB + "; tc filter add dev up0 ingress prio 1 u32 match u32 0 0"
                + " action mirred egress mirror dev lo";

        onOwnNetwork(mirror + " continue", "up0/in").says("enters up0 is shaped to 100 Mbit/s");
        onOwnNetwork(mirror, "up0/in").says("up0 runs at 10,000 Mbit/s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ip link set ifb0 down", "ip link del ifb0"})
    void aRedirectToAnIfbThatIsDownOrGoneLetsNothingIn(String fault) throws Exception {
        Command monitor = onOwnNetwork(SHAPED_IFB, "up0/in");
        monitor.says("enters up0 is shaped to 100 Mbit/s");

        beside(monitor, fault);
        monitor.says("TV may use 0 Mbit/s");
        beside(monitor, "tc qdisc del dev up0 ingress");
        monitor.says("(?s)TV may use 0 Mbit/s.*up0 runs at 10,000 Mbit/s");
    }

    @Test
    void aLayoutThatDoesNotShowTvsWayIsRefusedUntilItsClassIsNamed() throws Exception {
        String layout = "tc qdisc add dev up0 root handle 1: htb default 20;"
                + " tc class add dev up0 parent 1: classid 1:10 htb rate 30mbit;"
                + " tc class add dev up0 parent 1: classid 1:20 htb rate 70mbit";

        assertThat(onOwnNetwork(layout, "up0/out").ends(1).all()).contains("name its class (up0/out/1:10)");
        onOwnNetwork(layout, "up0/out/1:10").says("leaves up0 is shaped to 30 Mbit/s");
    }

    @Test
    void aHostThatRunsNothingFromTemporaryFoldersRunsTheMonitor() throws Exception {
        String hardened = "mkdir hard; mount -t tmpfs -o noexec none hard;"
                + " export XDG_CACHE_HOME=$PWD/hard TIERCAST_JAVA_OPTS=-Djava.io.tmpdir=$PWD/hard";

        onOwnNetwork(hardened, "up0").says("up0 runs at");
    }

    @Test
    void theSitesOwnShareCountsIfItIsLower() throws Exception {
        int port = freePort();
        snmpd(port, 9001, 5, 1);

        Command monitor = monitor("--site=2", "--snmp", device(port, "lag1", "community: words"));

        monitor.says("tv_share is lower; TV may use 2,500 kbit/s");
        end(monitor);
    }

    /** A monitor of one end of a cable, in a namespace of its own. */
    private static Command onOwnNetwork(String setUp, String setting) throws Exception {
        return tiercast.startProgram(List.of(
                "unshare",
                "-Urnm",
                "sh",
                "-ec",
                "ip link add up0 type veth peer name far0; ip link set up0 up; ip link set far0 up; " + setUp
                        + "; exec \"$0\" monitor --keys keys/monitor --site 0 --tv-share 0.5 --interface " + setting,
                Distribution.ROOT.resolve("cli/target/tiercast/bin/tiercast").toString()));
    }

    private static void beside(Command monitor, String command) throws Exception {
        String words = "nsenter -t " + monitor.process().pid() + " -U -n --preserve-credentials " + command;
        tiercast.startProgram(List.of(words.split(" ", -1))).ends(0);
    }

    private static Command monitor(Object... flags) throws Exception {
        Object[] start = {"monitor", "--keys=keys/monitor", "--forwarder", cluster.forwarder};
        return tiercast.start(ObjectArrays.concat(start, flags, Object.class));
    }

    private static Path device(int port, String interfaces, String credentials) throws Exception {
        return Files.writeString(
                Files.createTempFile(home, "snmp", ".yaml"),
                "address: 127.0.0.1:" + port + "\ninterfaces: " + interfaces + "\n" + credentials);
    }

    /** A switch with two members of an aggregate, of which the second has this {@code ifOperStatus}. */
    private static Command snmpd(int port, int firstIndex, int mbps, int secondStatus) throws Exception {
        StringBuilder settings = new StringBuilder("""
                rocommunity words 127.0.0.1
                createUser poller SHA-256 first-secret AES second-secret
                rouser poller priv
                createUser cisco SHA first-secret AES-256-C second-secret
                rouser cisco priv
                """);
        for (int i = 0; i < (secondStatus == ABSENT ? 1 : 2); i++) {
            String row = "." + (firstIndex + i);
            settings.append("override .1.3.6.1.2.1.31.1.1.1.1" + row + " octet_str lag" + (i + 1) + "\n")
                    .append("override .1.3.6.1.2.1.31.1.1.1.15" + row + " uinteger " + mbps + "\n")
                    .append("override .1.3.6.1.2.1.2.2.1.8" + row + " integer " + (i == 0 ? 1 : secondStatus) + "\n");
        }
        Path folder = Files.createTempDirectory(home, "snmpd");
        Path file = Files.writeString(folder.resolve("settings"), settings);
        Command snmpd = tiercast.startProgram(List.of(
                "/usr/sbin/snmpd",
                "-f",
                "-Lo",
                "-C",
                "-c",
                file.toString(),
                "-m",
                "",
                "-I",
                "-smux",
                "--persistentDir=" + folder,
                "udp:127.0.0.1:" + port));
        snmpd.says("NET-SNMP version");
        return snmpd;
    }

    /** By name, whether each is critical. */
    private static Map<String, Boolean> alarmsAt(int site, Status status) {
        return status.getAlarmsList().stream()
                .filter(alarm -> !alarm.getSites().isEmpty()
                        && SiteSet.parse(alarm.getSites()).contains(site))
                .collect(toMap(Alarm::getName, Alarm::getCritical, Boolean::logicalOr));
    }

    private static void end(Command command) {
        command.process().destroy();
        command.process().onExit().join();
    }

    private static int freePort() throws Exception {
        try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
