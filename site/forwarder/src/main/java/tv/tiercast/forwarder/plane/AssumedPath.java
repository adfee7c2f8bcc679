package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.forwarder.GroupLoss;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.ts.TsPackets;

/** Works out what would arrive at byte counters, which see no packets, over the path that a simulation has described. */
final class AssumedPath {
    private long totalBytes;
    private long countedUs = -1;

    Arrivals carry(UplinkPath path, List<Feed> feeds, long nowUs) {
        long elapsedUs = countedUs < 0 ? 0 : nowUs - countedUs;
        countedUs = nowUs;
        double offeredKbps = feeds.stream()
                .mapToDouble(feed -> feed.kbps() * fedShare(path, feed.channel()))
                .sum();
        double carriedShare = path.hasKbps() && offeredKbps > path.getKbps() ? path.getKbps() / offeredKbps : 1;
        List<Arrivals.Count> counts = new ArrayList<>(feeds.size());
        for (Feed feed : feeds) {
            double bytes = feed.kbps() * (elapsedUs / 8_000.0);
            double share = carriedShare * fedShare(path, feed.channel());
            totalBytes += Math.round(bytes * share);
            // A gap shows only when a later packet comes.
            double packets = share == 0 ? 0 : bytes / TsPackets.BYTES;
            counts.add(new Arrivals.Count(feed.channel(), Math.round(packets), Math.round(packets * (1 - share))));
        }
        return new Arrivals(totalBytes, nowUs, 0, counts);
    }

    private static double fedShare(UplinkPath path, int channel) {
        int lostPpm = 0;
        for (GroupLoss loss : path.getFeedLoss().getGroupsList()) {
            lostPpm = loss.getChannel() == 0 || loss.getChannel() == channel
                    ? Math.max(lostPpm, loss.getLossPpm())
                    : lostPpm;
        }
        return 1 - lostPpm / 1e6;
    }
}
