package tv.tiercast.agent.site;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.site.FallbackNotice;

/** Describes a cut that the controllers do not have yet. */
final class FallbackNotices {
    private FallbackNotices() {}

    /** The cut has moved the viewers whose numbers are above {@code uncutVersion}. */
    static FallbackNotice of(Ledger delivered, long uncutVersion, long sinceMs) {
        int fallen = 0;
        for (int slot = 0; slot < delivered.size(); slot++) {
            fallen += delivered.number(slot) > uncutVersion ? 1 : 0;
        }
        return FallbackNotice.newBuilder()
                .setNumber(delivered.version())
                .setBudgetKbps(delivered.budgetKbps())
                .setLoadKbps(delivered.loadKbps())
                .setViewers(fallen)
                .setParked(delivered.parked())
                .setSinceMs(sinceMs)
                .build();
    }
}
