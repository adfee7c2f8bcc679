package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.LineLimit;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * The planner's second constraint: no record adds load to a line past its limit, but for cuts and lowest tiers. Lines cut across
 * channels, and few bind at a time, so a draft is made without them and then checked. Where it overfills one, screens are
 * {@link LineCaps capped}, and it is made again. A request is also held to its lines as it is seated, but later ones and
 * regrouping can undo that.
 */
public final class LineLimits {
    private final LineCaps caps;
    private final AskedPorts asked = new AskedPorts();

    // For the record being planned: the lines on which screens give way to a raise, and those where that has led to
    // none.
    private final Set<LineLimit> makingRoom = new LinkedHashSet<>(0);
    private final Set<LineLimit> givenUp = new LinkedHashSet<>(0);

    /** All whose surveyed states draw them to a mate's group, and perhaps some more. */
    private final LongSet riders = new LongOpenHashSet(0);

    private List<LineLimit> lines = List.of();
    /** No record has been planned with them yet. They may predate some requests. */
    private boolean newlySurveyed;

    private @Nullable Long2ObjectOpenHashMap<List<LineLimit>> linesByViewer;

    /** {@code onChange} is told of each viewer whose cap begins or ends. */
    public LineLimits(LongConsumer onChange) {
        this.caps = new LineCaps(onChange);
    }

    public void onSurvey(List<LineLimit> surveyed, long surveyedVersion) {
        lines = surveyed;
        newlySurveyed = true;
        linesByViewer = null;
        asked.onSurvey(surveyedVersion);
        caps.onSurvey(surveyedVersion);
    }

    /** Holds moves to these limits too, until a survey has seen that version. */
    public void holdTo(List<LineLimit> limits, long version) {
        limits.forEach(limit -> asked.add(limit, version));
    }

    /** Takes each state that a survey changes. */
    public void onState(long viewer, int before, int link) {
        if (LinkState.sharesGroup(link)) {
            riders.add(viewer);
        } else if (LinkState.sharesGroup(before)) {
            riders.remove(viewer);
        }
    }

    /** Takes the version that the ledger has once a plan is carried out. */
    public void onPlanned(long version) {
        caps.onPlanned(version);
        newlySurveyed = false;
        makingRoom.clear();
        givenUp.clear();
    }

    /** A viewer's link state, under its cap. */
    public int capped(long viewer, int link) {
        return caps.applyTo(viewer, link);
    }

    /** Whether a viewer's raise is put off until the next survey. */
    boolean waits(long viewer) {
        return caps.waits(viewer);
    }

    /** Whether screens give way, in the record being planned, to a raise that an earlier draft of it made. */
    public boolean areMakingRoom() {
        return makingRoom.size() > givenUp.size();
    }

    /** Whether the draft moves nobody but those screens. */
    public boolean onlyMakeRoom(Draft draft) {
        LongSet moved = new LongOpenHashSet();
        draft.forEachViewer(seat -> seat.kbps != seat.heldKbps, moved::add);
        for (LineLimit limit : makingRoom) {
            for (Seat seat : new DraftedLine(draft, limit).seats) {
                if (seat.kbps < seat.heldKbps) {
                    moved.remove(seat.viewer);
                }
            }
        }
        return moved.isEmpty();
    }

    /** An asker's ceiling, less what its lines have no room for. If that is its goal's own group, it is marked to share a mate's. Other moves are held to them until a survey has seen the request. */
    int mostKbps(Draft draft, SiteRequest request, Seat asker, int ceilingKbps) {
        int mostKbps = Math.min(ceilingKbps, caps.ofAskerKbps(asker.viewer));
        Ladder ladder = request.getLinesCount() == 0 ? null : draft.lineup.ladder(asker.channel);
        if (ladder == null || ladder.playable(asker.device) == 0) {
            return mostKbps;
        }
        asked.add(request, draft.ledger.version() + 1);
        int tiers = ladder.options(asker.device, mostKbps);
        for (LineLimit line : request.getLinesList()) {
            tiers &= new DraftedLine(draft, line).tiersFor(asker, ladder);
        }
        return Math.min(mostKbps, ladder.kbps(ceilingAmong(tiers, draft, asker, ladder)));
    }

    /** It may ride any open group between its goal and its ceiling, so its lines must have room for each of those. */
    private static int ceilingAmong(int tiers, Draft draft, Seat asker, Ladder ladder) {
        int playable = ladder.playable(asker.device);
        if (tiers == 0) {
            return Integer.numberOfTrailingZeros(playable);
        }
        Preference wish = asker.preferenceUpTo(ladder.kbps(highestOf(tiers)), ladder, draft.cache);
        int goal = wish.bestOf(wish.options(), Preference.PARKED);
        int slot = draft.slotOnChannel(asker);
        int held = slot == Ledger.NONE ? 0 : tiers & ladder.bitOf(draft.ledger.kbps(slot));
        int firstGap = Integer.lowestOneBit(playable & ~tiers & (-1 << goal));
        asker.sharesGroup = firstGap != 0 && (firstGap == 1 << goal || firstGap < held);
        if (!asker.sharesGroup) {
            return highestOf(tiers & (firstGap - 1));
        }
        return held != 0 ? highestOf(held) : wish.bestOf(tiers, Preference.PARKED);
    }

    private static int highestOf(int tiers) {
        return 31 - Integer.numberOfLeadingZeros(tiers);
    }

