package tv.tiercast.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tv.tiercast.replication.Replica.NOBODY;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;

/**
 * A replica's messages to the others, in order. A commit needs only one follower, so routine entries for the other, the
 * <em>spare</em>, are held back and share one write and one sync. To Raft that is a slow link, and no more.
 */
final class Outgoing {
    /** An entry that is not committed by then goes to the spare too. */
    static final long PATIENCE_MS = 3;

    private static final int MAX_HELD_BYTES = 16 << 10;

    private final Host host;
    private final Loop loop;
    private final List<PeerMessage> held = new ArrayList<>();
    private int spare = NOBODY;
    private boolean holding;
    private int heldBytes;
    private long heldThrough;
    private Loop.@Nullable Timer impatience;

    Outgoing(Host host, Loop loop) {
        this.host = host;
        this.loop = loop;
    }

    void send(int to, PeerMessage message) {
        if (to == spare) {
            if (holding && message.hasAppend() && heldBytes + message.getSerializedSize() <= MAX_HELD_BYTES) {
                hold(message);
                return;
            }
            release();
        }
        host.send(to, message);
    }

    /** Until {@link #stopHolding}, appends for this follower are held back. It may be nobody. */
    void startHolding(int follower) {
        if (follower != spare) {
            release();
            spare = follower;
        }
        holding = true;
    }

    void stopHolding() {
        holding = false;
    }

    void onCommitted(long index) {
        if (index >= heldThrough) {
            stopTimer();
        }
    }

    void release() {
        stopTimer();
        held.forEach(message -> host.send(spare, message));
        held.clear();
        heldBytes = 0;
    }

    private void hold(PeerMessage message) {
        held.add(message);
        heldBytes += message.getSerializedSize();
        heldThrough = message.getAppend().getPrevious().getIndex() + message.getAppend().getEntriesCount();
        if (impatience == null) {
            impatience = loop.schedule(PATIENCE_MS, MILLISECONDS, this::release);
        }
    }

    private void stopTimer() {
        if (impatience != null) {
            impatience.cancel();
            impatience = null;
        }
    }
}
