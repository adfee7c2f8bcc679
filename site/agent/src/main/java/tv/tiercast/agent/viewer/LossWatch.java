package tv.tiercast.agent.viewer;

import java.util.List;
import tv.tiercast.core.link.LossSpells;
import tv.tiercast.core.link.UpstreamLoss;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.vitals.LossSpell;

/** Keeps what a site knows of loss before it: the last few seconds for its surveys, and longer spells for its operator. */
public final class LossWatch {
    final UpstreamLoss upstream = new UpstreamLoss();
    private final LossSpells spells = new LossSpells();

    public void onMeasured(MeasuredLoss loss, long nowMs) {
        upstream.onMeasured(loss, nowMs);
        spells.onMeasured(loss, nowMs);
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
