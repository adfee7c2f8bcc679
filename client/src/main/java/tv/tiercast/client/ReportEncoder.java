package tv.tiercast.client;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;

/** Encodes the one message that is sent millions of times a second, without allocating. */
final class ReportEncoder {
    private ReportEncoder() {}

    /** Writes the start of a FromViewer after the datagram's header, and returns where its Report begins. */
    static int begin(byte[] into, long clockId, long heldNumber) {
        int at = Datagrams.HEADER_BYTES;
        into[at++] = FromViewer.CLOCK_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            into[at++] = (byte) (clockId >>> shift);
        }
        at = field(into, at, FromViewer.HELD_NUMBER_FIELD_NUMBER, heldNumber);
        into[at] = FromViewer.REPORT_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
        return at + 2;
    }

    /** Writes the Report, which is always shorter than 128 bytes, and returns its end. */
    static int report(
            byte[] into,
            int from,
            long measuredMs,
            long notBeforeMs,
            int bandwidthKbps,
            int receivedKbps,
            int lossPpm,
            int burst,
            RecentLoss.Figures recent) {
        int at = field(into, from, Report.MEASURED_MS_FIELD_NUMBER, measuredMs);
        if (bandwidthKbps != Measurement.UNKNOWN) {
            at = field(into, at, Report.BANDWIDTH_KBPS_FIELD_NUMBER, bandwidthKbps);
        }
        if (receivedKbps != Measurement.UNKNOWN) {
            at = field(into, at, Report.RECEIVED_KBPS_FIELD_NUMBER, receivedKbps);
        }
        if (lossPpm != 0) {
            at = field(into, at, Report.LOSS_PPM_FIELD_NUMBER, lossPpm);
        }
        if (burst != 0) {
            at = field(into, at, Report.BURST_PACKETS_FIELD_NUMBER, burst);
        }
        at = field(into, at, Report.NOT_BEFORE_MS_FIELD_NUMBER, notBeforeMs);
        if (recent.beforeRepairPpm() != 0) {
            at = field(into, at, Report.BEFORE_REPAIR_PPM_FIELD_NUMBER, recent.beforeRepairPpm());
            at = field(into, at, Report.AFTER_REPAIR_PPM_FIELD_NUMBER, recent.afterRepairPpm());
        }
        into[from - 1] = (byte) (at - from);
        return at;
    }

    private static int field(byte[] into, int from, int number, long value) {
        int at = from;
        into[at++] = (byte) (number << 3 | WIRETYPE_VARINT);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            into[at++] = (byte) (rest | 0x80);
        }
        into[at++] = (byte) rest;
        return at;
    }
}
