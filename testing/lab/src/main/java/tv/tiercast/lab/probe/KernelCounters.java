package tv.tiercast.lab.probe;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tv.tiercast.checker.history.MachineLog;

/** One reading of Linux's totals for the cores that this process may use, and of the datagrams that full sockets dropped. */
final class KernelCounters {
    private static final Splitter WORDS = Splitter.onPattern("\\s+").omitEmptyStrings();
    private static final double TICKS_PER_S = 100;

    /** The columns of /proc/stat. */
    private enum Column {
        USER,
        NICE,
        SYSTEM,
        IDLE,
        IOWAIT,
        IRQ,
        SOFTIRQ,
        STEAL
    }

    private final long[] ticks = new long[Column.values().length];
    private final long dropped;

    KernelCounters(Path proc) throws IOException {
        BigInteger allowed = new BigInteger(
                rows(proc.resolve("self/status"), "Cpus_allowed:").get(0).get(1).replace(",", ""), 16);
        for (List<String> row : rows(proc.resolve("stat"), "cpu")) {
            String core = row.get(0).substring("cpu".length());
            if (!core.isEmpty() && allowed.testBit(Integer.parseInt(core))) {
                for (int column = 0; column < ticks.length; column++) {
                    ticks[column] += Long.parseLong(row.get(1 + column));
                }
            }
        }
        List<List<String>> udp = rows(proc.resolve("net/snmp"), "Udp:");
        dropped = Long.parseLong(udp.get(1).get(udp.get(0).indexOf("RcvbufErrors")));
    }

    MachineLog.Second.Builder since(KernelCounters earlier, double seconds) {
        return MachineLog.Second.newBuilder()
                .setComputing(cores(earlier, seconds, Column.USER, Column.NICE))
                .setKernel(cores(earlier, seconds, Column.SYSTEM, Column.IRQ, Column.SOFTIRQ))
                .setDiskWait(cores(earlier, seconds, Column.IOWAIT))
                .setIdle(cores(earlier, seconds, Column.IDLE))
                .setStolen(cores(earlier, seconds, Column.STEAL))
                .setDroppedDatagrams(dropped - earlier.dropped);
    }

    @SuppressWarnings("EnumOrdinal") // the order is the file's
    private float cores(KernelCounters earlier, double seconds, Column... columns) {
        long passed = 0;
        for (Column column : columns) {
            passed += ticks[column.ordinal()] - earlier.ticks[column.ordinal()];
        }
        return (float) (Math.max(0, passed) / TICKS_PER_S / seconds);
    }

    private static List<List<String>> rows(Path file, String start) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(start))
                .map(WORDS::splitToList)
                .toList();
    }
}
