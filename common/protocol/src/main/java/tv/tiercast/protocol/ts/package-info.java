/** Reads MPEG transport streams as IPTV carries them, in plain UDP or in RTP. Start at {@code KeyFrames}. */
package tv.tiercast.protocol.ts;
