package tv.tiercast.core.chain;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Priority;

/** A viewer with one request under way at most. It follows only numbers above the one that it has. */
final class ModelViewer {
    /** Channel 0 is a leave. Keys rise. */
    static final class Request {
        final ModelViewer viewer;
        final long key;
        final int channel;

        /** Of the last owner that took it up; 0 before any has. The viewer asks no earlier owner again. */
        long epoch;

        Request(ModelViewer viewer, long key, int channel) {
            this.viewer = viewer;
            this.key = key;
            this.channel = channel;
        }
    }

    final long id;
    final String device;
    final Priority priority;
    int link;
    Request pending;
    Request admitted;
    Request refused;

    long number;
    int channel;
    int kbps;

    ModelViewer(long id, String device, Priority priority, int link) {
        this.id = id;
        this.device = device;
        this.priority = priority;
        this.link = link;
    }

    void hear(Ledger ledger) {
        int slot = ledger.slotOf(id);
        if (slot != Ledger.NONE && ledger.number(slot) > number) {
            number = ledger.number(slot);
            channel = ledger.channel(slot);
            kbps = ledger.kbps(slot);
        }
    }

    /** Whether it listens to the group that this ledger gives it, or would once it is told. */
    boolean wouldFollow(Ledger ledger) {
        int slot = ledger.slotOf(id);
        return slot == Ledger.NONE
                || ledger.number(slot) > number
                || (ledger.channel(slot) == channel && ledger.kbps(slot) == kbps);
    }

    @Override
    public String toString() {
        return "viewer " + id;
    }
}
