package tv.tiercast.forwarder;

import tv.tiercast.core.ledger.Ledger;

/** A group's channel and rate in one long. */
final class GroupKey {
    /** In no group. */
    static final long NONE = 0;

    private GroupKey() {}

    static long of(int channel, int kbps) {
        return (long) channel << 32 | kbps;
    }

    static long ofSlot(Ledger ledger, int slot) {
        return slot == Ledger.NONE ? NONE : of(ledger.channel(slot), ledger.kbps(slot));
    }

    static int channel(long key) {
        return (int) (key >>> 32);
    }

    static int kbps(long key) {
        return (int) key;
    }

    /** The ledger's id for the group, or {@link Ledger#NONE}. */
    static int find(Ledger ledger, long key) {
        return ledger.groups().find(channel(key), kbps(key));
    }
}
