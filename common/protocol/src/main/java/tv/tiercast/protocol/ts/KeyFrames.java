package tv.tiercast.protocol.ts;

/**
 * Finds where video key frames start, in any codec, by the random access indicator, unless the picture's own headers
 * gainsay it. It keeps no state, so it may be shown any datagram of any group.
 */
public final class KeyFrames {
    private static final int PRIVATE_ID = 0xBD;
    private static final int EXTENDED_ID = 0xFD;

    private KeyFrames() {}

    /** Whether a key frame starts in this datagram's first {@code length} bytes. False for anything but MPEG-TS. */
    public static boolean startsInDatagram(byte[] data, int length) {
        for (int at = TsDatagrams.firstPacketAt(data, length);
                TsDatagrams.hasPacketAt(data, length, at);
                at += TsPackets.BYTES) {
            if (TsPackets.isRandomAccess(data, at)
                    && (startsPicture(data, at) ? mayBeKey(data, at) : mayBeScrambledKey(data, at))) {
                return true;
            }
        }
        return false;
    }

    /** Whether a frame of video, key or not, starts in this packet. Sound has the indicator on every frame. */
    public static boolean startsPicture(byte[] data, int at) {
        if (!TsPackets.startsFrame(data, at)) {
            return false;
        }
        int from = TsPackets.payloadAt(data, at);
        int until = at + TsPackets.BYTES;
        int id = data[from + 3] & 0xFF;
        if (id == PRIVATE_ID || id == EXTENDED_ID) {
            // AV1 and VC-1 share these ids with sound and subtitles, which begin with no start code.
            int first = VideoSyntax.firstByteOfVideo(data, from, until);
            return first + 3 <= until && data[first] == 0 && data[first + 1] == 0 && data[first + 2] == 1;
        }
        return (id & 0xF0) == 0xE0;
    }

    /** Pictures mostly carry the clock, and the indicator on its PID comes only with a reading (ISO/IEC 13818-1, 2.4.3.5). */
    private static boolean mayBeScrambledKey(byte[] data, int at) {
        return TsPackets.isScrambled(data, at)
                && TsPackets.startsUnit(data, at)
                && TsPackets.hasContent(data, at)
                && !TsPackets.isDamaged(data, at)
                && TsPackets.clock(data, at) != TsPackets.NO_TIME
                && TsPackets.hasWellFormedField(data, at);
    }

    private static boolean mayBeKey(byte[] data, int at) {
        int from = TsPackets.payloadAt(data, at);
        VideoSyntax syntax = VideoSyntax.ofFrame(data, from, at + TsPackets.BYTES);
        return syntax == null || syntax.isKeyFrame(data, from, at + TsPackets.BYTES, true);
    }
}
