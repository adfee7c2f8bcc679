package tv.tiercast.agent.viewer;

import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.DamageTally;
import tv.tiercast.core.link.LossSpells;
import tv.tiercast.core.link.UpstreamLoss;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.vitals.LossSpell;

/** Keeps what a site knows of loss before it: the last few seconds for its surveys, and longer spells for its operator. */
public final class LossWatch {
    final UpstreamLoss upstream = new UpstreamLoss();
    private final LossSpells spells = new LossSpells();
    private final DamageTally damage = new DamageTally();
    private MeasuredLoss newest = MeasuredLoss.getDefaultInstance();

    public void onMeasured(MeasuredLoss loss, long nowMs) {
        upstream.onMeasured(loss, nowMs);
        spells.onMeasured(loss, nowMs);
        newest = loss;
    }

    public void onPeriod(Ledger delivered, long periodMs, long nowMs) {
        damage.onPeriod(newest.getGroupsList(), delivered, periodMs, nowMs);
        newest = MeasuredLoss.getDefaultInstance();
    }

    public DamageTally damage() {
        return damage;
    }

    public void onCounters(Counters counters) {
        if (!counters.getVitals().getMeasuresLoss()) {
            upstream.onUnmeasured();
        }
    }

    /** The site sends more than its uplink carries, or cannot know, so what viewers lose says nothing about their links. */
    public void onOverfull(long nowMs) {
        upstream.onOverfull(nowMs);
        spells.onOverfull(nowMs);
    }

    /** In the order in which they ended. */
    public List<LossSpell> spells(long nowMs) {
        return spells.remembered(nowMs);
    }
}
