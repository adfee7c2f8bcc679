package tv.tiercast.core.plan.hold;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.UplinkHold;
import tv.tiercast.protocol.site.UnheardCut;

/** Each link below the uplink has a hold of its own, so that a branch which flaps keeps nobody waiting on another. */
final class LinkHolds {
    private final double phase;
    private final Map<String, UplinkDamper> byName = new TreeMap<>();

    LinkHolds(double phase) {
        this.phase = phase;
    }

    /** The next {@link #observe} starts again from its ledger. */
    void forget() {
        byName.clear();
    }

    /** As {@link UplinkDamper#observe}, for each link of the next record's budget. */
    boolean observe(Ledger ledger, Budget budget, boolean scarce, long nowMs) {
        LinkTree tree = ledger.tree().updatedTo(budget);
        byName.keySet().removeIf(name -> tree.named(name) == Ledger.NONE);
        boolean wave = false;
        for (int link = 1; link < tree.size(); link++) {
            int was = ledger.tree().named(tree.name(link));
            wave |= byName.computeIfAbsent(tree.name(link), name -> restored(ledger, was, nowMs))
                    .observe(
                            Budgets.effectiveKbps(LinkBudgets.of(budget, link)),
                            was == Ledger.NONE ? 0 : ledger.loadKbps(was),
                            scarce,
                            nowMs);
        }
        return wave;
    }

    /** As {@link SiteHolds#followFallback}, after an {@link #observe}. */
    boolean followFallback(UnheardCut before, boolean scarce, long nowMs) {
        boolean wave = false;
        for (Map.Entry<String, UplinkDamper> link : byName.entrySet()) {
            UnheardCut cut = before.getLinksMap().get(link.getKey());
            if (cut != null) {
                UplinkDamper damper =
                        restored(before.getHolds().getLinksMap().get(link.getKey()), cut.getBudgetKbps(), nowMs);
                damper.observe(cut.getCutKbps(), cut.getLoadKbps(), scarce, nowMs);
                wave |= damper.observe(link.getValue().budgetKbps(), cut.getLoadKbps(), scarce, nowMs);
                link.setValue(damper);
            }
        }
        return wave;
    }

    UplinkDamper of(String link) {
        return Objects.requireNonNull(byName.get(link));
    }

    long nextWaveMs() {
        long dueMs = Long.MAX_VALUE;
        for (UplinkDamper damper : byName.values()) {
            dueMs = Math.min(dueMs, damper.nextWaveMs());
        }
        return dueMs;
    }

    /** Those that their links' budgets do not imply. */
    Map<String, UplinkHold> save() {
        if (byName.isEmpty()) {
            return Map.of();
        }
        Map<String, UplinkHold> saved = new TreeMap<>();
        byName.forEach((name, damper) -> {
            if (damper.wasCutLately() || damper.nextWaveMs() != Long.MAX_VALUE) {
                saved.put(name, damper.save());
            }
        });
        return saved;
    }

    private UplinkDamper restored(Ledger ledger, int link, long nowMs) {
        return link == Ledger.NONE
                ? new UplinkDamper(phase)
                : restored(
                        ledger.holds().saved().getLinksMap().get(ledger.tree().name(link)),
                        ledger.budgetKbps(link),
                        nowMs);
    }

    private UplinkDamper restored(@Nullable UplinkHold saved, long budgetKbps, long nowMs) {
        UplinkDamper damper = new UplinkDamper(phase);
        if (saved == null) {
            damper.observe(budgetKbps, 0, false, nowMs);
        } else {
            damper.restore(saved, budgetKbps);
        }
        return damper;
    }
}
