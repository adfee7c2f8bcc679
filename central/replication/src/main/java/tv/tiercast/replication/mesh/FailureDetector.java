package tv.tiercast.replication.mesh;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Decides which peers are up: those whose pulse link is open and who were heard within the last few
 * ticks. Silence is counted in ticks of the loop that reads the sockets, never by the clock, so this
 * node's own pause is not taken for everyone else's death.
 *
 * <p>A peer that cannot hear this node is no use either. Its pulses say so, and count as that much silence.
 *
 * <p>The thread that sends a peer's pulse may be alone in waiting for a core, so the peer's other frames count too.
 *
 * <p>A peer is given the patience that its {@link RecentSilences} have earned. While an operator's cut waits for a
 * leader it is given only its usual silence, since a false alarm then costs less than a late one.
 */
final class FailureDetector {
    static final int TICK_MS = 5;
    static final int SILENT_TICKS = 100 / TICK_MS;

    private static final int URGENT_SILENT_TICKS = RecentSilences.UNREMARKABLE_TICKS;
    private static final int MUTUAL_SILENCE_TICKS = 5;
    private static final int URGENCY_TICKS = 100 / TICK_MS;
    private static final int FRAMES_COUNT_TICKS = 250 / TICK_MS;

    private final Map<Integer, Peer> peers = new ConcurrentSkipListMap<>();
    /** They outlast a link, since one that is replaced under load has not become any quicker. */
    private final Map<Integer, RecentSilences> silencesByPeer = new HashMap<>();

    private final Runnable onChange;
    private volatile long ticks;
    private long urgentUntilTick;

    private static final class Peer {
        boolean up = true;
        volatile long heardAtTick;
        volatile long spokeAtTick;
        volatile long inTouchAtTick;
        boolean deaf;
        final RecentSilences silences;

        Peer(RecentSilences silences) {
            this.silences = silences;
        }

        void wasInTouchAt(long tick) {
            if (tick > inTouchAtTick) {
                silences.add(tick - inTouchAtTick, tick);
                inTouchAtTick = tick;
            }
        }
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

    List<Integer> linked() {
        return List.copyOf(peers.keySet());
    }

    /** A new process has earned nothing. */
    void onStarted(int id) {
        silencesByPeer.remove(id);
    }

    void onPulseOpened(int id) {
        Peer peer = new Peer(silencesByPeer.computeIfAbsent(id, unused -> new RecentSilences()));
        peer.heardAtTick = ticks;
        peer.inTouchAtTick = ticks;
        peers.put(id, peer);
        onChange.run();
    }

    void onPulseClosed(int id) {
        if (peers.remove(id) != null) {
            onChange.run();
        }
    }

    /** For how many ticks the peer has been silent; 0 if no longer than between two pulses. Any thread may call it. */
    int unheardTicks(int id) {
        Peer peer = peers.get(id);
        long silentTicks = peer == null
                ? Integer.MAX_VALUE
                : Math.min(Integer.MAX_VALUE, ticks - Math.max(peer.heardAtTick, peer.spokeAtTick));
        return silentTicks > URGENT_SILENT_TICKS ? (int) silentTicks : 0;
    }

    /** Any thread may call it. */
    PeerPulse pulseOf(int id) {
        Peer peer = peers.get(id);
        return peer == null
                ? PeerPulse.UNLINKED
                : new PeerPulse(TICK_MS * (ticks - peer.inTouchAtTick), TICK_MS * peer.silences.earnedTicks());
    }

    /** A frame on another of the peer's links. Any thread may call it. */
    void onSpoke(int id) {
        Peer peer = peers.get(id);
        long now = ticks;
        if (peer != null && peer.spokeAtTick != now) {
            peer.spokeAtTick = now;
        }
    }

    /** A pulse from a peer that has not heard this node. After a silence both ways, ours is given time to arrive. */
    void onHeardUnheeded(int id, int unheardTicks) {
        Peer peer = peers.get(id);
        if (peer != null && ticks - peer.heardAtTick > MUTUAL_SILENCE_TICKS) {
            onHeard(id);
        } else if (peer != null) {
            peer.deaf = true;
            peer.heardAtTick = ticks;
            peer.inTouchAtTick = Math.max(peer.inTouchAtTick, ticks - unheardTicks);
        }
    }

    void onHeard(int id) {
        Peer peer = peers.get(id);
        if (peer == null) {
            return;
        }
        creditFrames(peer);
        peer.deaf = false;
        peer.heardAtTick = ticks;
        peer.wasInTouchAt(ticks);
        if (!peer.up) {
            peer.up = true;
            onChange.run();
        }
    }

    /** Urgent work has begun to wait for a peer. */
    void onUrgentWork() {
        urgentUntilTick = ticks + URGENCY_TICKS;
        judge();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // only this thread writes it
    void tick() {
        ticks++;
        judge();
    }

    /** They do not show that the peer hears this node, so they count only for a while after a pulse that did. */
    private static void creditFrames(Peer peer) {
        if (peer.up && !peer.deaf) {
            peer.wasInTouchAt(Math.min(peer.spokeAtTick, peer.heardAtTick + FRAMES_COUNT_TICKS));
        }
    }

    private void judge() {
        boolean changed = false;
        for (Peer peer : peers.values()) {
            creditFrames(peer);
            peer.silences.forgetOld(ticks);
            long patience = ticks < urgentUntilTick
                    ? Math.max(URGENT_SILENT_TICKS, peer.silences.usualTicks())
                    : Math.max(SILENT_TICKS, peer.silences.earnedTicks());
            if (peer.up && ticks - peer.inTouchAtTick > patience) {
                peer.up = false;
                changed = true;
            }
        }
        if (changed) {
            onChange.run();
        }
    }
}
