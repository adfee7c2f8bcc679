package tv.tiercast.lab.audience;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The Linux kernel's counts of the datagrams that this machine's UDP sockets have dropped. One thread reads them. */
public final class SocketDrops {
    /** For a simulated network, which has no sockets. */
    static final SocketDrops NONE = new SocketDrops(List.of());

    private static final int LOCAL_ADDRESS = 1;
    private static final int INODE = 9;
    private static final int DROPS = 12;

    private final List<Path> tables;
    private Map<String, Long> dropsByInode = Map.of();

    SocketDrops(List<Path> tables) {
        this.tables = tables.stream().filter(Files::isReadable).toList();
    }

    public static SocketDrops ofThisMachine() {
        return new SocketDrops(List.of(Path.of("/proc/net/udp"), Path.of("/proc/net/udp6")));
    }

    boolean canBeRead() {
        return !tables.isEmpty();
    }

    /** Whether a socket at this address is among those counted. Any thread may ask. */
    boolean covers(InetSocketAddress address) {
        try {
            return canBeRead()
                    && !address.isUnresolved()
                    && (address.getAddress().isLoopbackAddress()
                            || NetworkInterface.getByInetAddress(address.getAddress()) != null);
        } catch (SocketException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The addresses by which other machines may know this one. */
    List<String> hosts() {
        try {
            return NetworkInterface.networkInterfaces()
                    .flatMap(NetworkInterface::inetAddresses)
                    .filter(address -> !address.isLoopbackAddress())
                    .map(address -> InetAddresses.toAddrString(address).split("%", -1)[0])
                    .toList();
        } catch (SocketException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The drops since the last call, by port. */
    Map<Integer, Long> readNew() {
        Map<String, Long> now = new HashMap<>();
        Map<Integer, Long> byPort = new HashMap<>();
        for (Path table : tables) {
            lines(table).stream()
                    .skip(1)
                    .map(line -> line.strip().split("\\s+", -1))
                    .forEach(row -> {
                        long drops = Long.parseLong(row[DROPS]);
                        long gained = drops - dropsByInode.getOrDefault(row[INODE], 0L);
                        // A table that changes while it is read can show a socket twice.
                        if (now.put(row[INODE], drops) == null && gained > 0) {
                            String address = row[LOCAL_ADDRESS];
                            byPort.merge(
                                    Integer.parseInt(address.substring(address.indexOf(':') + 1), 16),
                                    gained,
                                    Long::sum);
                        }
                    });
        }
        // Or leave one out, so those that have dropped anything are remembered.
        dropsByInode.forEach(now::putIfAbsent);
        now.values().removeIf(drops -> drops == 0);
        dropsByInode = now;
        return byPort;
    }

    private static List<String> lines(Path table) {
        try {
            return Files.readAllLines(table);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
