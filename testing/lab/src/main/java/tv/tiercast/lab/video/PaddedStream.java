package tv.tiercast.lab.video;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import tv.tiercast.protocol.WireBytes;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Cuts a clip into evenly spaced datagrams at a tier's rate. A frame is spread over all datagrams of its 40 ms, so that
 * losing any of them harms the picture, as it would in a stream without padding.
 */
final class PaddedStream {
    static final int MOST_BYTES = 7 * TsPackets.BYTES;

    /** An encoder's rate is set just under the tier's. */
    private static final double FILL = 0.98;

    private static final int UDP_IP_ETHERNET_BYTES = WireBytes.IP_AND_UDP + WireBytes.ETHERNET;
    /** What a packet holds beside an adaptation field with a clock. */
    private static final int MOST_PAYLOAD = TsPackets.BYTES - 12;

    private static final long TICKS_PER_FRAME = 3_600;
    private static final byte[] NULL_PACKET =
            ByteBuffer.allocate(TsPackets.BYTES).putInt(0x471FFF10).array();
    private static final byte[] STUFFING = "\u00FF".repeat(TsPackets.BYTES).getBytes(ISO_8859_1);

    private final Clip clip;
    private final int datagramsPerFrame;
    private final int packetsPerFrame;
    private int frame;
    private int datagram;
    private int sentOfFrame;
    private int videoPackets;
    private int tablesSent;

    PaddedStream(Clip clip, int kbps, int firstFrame) {
        double bytesPerFrame = FILL * kbps * Clips.FRAME_US / 8_000;
        this.clip = clip;
        this.datagramsPerFrame = (int) Math.ceil(bytesPerFrame / (MOST_BYTES + UDP_IP_ETHERNET_BYTES));
        this.packetsPerFrame = (int) (bytesPerFrame - datagramsPerFrame * UDP_IP_ETHERNET_BYTES) / TsPackets.BYTES;
        this.frame = firstFrame;
    }

    /** When the next datagram is due, from the clip's start. */
    long dueUs() {
        return frame >= clip.frames().size()
                ? Long.MAX_VALUE
                : frame * Clips.FRAME_US + datagram * Clips.FRAME_US / datagramsPerFrame;
    }

    /** Writes the next datagram. */
    void next(ByteBuffer out) {
        Clip.Frame picture = clip.frames().get(frame);
        int packets = packetsBefore(datagram + 1) - packetsBefore(datagram);
        int end = out.position() + packets * TsPackets.BYTES;
        if (datagram == 0 && picture.isKey()) {
            for (byte[] table : clip.tables()) {
                out.put(table).put(out.position() - TsPackets.BYTES + 3, (byte) (0x10 | (tablesSent & 0xF)));
            }
            tablesSent++;
        }
        int left = picture.bytes().length - sentOfFrame;
        int datagramsLeft = datagramsPerFrame - datagram;
        // The first holds the whole PES header.
        int share = Math.min(left, Math.max(datagram == 0 ? 32 : 1, left / datagramsLeft));
        while (share > 0 && (out.position() < end || datagramsLeft == 1) && out.hasRemaining()) {
            int bytes = Math.min(share, MOST_PAYLOAD);
            writeVideo(out, picture, bytes);
            share -= bytes;
        }
        while (out.position() < end) {
            out.put(NULL_PACKET);
        }
        if (++datagram == datagramsPerFrame) {
            datagram = 0;
            sentOfFrame = 0;
            frame++;
        }
    }

    private int packetsBefore(int datagrams) {
        return packetsPerFrame * datagrams / datagramsPerFrame;
    }

    private void writeVideo(ByteBuffer out, Clip.Frame picture, int bytes) {
        boolean starts = sentOfFrame == 0;
        int payloadAt = out.position() + TsPackets.BYTES - bytes;
        out.put(TsPackets.SYNC).putShort((short) ((starts ? 0x4000 : 0) | Clip.VIDEO_PID));
        out.put((byte) (0x30 | (videoPackets++ & 0xF))).put((byte) (TsPackets.BYTES - 5 - bytes));
        if (starts) {
            // ffmpeg shows its first frame at 1.4 s, and its clock runs 0.7 s behind that.
            long clock = 63_000 + frame * TICKS_PER_FRAME;
            out.put((byte) (picture.isKey() ? 0x50 : 0x10)).putInt((int) (clock >> 1));
            out.putShort((short) (clock << 15 | 0x7E00));
        } else {
            out.put((byte) 0);
        }
        out.put(STUFFING, 0, payloadAt - out.position()).put(picture.bytes(), sentOfFrame, bytes);
        sentOfFrame += bytes;
    }
}
