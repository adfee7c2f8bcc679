package tv.tiercast.forwarder.plane;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.ledger.SiteTiers;

/** The default data plane, which carries no video: each open group counts bytes at its rate. */
public final class ByteCounters implements DataPlane {
    public static final Factory FACTORY = (site, loop, clockUs) -> new ByteCounters();

    /** Half of what is promised, which leaves a second for a late timer. */
    private static final long HANDOFF_US = 1_000_000;

    private static final long KBPS_MICROS_PER_BYTE = 8_000;

    private final AssumedPath way = new AssumedPath();
    private @Nullable UplinkPath path;
    private @Nullable Holdings table;
    private long loadKbps;
    private long countedUntilUs;
    private long sentBytes;
    private long remainder;
    private @Nullable MeasuredLoss assumedLoss;
    private Consumer<SiteTiers> tierReport = tiers -> {};

    @Override
    public void deliver(Holdings holdings, LongList viewers, long nowUs) {
        table = holdings;
        setLoad(holdings.loadKbps(), nowUs);
    }

    void setLoad(long kbps, long fromUs) {
        countUntil(fromUs);
        loadKbps = kbps;
    }

    @Override
    public void onHandoffExpired(long remainingKbps, long atUs) {
        setLoad(remainingKbps, Math.max(atUs, countedUntilUs));
    }

    @Override
    public boolean steersVideo() {
        return false;
    }

    @Override
    public long handoffUs() {
        return HANDOFF_US;
    }

    @Override
    public long sentBytes(long nowUs) {
        countUntil(nowUs);
        return sentBytes;
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return feed.kbps() * openUs / KBPS_MICROS_PER_BYTE;
    }

    @Override
    public boolean measuresLoss() {
        return assumedLoss != null || path != null;
    }

    @Override
    public MeasuredLoss takeLoss() {
        return assumedLoss == null ? MeasuredLoss.getDefaultInstance() : assumedLoss;
    }

    @Override
    public void assumeLoss(MeasuredLoss loss) {
        assumedLoss = loss;
    }

    @Override
    public Arrivals arrivals(long nowUs) {
        return path == null || table == null ? Arrivals.NONE : way.carry(path, table.carried(), nowUs);
    }

    @Override
    public void assumePath(UplinkPath assumed) {
        path = assumed;
    }

    @Override
    public void reportTiers(Consumer<SiteTiers> report) {
        tierReport = report;
    }

    @Override
    public void assumeTiers(SiteTiers tiers) {
        tierReport.accept(tiers);
    }

    private void countUntil(long nowUs) {
        long sent = remainder + loadKbps * (nowUs - countedUntilUs);
        sentBytes += sent / KBPS_MICROS_PER_BYTE;
        remainder = sent % KBPS_MICROS_PER_BYTE;
        countedUntilUs = nowUs;
    }
}
