package tv.tiercast.agent.viewer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Confirm;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;

/**
 * A report, a Confirm or a routine check-in with its envelope, in fields that are used again for the next. Nearly every
 * datagram is one of them, and reading it here, not into protobuf's objects, spares an agent much of its garbage.
 */
final class FlatMessage {
    private static final int VARINT = 0;
    private static final int FIXED64 = 1;
    private static final int NESTED = 2;
    private static final VarHandle LITTLE_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static final int CLOCK_TAG = FromViewer.CLOCK_ID_FIELD_NUMBER << 3 | FIXED64;
    static final int HELD_TAG = FromViewer.HELD_NUMBER_FIELD_NUMBER << 3 | VARINT;
    static final int REPORT_TAG = FromViewer.REPORT_FIELD_NUMBER << 3 | NESTED;
    static final int CONFIRM_TAG = FromViewer.CONFIRM_FIELD_NUMBER << 3 | NESTED;
    static final int CHECK_IN_TAG = FromViewer.CHECK_IN_FIELD_NUMBER << 3 | NESTED;
    static final int WAITING_TAG = CheckIn.WAITING_FIELD_NUMBER << 3 | VARINT;

    enum Body {
        REPORT,
        CONFIRM,
        CHECK_IN
    }

    Body body = Body.REPORT;
    long clockId;
    long heldNumber;

    /** When a report was measured, or another message sent. */
    long stampMs;

    /** 0 if a report does not say. */
    long notBeforeMs;

    long nonce;
    int bandwidthKbps;
    int receivedKbps;
    int lossPpm;
    int burstPackets;
    int beforeRepairPpm;
    int afterRepairPpm;

    private byte[] data = {};
    private int at;
    private int end;

    FlatMessage set(FromViewer envelope, Report report) {
        clockId = envelope.getClockId();
        heldNumber = envelope.getHeldNumber();
        stampMs = report.getMeasuredMs();
        bandwidthKbps = report.hasBandwidthKbps() ? unsigned(report.getBandwidthKbps()) : LinkFilter.ABSENT;
        receivedKbps = report.hasReceivedKbps() ? unsigned(report.getReceivedKbps()) : LinkFilter.ABSENT;
        lossPpm = unsigned(report.getLossPpm());
        burstPackets = unsigned(report.getBurstPackets());
        notBeforeMs = report.getNotBeforeMs();
        beforeRepairPpm = unsigned(report.getBeforeRepairPpm());
        afterRepairPpm = unsigned(report.getAfterRepairPpm());
        return this;
    }

    /** Reads a framed datagram if it is one of the three, with its fields in order. Any other is for protobuf's parser. */
    boolean read(byte[] datagram, int length) {
        data = datagram;
        at = Datagrams.HEADER_BYTES;
        end = length - Datagrams.TAG_BYTES;
        if (!take(CLOCK_TAG)) {
            return false;
        }
        clockId = fixed64();
        heldNumber = take(HELD_TAG) ? varint() : 0;
        if (take(REPORT_TAG)) {
            return isRest() && readReport();
        }
        return take(CONFIRM_TAG) ? isRest() && readConfirm() : take(CHECK_IN_TAG) && isRest() && readCheckIn();
    }

    private boolean readConfirm() {
        body = Body.CONFIRM;
        stampMs = take(Confirm.SENT_MS_FIELD_NUMBER << 3) ? varint() : 0;
        return at == end;
    }

    /** The claims are of no use where the ticket is known. */
    private boolean readCheckIn() {
        body = Body.CHECK_IN;
        long claimBytes = take(CheckIn.CLAIMS_FIELD_NUMBER << 3 | NESTED) ? varint() : 0;
        at += (int) Math.min(claimBytes, Datagrams.MAX_BYTES);
        nonce = take(CheckIn.NONCE_FIELD_NUMBER << 3 | FIXED64) ? fixed64() : 0;
        stampMs = take(CheckIn.SENT_MS_FIELD_NUMBER << 3) ? varint() : 0;
        return at == end;
    }

    private boolean readReport() {
        body = Body.REPORT;
        stampMs = take(Report.MEASURED_MS_FIELD_NUMBER << 3) ? varint() : 0;
        bandwidthKbps = count(Report.BANDWIDTH_KBPS_FIELD_NUMBER, LinkFilter.ABSENT);
        receivedKbps = count(Report.RECEIVED_KBPS_FIELD_NUMBER, LinkFilter.ABSENT);
        lossPpm = count(Report.LOSS_PPM_FIELD_NUMBER, 0);
        burstPackets = count(Report.BURST_PACKETS_FIELD_NUMBER, 0);
        notBeforeMs = take(Report.NOT_BEFORE_MS_FIELD_NUMBER << 3) ? varint() : 0;
        beforeRepairPpm = count(Report.BEFORE_REPAIR_PPM_FIELD_NUMBER, 0);
        afterRepairPpm = count(Report.AFTER_REPAIR_PPM_FIELD_NUMBER, 0);
        return at == end;
    }

    /** Reads a length, and says whether it is that of all that follows. */
    private boolean isRest() {
        return varint() == end - at;
    }

    /** One that is cut short leaves the position past the end. */
    private long fixed64() {
        at += Long.BYTES;
        return at <= end ? (long) LITTLE_ENDIAN.get(data, at - Long.BYTES) : 0;
    }

    private int count(int field, int absent) {
        return take(field << 3) ? unsigned((int) varint()) : absent;
    }

    private boolean take(int tag) {
        boolean next = at < end && data[at] == tag;
        at += next ? 1 : 0;
        return next;
    }

    /** One that is cut short, or over 63 bits, leaves the position past the end. */
    private long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1 && at < end; shift += 7) {
            byte next = data[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        at = end + 1;
        return 0;
    }

    private static int unsigned(int value) {
        return value < 0 ? Integer.MAX_VALUE : value;
    }
}
