package tv.tiercast.core.chain;

import java.util.function.BooleanSupplier;
import tv.tiercast.core.ledger.Ledger;

/** A reading or a declaration that never settles. It moves whenever a new step is about to be stored, so as to spoil that step. */
final class RestlessLimit {
    private final ModelSite site;
    private final boolean declared;
    private final long highestKbps;
    private long kbps;
    private long spoiledVersion;

    /** @param sinks whether a limit that is down falls further, or else returns to the highest */
    RestlessLimit(ModelSite site, boolean declared, long highestKbps, BooleanSupplier sinks) {
        this.site = site;
        this.declared = declared;
        this.highestKbps = highestKbps;
        kbps = highestKbps;
        sink();
        site.shard.beforeAppend = append -> {
            long newest = Steps.parsed(append.getStepsList()).stream()
                    .mapToLong(Steps::versionOf)
                    .max()
                    .orElse(0);
            if (newest > spoiledVersion) {
                spoiledVersion = newest;
                if (kbps == highestKbps || sinks.getAsBoolean()) {
                    sink();
                } else {
                    set(highestKbps);
                }
            }
        };
    }

    void stop() {
        site.shard.beforeAppend = append -> {};
        set(highestKbps);
    }

    private void sink() {
        Ledger delivered = site.forwarder.delivered();
        set(Math.min(kbps, delivered.loadKbps()) * 2 / 5);
    }

    private void set(long next) {
        kbps = next;
        if (declared) {
            site.shard.declare(kbps);
        } else {
            site.readLink(kbps);
        }
    }
}
