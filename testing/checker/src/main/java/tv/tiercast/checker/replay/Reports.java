package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RecentReports;

/** What a viewer had measured in the seconds before a move. */
public final class Reports {
    private static final long COVERED_US = 8_000_000;

    /** {@code sentUs} is {@link History#NEVER_US} for a lost report, and the bandwidth 0 if it gives none. */
    public record Report(long measuredUs, long sentUs, long bandwidthKbps, int lossPpm) {}

    private final RecentReports recent;
    private final long recordedUs;

    Reports(RecentReports recent, long recordedUs) {
        this.recent = recent;
        this.recordedUs = recordedUs;
    }

    /** Whether no report measured since then can be missing. */
    public boolean coverFrom(long fromUs) {
        return fromUs >= recordedUs - COVERED_US;
    }

    /** If not, the viewer reports only what it receives, and is moved up by trials. */
    public boolean givesBandwidth() {
        return recent.getBandwidthKbpsList().stream().anyMatch(kbps -> kbps != 0);
    }

    public List<Report> measuredBetween(long fromUs, long untilUs) {
        List<Report> reports = new ArrayList<>();
        int count = Math.min(
                Math.min(recent.getMeasuredAgoUsCount(), recent.getDelayMsCount()),
                Math.min(recent.getBandwidthKbpsCount(), recent.getLossPpmCount()));
        for (int i = 0; i < count; i++) {
            long measuredUs = recordedUs - recent.getMeasuredAgoUs(i);
            long sentUs = recent.getDelayMs(i) < 0 ? History.NEVER_US : measuredUs + recent.getDelayMs(i) * 1_000L;
            if (measuredUs >= fromUs && measuredUs <= untilUs) {
                reports.add(new Report(measuredUs, sentUs, recent.getBandwidthKbps(i), recent.getLossPpm(i)));
            }
        }
        return reports;
    }
}