    /** Caps screens on each line that a draft overfills. Returns whether it did, which it can do only so often. */
    boolean tighten(Draft draft) {
        if (lines.isEmpty() && asked.isEmpty()) {
            return false;
        }
        if (endRides(draft)) {
            return true;
        }
        Set<LineLimit> surveyed = new LinkedHashSet<>();
        LongSet moved = new LongLinkedOpenHashSet(0);
        draft.forEachViewer(Seat::movesUnasked, moved::add);
        moved.forEach((long viewer) -> surveyed.addAll(linesOf(viewer)));
        // The survey's come first, since only they can make room for a raise.
        return tighten(draft, surveyed) || tighten(draft, asked.of(moved)) || lowerAskers(draft);
    }

    /** A survey draws a screen to its mate's group. Once no mate is on its channel, it has no more claim to that. */
    private boolean endRides(Draft draft) {
        Set<LineLimit> changed = new LinkedHashSet<>(0);
        draft.forEachViewer(seat -> seat.request != null, viewer -> changed.addAll(linesOf(viewer)));
        boolean any = false;
        for (LineLimit limit : newlySurveyed ? lines : changed) {
            if (hasAny(limit, viewer -> riders.contains(viewer) && draft.ridesWithMate(viewer))) {
                for (Seat seat : new DraftedLine(draft, limit).loneRiders()) {
                    any |= caps.pin(seat);
                }
            }
        }
        return any;
    }

    static boolean hasAny(LineLimit limit, LongPredicate test) {
        for (int i = 0; i < limit.getViewerCount(); i++) {
            if (test.test(limit.getViewer(i))) {
                return true;
            }
        }
        return false;
    }

    private boolean lowerAskers(Draft draft) {
        boolean any = false;
        for (LineLimit limit : asked.in(draft.ledger.version() + 1)) {
            DraftedLine line = new DraftedLine(draft, limit);
            any |= moveLower(line, seat -> seat.asks && line.hasTierBelow(seat));
        }
        return any;
    }

    /** Lets those stay that a finished draft lowers for a raise which it does not make. Returns whether there are any. */
    boolean spareThoseLoweredInVain(Draft draft) {
        boolean any = false;
        for (LineLimit limit : makingRoom) {
            DraftedLine line = new DraftedLine(draft, limit);
            if (!line.raisesAnyone() && givenUp.add(limit)) {
                line.seats.forEach(caps::keepInPlace);
                any = true;
            }
        }
        return any;
    }

    private boolean tighten(Draft draft, Collection<LineLimit> limits) {
        boolean any = false;
        for (LineLimit limit : limits) {
            DraftedLine line = new DraftedLine(draft, limit);
            any |= line.growsPast(limit.getKbps())
                    && (makeRoom(draft, line) || putOff(line) || moveLower(line, Seat::movesUnasked));
        }
        return any;
    }

    /** Those above their due give way to a raise. */
    private boolean makeRoom(Draft draft, DraftedLine line) {
        return line.raisesAnyone()
                && !givenUp.contains(line.limit)
                && line.tryFromLowestPriority(i -> {
                    Seat seat = line.seats.get(i);
                    boolean capped = i < line.limit.getDueKbpsCount()
                            && hasItsDue(draft, seat)
                            && caps.capAtDue(seat, line.limit.getDueKbps(i));
                    if (capped && line.limit.getDueKbps(i) < seat.heldKbps) {
                        makingRoom.add(line.limit);
                    }
                    return capped;
                });
    }

    /** The moves that can wait do. */
    private boolean putOff(DraftedLine line) {
        return line.tryFromLowestPriority(i -> {
            Seat seat = line.seats.get(i);
            return seat.isRaised() ? caps.putOff(seat) : seat.stepsDownFreely() && keepTogether(line, seat);
        });
    }

    /** A group that the line has no room to split goes where its highest priority is best off. */
    private boolean keepTogether(DraftedLine line, Seat leaver) {
        List<Seat> rest = line.leftBehindBy(leaver);
        boolean leads = leaver.cause == Seat.Cause.GRANT
                && rest.stream().allMatch(seat -> seat.rank > leaver.rank && seat.isMeasured());
        if (!leads) {
            return !rest.isEmpty() && caps.pin(leaver);
        }
        boolean any = false;
        for (Seat seat : rest) {
            any |= caps.cap(seat, leaver.kbps);
        }
        return any;
    }

    /** The others go a tier lower. */
    private boolean moveLower(DraftedLine line, Predicate<Seat> mover) {
        return line.growsPast(line.mostKbps())
                && line.tryFromLowestPriority(i -> {
                    Seat seat = line.seats.get(i);
                    return mover.test(seat) && line.opensGroup(seat) && caps.cap(seat, seat.kbps - 1);
                });
    }

    /** Whether the due that the survey gave it still holds. It outlasts a move on the same channel, if the link state does. */
    private static boolean hasItsDue(Draft draft, Seat seat) {
        return seat.request == null
                && draft.links.oldestMs() != Long.MAX_VALUE
                && !seat.isAbsent()
                && (draft.ledger.number(seat.slot) <= draft.links.surveyedVersion()
                        || (seat.isMeasured() && draft.ledger.reason(seat.slot) != Reason.REQUESTED));
    }

    private List<LineLimit> linesOf(long viewer) {
        if (linesByViewer == null) {
            linesByViewer = new Long2ObjectOpenHashMap<>();
            for (LineLimit line : lines) {
                for (int i = 0; i < line.getViewerCount(); i++) {
                    linesByViewer
                            .computeIfAbsent(line.getViewer(i), unused -> new ArrayList<>(1))
                            .add(line);
                }
            }
        }
        return linesByViewer.getOrDefault(viewer, List.of());
    }
}
