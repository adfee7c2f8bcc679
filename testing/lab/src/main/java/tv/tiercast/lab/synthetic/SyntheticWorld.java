package tv.tiercast.lab.synthetic;

import com.google.protobuf.ByteString;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Budget;

/** What is the same for every synthetic site: it is always in touch, has a core to itself, and has no standby or disk. */
interface SyntheticWorld extends SiteWorld {
    Surroundings IN_TOUCH = new Surroundings(0, 0, false, false, false, false, false);
    long PATIENCE_MS = 500;
    int REPEATED_BYTES_PER_MS = 625;

    @Override
    default Surroundings surroundings() {
        return IN_TOUCH;
    }

    @Override
    default Budget withOwnFacts(Budget budget) {
        return budget;
    }

    @Override
    default ByteString note() {
        return ByteString.EMPTY;
    }

    @Override
    default boolean hasTimeToPlan() {
        return true;
    }

    @Override
    default long claimEveryMs(boolean tableRead) {
        return PATIENCE_MS;
    }

    @Override
    default long patienceMs(int bytes) {
        return PATIENCE_MS + bytes / REPEATED_BYTES_PER_MS;
    }

    @Override
    default long forwarderUs(long siteMs) {
        return siteMs * 1_000;
    }

    @Override
    default void onOpening(Budget logged, Ledger table, boolean mayBeBehind) {}

    @Override
    default void onCutSent(Ledger cut) {}

    @Override
    default void onExpired() {}
}
