package tv.tiercast.relay.repair;

import static tv.tiercast.client.RecentLoss.ppm;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.RecentLoss;
import tv.tiercast.protocol.ts.RtcpFeedback;

/**
 * Answers the RTCP of the boxes that get one of the relay's RTP streams, and measures their line by it. RTCP tells only of loss before
 * repair, so a datagram counts as repaired once it has been sent again. Its owner locks it.
 */
public final class BoxRepair {
    /** One lossy report may be one stray packet. */
    private static final int LOSSY_REPORTS = 2;

    private final LineRepairs line;
    private final Resender resender;
    private final ReceiverReports reports = new ReceiverReports();
    private final RecentLoss recent = new RecentLoss();
    private @Nullable SentDatagrams kept;

    // Since the last measurement, with each datagram counted once.
    private long sent;
    private long asked;
    private long resent;

    /** Repairs that no reported loss has been set against, and those of them that came after the last report. */
    private long unmatched;

    private long sinceReport;
    private int lossyReports;

    /** The first number of its repairs should be random. */
    public BoxRepair(LineRepairs line, int firstNumber) {
        this.line = line;
        this.resender = new Resender(line, firstNumber);
    }

    /** Of datagrams that lie end to end, and are of one size but for the last. */
    public void onSent(ByteBuffer datagrams, int bytes, int eachBytes, long nowMs) {
        int count = (bytes + eachBytes - 1) / eachBytes;
        if (count == 0) {
            return;
        }
        sent += count;
        reports.onSent(datagrams.getChar(2), count);
        if (line.speaksRtcp()) {
            kept = kept == null ? new SentDatagrams() : kept;
            for (int at = 0; at < bytes; at += eachBytes) {
                kept.add(datagrams, at, Math.min(eachBytes, bytes - at), nowMs);
            }
        }
    }

    public void onReport(RtcpFeedback.Reception report, long nowMs) {
        sinceReport = reports.onReport(report, nowMs) ? 0 : sinceReport;
    }

    public void onNack(List<Integer> numbers, RepairOutlet outlet, long nowMs) {
        if (kept == null) {
            return;
        }
        for (int number : numbers) {
            SentDatagrams.Kept datagram = kept.find(number, nowMs);
            if (datagram != null) {
                asked += datagram.asked ? 0 : 1;
                datagram.asked = true;
                if (resender.resend(datagram, kept, outlet, nowMs) && !datagram.resent) {
                    datagram.resent = true;
                    resent++;
                    unmatched++;
                    sinceReport++;
                }
            }
        }
    }

    /**
     * Adds the boxes' word to what the port has shown in the last second. A report is used once, since it would be too old in a later
     * measurement. While reports keep showing loss, the seconds between them are not passed off as clean.
     */
    public Measurement complete(Measurement port, long nowMs) {
        if (!line.speaksRtcp()) {
            sent = 0;
            return port;
        }
        long refused = Math.max(0, asked - resent);
        int lossPpm = Math.max(port.lossPpm(), ppm(refused, sent));
        ReceiverReports.Span span = reports.take();
        if (span.expected() > 0) {
            long unrepaired = Math.max(0, span.lost() - unmatched);
            unmatched = Math.min(unmatched - (span.lost() - unrepaired), sinceReport);
            lossyReports = unrepaired > 0 ? Math.min(LOSSY_REPORTS, lossyReports + 1) : 0;
            lossPpm = Math.max(lossPpm, ppm(unrepaired, span.expected()));
            recent.add(span.expected(), span.lost(), unrepaired, nowMs);
        } else if (!reports.isHeard(nowMs)) {
            unmatched = 0;
            sinceReport = 0;
            lossyReports = 0;
            recent.add(sent, asked, refused, nowMs);
        }
        sent = 0;
        asked = 0;
        resent = 0;
        if (lossPpm == 0 && lossyReports == LOSSY_REPORTS) {
            return Measurement.NOTHING.with(recent.figures(nowMs));
        }
        return new Measurement(
                port.bandwidthKbps() == Measurement.UNKNOWN
                        ? Measurement.UNKNOWN
                        : Math.max(0, port.bandwidthKbps() - line.kbps(nowMs)),
                lossPpm == port.lossPpm() || port.receivedKbps() == Measurement.UNKNOWN
                        ? port.receivedKbps()
                        : (int) (port.receivedKbps() * (1_000_000L - lossPpm) / (1_000_000 - port.lossPpm())),
                lossPpm,
                port.burstPackets(),
                recent.figures(nowMs));
    }
}
