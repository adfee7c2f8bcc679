package tv.tiercast.lab.audience;

import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.UnreadReports;
import tv.tiercast.lab.audience.wire.Drops;

/**
 * Writes down when one route's reports may have gone unread: the kernel counted drops at a socket that they went to, or
 * the lab sent them late. Times are those at which the reports fell due. It asks nothing of the product.
 */
final class UnreadLog {
    /** A filter that gets each report this much later still has three of them at all times. */
    private static final long LATE_US = 500_000;

    /** A report leaves only when the loop's turn ends. */
    private static final long FLUSH_US = 10_000;

    private static final class Socket {
        boolean isHere;
        boolean counted;
        long reports;
        long lastDueUs;
    }

    private final AudienceLane lane;
    private final SocketDrops drops;
    private final List<Integer> sites = new ArrayList<>();
    private final Map<InetSocketAddress, Socket> sockets = new HashMap<>();
    private @Nullable InetSocketAddress lastTo;
    private Socket last = new Socket();
    private long dropped;
    private long lateFromUs = Long.MAX_VALUE;
    private long lateUntilUs = Long.MIN_VALUE;

    UnreadLog(AudienceLane lane, SocketDrops drops) {
        this.lane = lane;
        this.drops = drops;
    }

    void add(int site) {
        sites.add(site);
    }

    void onReport(InetSocketAddress to) {
        if (!to.equals(lastTo)) {
            lastTo = to;
            last = sockets.computeIfAbsent(to, address -> {
                Socket socket = new Socket();
                socket.isHere = drops.covers(address);
                socket.counted = socket.isHere;
                return socket;
            });
        }
        long dueUs = lane.pacer.dueUs();
        last.reports++;
        last.lastDueUs = dueUs;
        if (lane.pacer.stepLagUs() > LATE_US) {
            lateFromUs = Math.min(lateFromUs, dueUs);
            lateUntilUs = dueUs;
        } else {
            endLateness();
        }
    }

    /** These drops were counted while the lane sent what fell due between these times. */
    void onDrops(Map<Integer, Long> byPort, long fromUs, long untilUs) {
        note((address, socket) -> socket.isHere, byPort, fromUs, untilUs);
    }

    /** The same for an agent on another machine, such as a standby that has taken over. */
    void onDropsElsewhere(Drops seen) {
        note(
                (address, socket) -> !socket.isHere
                        && !address.isUnresolved()
                        && seen.getHostsList().contains(InetAddresses.toAddrString(address.getAddress())),
                seen.getByPortMap(),
                seen.getFromUs(),
                seen.getUntilUs());
    }

    private void note(
            BiPredicate<InetSocketAddress, Socket> onThatMachine,
            Map<Integer, Long> byPort,
            long fromUs,
            long untilUs) {
        long gained = 0;
        for (Map.Entry<InetSocketAddress, Socket> socket : sockets.entrySet()) {
            if (onThatMachine.test(socket.getKey(), socket.getValue())
                    && socket.getValue().lastDueUs >= fromUs - FLUSH_US) {
                socket.getValue().counted = true;
                gained += byPort.getOrDefault(socket.getKey().getPort(), 0L);
            }
        }
        if (gained > 0) {
            dropped += gained;
            record(fromUs - FLUSH_US, untilUs, gained);
        }
    }

    void finish(Tally.Builder tally) {
        if (lane.pacer.lagUs() > LATE_US) {
            lateFromUs = Math.min(lateFromUs, lane.pacer.dueUs());
            lateUntilUs = lane.inbox.clockUs();
        }
        endLateness();
        long counted = sockets.values().stream()
                .mapToLong(socket -> socket.counted ? socket.reports : 0)
                .sum();
        tally.setReportsCounted(tally.getReportsCounted() + counted)
                .setDatagramsDropped(tally.getDatagramsDropped() + dropped);
    }

    private void endLateness() {
        if (lateFromUs <= lateUntilUs) {
            record(lateFromUs, lateUntilUs, 0);
            lateFromUs = Long.MAX_VALUE;
        }
    }

    private void record(long fromUs, long untilUs, long datagrams) {
        lane.record(SiteEvent.newBuilder()
                .setUnread(UnreadReports.newBuilder()
                        .addAllSites(sites)
                        .setFromUs(fromUs)
                        .setUntilUs(untilUs)
                        .setDropped(datagrams)));
    }
}
