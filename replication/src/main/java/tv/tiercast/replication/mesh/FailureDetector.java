package tv.tiercast.replication.mesh;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which peers are up: those whose pulse link is open and who were heard within the last few
 * ticks. Silence is counted in ticks of the loop that reads the sockets, never by the clock, so this
 * node's own pause is not taken for everyone else's death.
 */
final class FailureDetector {
    static final int TICK_MS = 5;
    private static final int SILENT_TICKS = 5;
    private static final int QUIET_TICKS = 2;

    // A peer that keeps coming back from short silences is overloaded, not dead, and earns patience.
    private static final int FREE_FALSE_ALARMS = 2;
    private static final int MAX_FALSE_ALARMS = 12;
    private static final int TICKS_PER_FALSE_ALARM = 2;
    private static final int LONGEST_FALSE_ALARM_TICKS = 250 / TICK_MS;
    private static final int FORGET_ONE_EVERY_TICKS = 2_000 / TICK_MS;

    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final Runnable onChange;
    private long ticks;
    private volatile List<Integer> lively = List.of();

    private static final class Peer {
        boolean up = true;
        long heardAtTick;
        int falseAlarms;
    }

    FailureDetector(Runnable onChange) {
        this.onChange = onChange;
    }

    List<Integer> up() {
        return peers.entrySet().stream()
                .filter(peer -> peer.getValue().up)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether the peer has missed a pulse or two. Any thread may call it. */
    boolean isQuiet(int id) {
        return !lively.contains(id);
    }

    void onPulseOpened(int id) {
        Peer peer = new Peer();
        peer.heardAtTick = ticks;
        peers.put(id, peer);
        onChange.run();
    }

    void onPulseClosed(int id) {
        if (peers.remove(id) != null) {
            onChange.run();
        }
    }

    void onHeard(int id) {
        Peer peer = peers.get(id);
        if (peer == null) {
            return;
        }
        long silentTicks = ticks - peer.heardAtTick;
        peer.heardAtTick = ticks;
        if (!peer.up) {
            peer.up = true;
            if (silentTicks <= LONGEST_FALSE_ALARM_TICKS) {
                peer.falseAlarms = Math.min(MAX_FALSE_ALARMS, peer.falseAlarms + 1);
            }
            onChange.run();
        }
    }

    void tick() {
        ticks++;
        lively = peers.entrySet().stream()
                .filter(peer -> ticks - peer.getValue().heardAtTick <= QUIET_TICKS)
                .map(Map.Entry::getKey)
                .toList();
        boolean changed = false;
        for (Peer peer : peers.values()) {
            if (ticks % FORGET_ONE_EVERY_TICKS == 0 && peer.falseAlarms > 0) {
                peer.falseAlarms--;
            }
            int patience = SILENT_TICKS + TICKS_PER_FALSE_ALARM * Math.max(0, peer.falseAlarms - FREE_FALSE_ALARMS);
            if (peer.up && ticks - peer.heardAtTick > patience) {
                peer.up = false;
                changed = true;
            }
        }
        if (changed) {
            onChange.run();
        }
    }
}
