package tv.tiercast.history;

import com.google.common.base.Stopwatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import tv.tiercast.history.row.AudienceMinute;
import tv.tiercast.history.row.CoverageMinute;
import tv.tiercast.history.row.HarmMinute;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.SiteMinute;
import tv.tiercast.history.store.HistoryFolder;
import tv.tiercast.history.store.HistoryTable;
import tv.tiercast.history.store.Housekeeper;
import tv.tiercast.history.store.RowWriter;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Writes the last days of a fleet of 2 million viewers at 3,000 sites, as one controller would have, to time questions and
 * weigh files. Usage: {@code GeneratedHistory FOLDER DAYS DAYS_WITH_VIEWERS_EVENTS}. See tools/time-history.sh.
 */
public final class GeneratedHistory {
    private static final int SITES = 3000;
    private static final int VIEWERS_PER_SITE = 667;
    private static final int SHARDS = 12;
    private static final int CHANNELS = 400;

    /** The lab's audience: 20 channel changes, a join, a leave and 4.7 moves. */
    private static final double EVENTS_PER_VIEWER_HOUR = 26.7;

    private static final int[] AUDIENCE_PERCENT_BY_HOUR = {
        20, 10, 5, 4, 4, 5, 10, 20, 25, 25, 25, 25, 30, 35, 35, 35, 45, 55, 70, 85, 100, 100, 75, 40
    };
    private static final int[] TIERS_KBPS = {400, 800, 1500, 2500, 4500, 9000};
    private static final List<String> DEVICES = List.of("phone", "tablet", "tv", "tv");
    private static final List<Reason> REASONS =
            List.of(Reason.OWN_LINK, Reason.OWN_LINK, Reason.LOSS, Reason.CONSOLIDATION);

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] channels = new int[SITES * VIEWERS_PER_SITE];
    private final int[] ratesKbps = new int[channels.length];
    private final long[] versions = new long[SITES];
    private final RowWriter writer;

    private GeneratedHistory(RowWriter writer) {
        this.writer = writer;
    }

    public static void main(String[] arguments) throws IOException, SQLException {
        HistoryFolder folder = new HistoryFolder(Path.of(arguments[0]));
        GeneratedHistory fleet = new GeneratedHistory(new RowWriter(folder));
        long endMs = System.currentTimeMillis() / HistoryTable.MINUTE_MS * HistoryTable.MINUTE_MS;
        long eventsFromMs = endMs - TimeUnit.DAYS.toMillis(Long.parseLong(arguments[2]));
        Stopwatch writing = Stopwatch.createStarted();
        long events = 0;
        for (long ms = endMs - TimeUnit.DAYS.toMillis(Long.parseLong(arguments[1]));
                ms < endMs;
                ms += HistoryTable.MINUTE_MS) {
            int watching =
                    VIEWERS_PER_SITE * AUDIENCE_PERCENT_BY_HOUR[(int) (TimeUnit.MILLISECONDS.toHours(ms) % 24)] / 100;
            events += ms < eventsFromMs ? 0 : fleet.addEvents(ms, watching);
            fleet.addSites(ms, watching);
            fleet.addShards(ms, watching);
            fleet.writer.writeAll();
        }
        System.out.println("Wrote " + events + " viewers' events, and the figures, in " + writing);
        Stopwatch merging = Stopwatch.createStarted();
        new Housekeeper(folder, TimeUnit.DAYS.toMillis(HistorySettings.MAX_DAYS), Long.MAX_VALUE, () -> {})
                .tidy(endMs, 0, false);
        System.out.println("Merged them in " + merging);
    }

    private int addEvents(long minuteMs, int watching) throws IOException, SQLException {
        int count = (int) (SITES * watching * EVENTS_PER_VIEWER_HOUR / 60);
        for (int i = 0; i < count; i++) {
            int site = random.nextInt(SITES);
            int viewer = site * VIEWERS_PER_SITE + random.nextInt(watching);
            int traits = HashCommon.murmurHash3(viewer);
            boolean moved = channels[viewer] != 0 && random.nextDouble(EVENTS_PER_VIEWER_HOUR) < 4.7;
            long atMs = minuteMs + i * HistoryTable.MINUTE_MS / count;
            PastEvent.Builder event = PastEvent.newBuilder()
                    .setAtMs(atMs)
                    .setSite(site)
                    .setVersion(++versions[site])
                    .setViewer(numberOf(viewer))
                    .setFromChannel(channels[viewer])
                    .setFromKbps(ratesKbps[viewer])
                    .setKind(moved ? PastEvent.Kind.MOVED : PastEvent.Kind.TUNED)
                    .setReason(moved ? REASONS.get(random.nextInt(4)) : Reason.REQUESTED)
                    .setPriorityValue(1 + (traits & 3))
                    .setDevice(DEVICES.get(traits >> 2 & 3))
                    .setCeilingKbps(TIERS_KBPS[random.nextInt(2, 6)])
                    .setLossPpm(random.nextInt(10) == 0 ? 50 * random.nextInt(40) : 0);
            channels[viewer] = moved ? channels[viewer] : (int) Math.pow(CHANNELS + 1, random.nextDouble());
            ratesKbps[viewer] = TIERS_KBPS[random.nextInt(6)];
            writer.add(
                    HistoryTable.VIEWER_EVENTS,
                    event.setChannel(channels[viewer])
                            .setKbps(ratesKbps[viewer])
                            .build(),
                    atMs,
                    atMs);
        }
        return count;
    }

    /** Scattered over nine digits, as account numbers are. The first is 1001. */
    private static long numberOf(int viewer) {
        return 1001 + viewer * 618_033_989L % 999_999_937;
    }

    /** One site in twenty is too small for the evening. */
    private void addSites(long minuteMs, int watching) throws IOException, SQLException {
        for (int site = 0; site < SITES; site++) {
            long needKbps = watching * random.nextLong(1100, 1400);
            long budgetKbps = site % 20 == 0 ? 600_000 : 4_000_000;
            long loweredS = needKbps > budgetKbps ? 4 * random.nextLong(1, 2000) : 0;
            SiteMinute row = SiteMinute.newBuilder()
                    .setMinuteMs(minuteMs)
                    .setSite(site)
                    .setSeconds(60)
                    .setShortS(loweredS > 0 ? 60 : 0)
                    .setViewerS(60L * watching + random.nextInt(100))
                    .setLoweredS(loweredS)
                    .setUplinkLoweredS(loweredS)
                    .setBudgetKbit(60 * budgetKbps)
                    .setNeedKbit(60 * needKbps + random.nextInt(100_000))
                    .setLoadKbit(60 * Math.min(needKbps, budgetKbps) - random.nextInt(100_000))
                    .setPeakNeedKbps(needKbps + 100L * random.nextInt(200))
                    .setPeakViewers(watching + random.nextLong(9))
                    .setAdmitted(random.nextLong(watching / 4, watching / 2))
                    .setMoves(random.nextLong(watching / 6))
                    .build();
            writer.add(HistoryTable.SITES, row, minuteMs, minuteMs);
            for (int priority = 1; loweredS > 0 && priority <= 4; priority++) {
                writer.add(
                        HistoryTable.HARMS,
                        HarmMinute.newBuilder()
                                .setMinuteMs(minuteMs)
                                .setSite(site)
                                .setHarm(HarmMinute.Harm.LOWERED)
                                .setCause("uplink")
                                .setPriorityValue(priority)
                                .setAmount(loweredS / 4)
                                .build(),
                        minuteMs,
                        minuteMs);
            }
            if (random.nextInt(500) == 0) {
                writer.add(
                        HistoryTable.SITE_EVENTS,
                        PastEvent.newBuilder()
                                .setAtMs(minuteMs)
                                .setSite(site)
                                .setKind(PastEvent.Kind.ALARM)
                                .setDetail("shared_loss")
                                .build(),
                        minuteMs,
                        minuteMs);
            }
        }
    }

    private void addShards(long minuteMs, int watching) throws IOException, SQLException {
        for (int shard = 0; shard < SHARDS; shard++) {
            for (int channel = 1; channel <= CHANNELS; channel++) {
                for (int kbps : TIERS_KBPS) {
                    long viewers = 1
                            + (long) (random.nextDouble(0.8, 1.2)
                                    * watching
                                    * SITES
                                    / SHARDS
                                    / 6.6
                                    / channel
                                    / TIERS_KBPS.length);
                    writer.add(
                            HistoryTable.AUDIENCES,
                            AudienceMinute.newBuilder()
                                    .setMinuteMs(minuteMs)
                                    .setShard(shard)
                                    .setChannel(channel)
                                    .setKbps(kbps)
                                    .setViewers(viewers)
                                    .setSites(Math.min(viewers, SITES / SHARDS))
                                    .build(),
                            minuteMs,
                            minuteMs);
                }
            }
            writer.add(
                    HistoryTable.COVERAGE,
                    CoverageMinute.newBuilder()
                            .setMinuteMs(minuteMs)
                            .setShard(shard)
                            .setSeconds(60)
                            .setLedS(60)
                            .setWhole(true)
                            .setNamesViewers(true)
                            .build(),
                    minuteMs,
                    minuteMs);
        }
    }
}
