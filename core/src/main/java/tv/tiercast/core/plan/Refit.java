package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;

/** Planning with the whole site in view: when the budget binds, the lineup changes, or a review is due. */
final class Refit {
    private final Worksheet sheet;
    private final Draft draft;
    private final UplinkDamper damper;
    private final Rationing rationing;
    private final long budgetKbps;

    /** Channels in which someone was seated for the least uplink, each with a bit for the levels of such viewers. */
    private final Int2IntMap placed = new Int2IntLinkedOpenHashMap(4);

    private boolean admitting;
    private int firstPlacedLevel = Levels.COUNT;

    Refit(Draft draft, Survey survey, UplinkDamper damper, int expectedChannels) {
        this.sheet = new Worksheet(draft, survey, expectedChannels);
        this.draft = draft;
        this.damper = damper;
        this.budgetKbps = damper.budgetKbps();
        this.rationing = new Rationing(sheet, budgetKbps);
    }

    /** Takes back what the agent holds back, but for the admissions: those viewers are placed afresh. */
    void startFrom(Mend mend) {
        int count = Math.min(mend.getViewerCount(), Math.min(mend.getChannelCount(), mend.getKbpsCount()));
        for (int i = 0; i < count; i++) {
            int slot = draft.ledger.slotOf(mend.getViewer(i));
            if (slot == Ledger.NONE) {
                continue;
            }
            boolean arriving = mend.getChannel(i) != draft.ledger.channel(slot) || mend.getKbps(i) < 0;
            Seat seat = draft.seatAt(slot, arriving ? Seat.ARRIVING : mend.getKbps(i));
            draft.replace(draft.seatOf(seat.viewer), seat);
        }
        for (Seat seat : List.copyOf(draft.edited())) {
            Ladder ladder = draft.lineup.ladder(seat.channel);
            if (seat.heldKbps == Seat.ARRIVING && ladder != null) {
                draft.classify(seat, ladder);
                sheet.seatSomewhere(seat, ladder);
                notePlaced(seat.channel, 1 << Levels.shortfall(seat.rank));
            }
        }
    }

    void survey(int[] channels) {
        for (int channel : channels) {
            notePlaced(channel, sheet.refresh(channel));
        }
    }

    void admit(List<SiteRequest> requests) {
        admitting = true;
        Admission admission = new Admission(sheet, budgetKbps);
        for (SiteRequest request : requests) {
            Seat seat = admission.decide(request);
            if (seat != null && !seat.isAbsent()) {
                notePlaced(seat.channel, 1 << Levels.shortfall(seat.rank));
                firstPlacedLevel = Math.min(firstPlacedLevel, Levels.shortfall(seat.rank));
            }
        }
    }

    /** Whether the draft parks someone who has a picture. */
    boolean parksAnyone() {
        return sheet.survey.shortLevel() <= Levels.LAST_PARKING
                && draft.edited().stream().anyMatch(seat -> seat.kbps == 0 && seat.heldKbps != 0);
    }

    /** Resumes the parked, gives those just placed what they may have, and fits the budget. */
    void settle(boolean afterCut) {
        sheet.tidy();
        for (int level = sheet.survey.shortLevel(); level <= Levels.LAST_PARKING; level++) {
            // Lower priorities are parked to resume higher ones, but never in a record that settles requests.
            long keptForLowerKbps =
                    admitting ? sheet.survey.keptKbps(Levels.LAST_PARKING) - sheet.survey.keptKbps(level) : 0;
            rationing.offer(level, budgetKbps - keptForLowerKbps, 0);
        }
        for (int level = Levels.shortfall(0); level < Levels.COUNT && !placed.isEmpty(); level++) {
            List<Standing> channels = new ArrayList<>();
            for (int channel : placed.keySet()) {
                if ((placed.get(channel) >> level & 1) != 0 && sheet.survey.get(channel) != null) {
                    channels.add(Objects.requireNonNull(sheet.survey.get(channel)));
                }
            }
            if (!mustWait(level)) {
                rationing.offerTo(channels, level, damper.placingCapKbps(level));
            }
        }
        placed.clear();
        rationing.fit(afterCut);
    }

    /** Offers what is free to everyone, in priority order, keeping 1% back for arrivals and handoffs. */
    void recover() {
        for (int level = Levels.shortfall(0); level < Levels.COUNT; level++) {
            if (!mustWait(level)) {
                long capKbps = damper.capKbps(level);
                rationing.offer(level, capKbps, capKbps / 100);
            }
        }
        rationing.fit(false);
    }

    void consolidate(long settledVersion) {
        Consolidation.run(sheet, settledVersion);
    }

    /** The last step of every refit. Returns what will explain its moves. */
    Reasons finish(boolean cut, boolean newLineup, boolean scarce) {
        if (damper.capKbps(Levels.LAST) < budgetKbps) {
            // Amends would buy the best that the budget allows, ahead of higher priorities that are waiting.
            sheet.reopenForLowered(budgetKbps);
        }
        do {
            rationing.makeAmends();
        } while (EarlyRises.takeBack(sheet));
        if (damper.isBetweenWaves()) {
            SecondWave.holdBack(sheet, damper.capKbps(Levels.shortfall(0)));
        }
        return new Reasons(
                cut, newLineup, scarce, Math.min(firstPlacedLevel, rationing.firstRaisedLevel()), sheet.survey);
    }

    /** While a higher priority waits out a hold-down, not even scraps go to a lower one. */
    private boolean mustWait(int level) {
        return sheet.survey.shortLevel() < level && damper.capKbps(level) < budgetKbps;
    }

    private void notePlaced(int channel, int levels) {
        if (levels != 0) {
            placed.put(channel, placed.get(channel) | levels);
        }
    }
}
