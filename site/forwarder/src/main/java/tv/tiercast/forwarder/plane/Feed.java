package tv.tiercast.forwarder.plane;

/**
 * One group: a tier of a channel, and where it is sent.
 *
 * @param kbps 0 for the slate
 * @param address the IPv4 group << 16 | the UDP port
 * @param source the sender of a source-specific group, or 0
 */
public record Feed(int channel, int kbps, long address, int source) {
    public Flow flow() {
        return new Flow((int) (address >>> 16), source);
    }
}
