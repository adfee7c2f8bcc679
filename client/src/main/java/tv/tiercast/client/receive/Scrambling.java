package tv.tiercast.client.receive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Says whether a program is scrambled at present, and keeps the messages from which a box gets its keys. One scrambled track is
 * enough, since the others must keep its time. Some scramblers leave most packets in the clear, and a bit error can mark any.
 */
final class Scrambling {
    /** A program that names no access system is believed after this many scrambled packets in a row. */
    private static final int IN_A_ROW = 3;
    /** Longer than key frames are apart, since some scramble only those. */
    private static final long CLEAR_AFTER_MS = 5_000;

    private static final int MOST_MESSAGE_PACKETS = 24;

    private final List<byte[]> doubted = new ArrayList<>();
    private final Map<Integer, List<Opaque>> messagesByPid = new TreeMap<>();
    private boolean namesAccessSystem;
    private long untilMs = Long.MIN_VALUE;

    void adopt(TsProgram program) {
        namesAccessSystem = program.namesAccessSystem();
        messagesByPid.keySet().retainAll(program.keyPids());
        program.keyPids().forEach(pid -> messagesByPid.putIfAbsent(pid, new ArrayList<>()));
        doubted.clear();
    }

    boolean isOn(long nowMs) {
        return nowMs < untilMs;
    }

    /**
     * Judges a packet of a track, and returns false for one that is in doubt.
     *
     * @param believed is given those that were in doubt, if this one settles it
     */
    boolean admit(byte[] data, int at, long nowMs, Consumer<byte[]> believed) {
        if (!TsPackets.isScrambled(data, at) && !(namesAccessSystem && TsPackets.startsScrambledFrame(data, at))) {
            doubted.clear();
            return true;
        }
        if (!isOn(nowMs) && !namesAccessSystem && doubted.size() + 1 < IN_A_ROW) {
            doubted.add(Arrays.copyOfRange(data, at, at + TsPackets.BYTES));
            return false;
        }
        untilMs = nowMs + CLEAR_AFTER_MS;
        doubted.forEach(believed);
        doubted.clear();
        return true;
    }

    void onOpaque(Opaque piece) {
        List<Opaque> message = messagesByPid.get(piece.pid());
        if (message != null) {
            if (TsPackets.startsUnit(piece.packet(), 0) || message.size() == MOST_MESSAGE_PACKETS) {
                message.clear();
            }
            message.add(piece);
        }
    }

    /** The packets of each access system's newest ECM. */
    List<Opaque> keyMessages() {
        return messagesByPid.values().stream().flatMap(List::stream).toList();
    }
}
