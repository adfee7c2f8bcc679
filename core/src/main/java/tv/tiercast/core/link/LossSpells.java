package tv.tiercast.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.forwarder.GroupLoss;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.vitals.LossSpell;

/**
 * Remembers when each channel lost packets upstream. It moves nobody: it is for the alarm, and for {@code why}, which is
 * asked long after the viewers were lowered and the loss has ended.
 */
public final class LossSpells {
    /** Longer than the longest hold-down after a failed try. */
    public static final long KEPT_MS = 900_000;

    private static final int MOST_SPELLS = 512;
    private static final int SLIGHT_PPM = 1_000;
    /** With less, a paced viewer that seems to overflow has lost most of that on its own line. */
    private static final int HEAVY_PPM = LossWindow.OVERFLOW_LOSS_PPM / 2;
    /** One lost packet shows in the figures for 1.1 s, and is no spell. A loss that can lower a viewer is one. */
    private static final long LEAST_MS = 1_600;

    private static final long GAP_MS = 2_000;

    private record Kind(int channel, boolean heavy) {}

    private static final class Spell {
        final Kind kind;
        final long fromMs;
        long untilMs;
        long lossyMs;
        boolean listed;

        Spell(Kind kind, long fromMs) {
            this.kind = kind;
            this.fromMs = fromMs;
            this.untilMs = fromMs;
        }
    }

    private final Map<Kind, Spell> lasting = new HashMap<>(0);
    private final List<Spell> listed = new ArrayList<>(0);
    private long heardMs = Long.MIN_VALUE / 2;
    private long overfullMs = Long.MIN_VALUE / 2;

    /** The site knows that its uplink may be dropping packets, and other alarms say why. */
    public void onOverfull(long nowMs) {
        overfullMs = nowMs;
    }

    public void onMeasured(MeasuredLoss loss, long nowMs) {
        lasting.values().removeIf(spell -> nowMs - spell.untilMs > GAP_MS);
        if (nowMs - overfullMs > LinkFilter.WINDOW_MS) {
            for (GroupLoss group : loss.getGroupsList()) {
                if (group.getLossPpm() >= SLIGHT_PPM) {
                    extend(new Kind(group.getChannel(), false), nowMs);
                }
                if (group.getLossPpm() >= HEAVY_PPM) {
                    extend(new Kind(group.getChannel(), true), nowMs);
                }
            }
        }
        heardMs = nowMs;
        listed.removeIf(spell -> nowMs - spell.untilMs > KEPT_MS);
        if (listed.size() > MOST_SPELLS) {
            // Heavy ones explain moves, so slight ones go first.
            listed.sort(Comparator.<Spell, Boolean>comparing(spell -> spell.kind.heavy)
                    .thenComparingLong(spell -> spell.untilMs));
            List<Spell> dropped = listed.subList(0, listed.size() - MOST_SPELLS);
            dropped.forEach(spell -> lasting.remove(spell.kind, spell));
            dropped.clear();
        }
    }

    /** Those that are still remembered, in the order in which they ended. */
    public List<LossSpell> remembered(long nowMs) {
        return listed.stream()
                .filter(spell -> nowMs - spell.untilMs <= KEPT_MS)
                .sorted(Comparator.comparingLong(spell -> spell.untilMs))
                .map(spell -> LossSpell.newBuilder()
                        .setChannel(spell.kind.channel)
                        .setHeavy(spell.kind.heavy)
                        .setFromMs(spell.fromMs)
                        .setUntilMs(spell.untilMs)
                        .build())
                .toList();
    }

    private void extend(Kind kind, long nowMs) {
        Spell spell = lasting.computeIfAbsent(kind, first -> new Spell(kind, nowMs));
        spell.lossyMs += nowMs - Math.max(spell.untilMs, heardMs);
        spell.untilMs = nowMs;
        if (!spell.listed && spell.lossyMs >= LEAST_MS) {
            spell.listed = true;
            listed.add(spell);
        }
    }
}
