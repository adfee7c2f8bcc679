package tv.tiercast.client.receive;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * The ECMs that one player has been sent. A box reads an ECM only when its table id has changed, so after a move it could miss
 * that the new tier has other keys.
 */
final class KeyMessages {
    private final Map<Integer, byte[]> lastByPid = new HashMap<>();
    private final Set<Integer> sinceMove = new HashSet<>();
    private List<Integer> pids = List.of();

    void adopt(TsProgram program) {
        pids = program.keyPids();
        lastByPid.keySet().retainAll(pids);
    }

    void onMove() {
        sinceMove.clear();
    }

    boolean includes(Opaque piece) {
        return !pids.isEmpty() && pids.contains(piece.pid());
    }

    /** Takes note of an ECM's packet. Returns whether it is a new tier's first, and a box would take it for a repeat though it is none. */
    boolean wouldBeMissed(Opaque piece) {
        byte[] packet = piece.packet();
        int payloadAt = TsPackets.payloadAt(packet, 0);
        int sectionAt = payloadAt + 1 + (packet[payloadAt] & 0xFF);
        if (!TsPackets.startsUnit(packet, 0) || sectionAt >= packet.length) {
            return false;
        }
        byte[] start = Arrays.copyOfRange(packet, sectionAt, packet.length);
        byte[] last = lastByPid.put(piece.pid(), start);
        return sinceMove.add(piece.pid()) && last != null && last[0] == start[0] && !Arrays.equals(last, start);
    }
}
