package tv.tiercast.cli.operate;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tv.tiercast.cli.Distribution;
import tv.tiercast.cli.Distribution.Command;

/** Switches for a monitor to poll, each played by a real snmpd on loopback. */
record SnmpSwitches(Distribution tiercast, Path home) {
    static final int ABSENT = 0;

    Path device(int port, String interfaces, String credentials) throws Exception {
        return Files.writeString(
                Files.createTempFile(home, "snmp", ".yaml"),
                "address: 127.0.0.1:" + port + "\ninterfaces: " + interfaces + "\n" + credentials);
    }

    /** A switch with two members of an aggregate, of which the second has this {@code ifOperStatus}. */
    Command start(int port, int firstIndex, int mbps, int secondStatus) throws Exception {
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

    static int freePort() throws Exception {
        try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
