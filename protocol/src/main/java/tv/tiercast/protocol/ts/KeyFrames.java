package tv.tiercast.protocol.ts;

/**
 * Finds where video key frames start, in any codec, by the random access indicator that the multiplexer sets there. It
 * keeps no state, so it may be shown any datagram of any group.
 */
public final class KeyFrames {
    private KeyFrames() {}

    /** Whether a key frame starts in this datagram's first {@code length} bytes. False for anything but MPEG-TS. */
    public static boolean startsInDatagram(byte[] data, int length) {
        for (int at = TsDatagrams.firstPacketAt(data, length);
                TsDatagrams.hasPacketAt(data, length, at);
                at += TsPackets.BYTES) {
            if (TsPackets.isRandomAccess(data, at) && startsPicture(data, at)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a frame of video, key or not, starts in this packet. Sound has the indicator on every frame. */
    public static boolean startsPicture(byte[] data, int at) {
        int payload = TsPackets.payloadAt(data, at);
        return TsPackets.startsUnit(data, at)
                && payload + 4 <= at + TsPackets.BYTES
                && data[payload] == 0
                && data[payload + 1] == 0
                && data[payload + 2] == 1
                && (data[payload + 3] & 0xF0) == 0xE0;
    }
}
