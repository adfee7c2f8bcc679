package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.Renewal;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * A site as it will be after the record being planned: the ledger, untouched, under a layer of edited seats. A viewer is where
 * its own seat is if it has been given one, or else where its cohort is. Only a roster's newest draft may be used.
 */
public final class Draft {
    public final Ledger ledger;
    public final Lineup lineup;
    public final MenuCache cache;
    public final List<Refusal> refusals = new ArrayList<>();
    public final List<Renewal> renewals = new ArrayList<>(0);
    public final BarredRises barred;
    final LinkSource links;

    private final CohortRoster roster;
    private final int[] deviceByLedgerIndex;
    private final Long2ObjectLinkedOpenHashMap<Seat> edited = new Long2ObjectLinkedOpenHashMap<>(2);
    private final Int2ObjectLinkedOpenHashMap<ChannelEdits> editsByChannel = new Int2ObjectLinkedOpenHashMap<>(2);
    private final boolean newLineup;
    private boolean prefetched;
    private boolean caughtUp;
    private boolean overfillsLine;

    private long loadKbps;
    private int size;

    public Draft(Ledger ledger, Lineup lineup, LinkSource links, CohortRoster roster, BarredRises barred) {
        roster.undoEdits();
        this.roster = roster;
        this.barred = barred;
        this.ledger = ledger;
        this.lineup = lineup;
        this.newLineup = !lineup.isThatOf(ledger);
        this.links = links;
        this.cache = MenuCache.of(lineup);
        this.loadKbps = newLineup ? ledger.groups().loadKbps(lineup.charges()) : ledger.loadKbps();
        this.size = ledger.size();
        this.deviceByLedgerIndex = new int[ledger.deviceCount()];
        for (int i = 0; i < deviceByLedgerIndex.length; i++) {
            deviceByLedgerIndex[i] = lineup.device(ledger.deviceName(i));
        }
    }

    public long loadKbps() {
        return loadKbps;
    }

    public int size() {
        return size;
    }

    /** Gives a seat for each viewer that may have moved. */
    void forEachEdited(Consumer<Seat> action) {
        edited.values().forEach(action);
        for (int i = 0; i < roster.edited().size(); i++) {
            Cohort cohort = roster.edited().get(i);
            int slot = cohort.kbps == cohort.heldKbps ? Ledger.NONE : firstSlotOf(cohort);
            for (; slot != Ledger.NONE; slot = nextSlotOf(cohort, slot)) {
                Seat seat = seatAt(slot, cohort.heldKbps);
                seat.follow(cohort);
                action.accept(seat);
            }
        }
    }

    /** Whether it must be made again, as {@link LineLimits} have capped someone. */
    public boolean overfillsLine() {
        overfillsLine = overfillsLine || links.lines().tighten(this);
        return overfillsLine;
    }

    /** The same for a draft that has made all its raises, which must also be made again if anyone gives way to none. */
    public boolean misusesLine() {
        overfillsLine = overfillsLine() || links.lines().spareThoseLoweredInVain(this);
        return overfillsLine;
    }

    /** Gives the viewers of the edited seats that pass a test. */
    void forEachViewer(Predicate<Seat> test, LongConsumer action) {
        for (Seat seat : edited.values()) {
            if (test.test(seat)) {
                action.accept(seat.viewer);
            }
        }
        for (Cohort cohort : roster.edited()) {
            int slot = test.test(cohort) ? firstSlotOf(cohort) : Ledger.NONE;
            for (; slot != Ledger.NONE; slot = nextSlotOf(cohort, slot)) {
                action.accept(ledger.viewer(slot));
            }
        }
    }

    /** The slot of the first viewer that a seat stands for. */
    public int firstSlotOf(Seat seat) {
        return seat instanceof Cohort cohort ? skipSingles(cohort, seat.slot) : seat.slot;
    }

    /** That of the next, or {@link Ledger#NONE}. */
    public int nextSlotOf(Seat seat, int slot) {
        return seat instanceof Cohort cohort ? skipSingles(cohort, roster.nextMember(slot)) : Ledger.NONE;
    }

    private int skipSingles(Cohort cohort, int from) {
        int slot = from;
        while (slot != Ledger.NONE && cohort.viewers < cohort.members && edited.containsKey(ledger.viewer(slot))) {
            slot = roster.nextMember(slot);
        }
        return slot;
    }

    public IntSet editedChannels() {
        return editsByChannel.keySet();
    }

    /** Gives those of them in which it has done more than take viewers away. */
    public void forEachRearrangedChannel(IntConsumer action) {
        editsByChannel.int2ObjectEntrySet().fastForEach(edits -> {
            if (edits.getValue().placesAnyone()) {
                action.accept(edits.getIntKey());
            }
        });
    }

    public boolean hasNewLineup() {
        return newLineup;
    }

    /** Whether anyone began on the slate. */
    public boolean beganWithParked() {
        return ledger.parked() > 0;
    }

    /** Whether anyone is somewhere else than it was. */
    public boolean movesAnyone() {
        return anyEdited(seat -> seat.kbps != seat.heldKbps);
    }

    /** Whether anyone is above the tier that it holds on its channel. */
    public boolean raisesAnyone() {
        return anyEdited(seat -> seat.heldKbps != Seat.ARRIVING && seat.kbps > seat.heldKbps);
    }

    /** Whether anyone is below it. */
    public boolean lowersAnyone() {
        return anyEdited(seat -> seat.kbps < seat.heldKbps);
    }

    /** Whether anyone is parked or resumed. */
    public boolean changesPictures() {
        return anyEdited(seat -> (seat.kbps == 0) != (seat.heldKbps == 0));
    }

    private boolean anyEdited(Predicate<Seat> test) {
        for (Cohort cohort : roster.edited()) {
            if (cohort.viewers > 0 && test.test(cohort)) {
                return true;
            }
        }
        for (Seat seat : edited.values()) {
            if (test.test(seat)) {
                return true;
            }
        }
        return false;
    }

    /** Before a look at many of the viewers. */
    public void prefetch() {
        if (!prefetched) {
            prefetched = true;
            ledger.prefetch();
            links.prefetch();
        }
    }

    /** The viewer's seat, which may be an absent one. */
    public Seat seatOf(long viewer) {
        Seat seat = edited.get(viewer);
        if (seat != null) {
            return seat;
        }
        int slot = ledger.slotOf(viewer);
        if (slot == Ledger.NONE) {
            return Seat.absent(viewer);
        }
        seat = seatAt(slot, ledger.kbps(slot));
        Cohort cohort = caughtUp ? roster.cohortAt(slot) : null;
        if (cohort != null) {
            seat.follow(cohort);
        }
        return seat;
    }

    /** A seat that is like that of the viewer in a slot, only to be read. It is cheap enough for a look at everyone. */
    public Seat standInAt(int slot) {
        Cohort cohort = roster().cohortAt(slot);
        if (cohort != null && cohort.viewers == cohort.members) {
            return cohort;
        }
        Seat own = edited.get(ledger.viewer(slot));
        return own != null ? own : cohort != null ? cohort : seatAt(slot, ledger.kbps(slot));
    }

    /** The lineup's index. */
    int deviceAt(int slot) {
        return deviceByLedgerIndex[ledger.deviceIndex(slot)];
    }

    /** The packed link state of a viewer of the ledger, on its committed tier. */
    public int linkAt(int slot) {
        return links.linkOf(ledger.viewer(slot), ledger.number(slot), ledger.kbps(slot));
    }

    /** Whether a viewer's link state draws it to a mate's group. */
    boolean ridesWithMate(long viewer) {
        int slot = ledger.slotOf(viewer);
        return slot != Ledger.NONE && LinkState.sharesGroup(linkAt(slot));
    }

    /** Whether it has been silent for too long to keep a claim. A request since the survey may have ended that. */
    public boolean hasLapsedAt(int slot) {
        return links.hasLapsed(ledger.viewer(slot))
                && (ledger.number(slot) <= links.surveyedVersion()
                        || ledger.reason(slot) != Reason.REQUESTED
                        || !ledger.isRationed(slot));
    }

    private Seat seatAt(int slot, int heldKbps) {
        return seatAt(slot, heldKbps, links.linkOf(ledger.viewer(slot), ledger.number(slot), heldKbps));
    }

    /** A new seat for a viewer of the ledger that holds {@code heldKbps}. */
    Seat seatAt(int slot, int heldKbps, int link) {
        long viewer = ledger.viewer(slot);
        Seat seat = new Seat(viewer, ledger.channel(slot), lineup.rankAt(ledger, slot), deviceAt(slot), link, heldKbps);
        seat.slot = slot;
        seat.ceilingKbps = ceilingAt(slot, link);
        seat.waitsForLine = waitsForLineAt(slot);
        return seat;
    }

    boolean waitsForLineAt(int slot) {
        return links.lines().waits(ledger.viewer(slot));
    }

    /** A viewer that was forced up has no right to its tier until a report shows room for it. */
    int ceilingAt(int slot, int link) {
        int ceilingKbps = LinkState.mostKbps(link, ledger.kbps(slot));
        int formerKbps = ledger.returnsToKbps(slot);
        return formerKbps == 0 || LinkState.showsRoomFor(link, ledger.kbps(slot))
                ? ceilingKbps
                : Math.min(ceilingKbps, formerKbps);
    }

    /** Whether a request only gives a viewer that is already in the site another priority or number. */
    public boolean keepsPlace(SiteRequest request) {
        int slot = ledger.slotOf(request.getViewer());
        return slot != Ledger.NONE
                && ledger.requestKey(slot) == request.getRequestKey()
                && ledger.channel(slot) == request.getChannel();
    }

    /** Whether it gives such a viewer nothing but a newer ticket, for a port behind the same link. */
    public boolean onlyRenews(SiteRequest request) {
        int slot = ledger.slotOf(request.getViewer());
        return keepsPlace(request)
                && ledger.priority(slot) == request.getPriority()
                && !ledger.ticket(slot).equals(request.getTicket())
                && (ledger.tree().isEmpty()
                        || (ledger.link(slot)
                                        == ledger.tree()
                                                .linkOf(request.getTicket().getPort())
                                && ledger.copy(slot) == Copies.of(request.getViewer(), request.getTicket())));
    }

    /** Whether a viewer with a picture asks for just what it has, as a player does under a new ticket. */
    public boolean asksAgain(SiteRequest request) {
        int slot = ledger.slotOf(request.getViewer());
        return slot != Ledger.NONE
                && ledger.channel(slot) == request.getChannel()
                && !keepsPlace(request)
                && ledger.kbps(slot) > 0
                && ledger.priority(slot) == request.getPriority()
                && ledger.device(slot).equals(request.getDevice())
                && ledger.ticket(slot).getPort().equals(request.getTicket().getPort());
    }

    /** The seat that a request asks for. One on a new channel is on the slate until it is moved. */
    public Seat seatFor(SiteRequest given) {
        SiteRequest request = links.isUsable(given.getOldestMeasurementMs()) ? given : RequestReports.leftOutOf(given);
        Seat seat = request.getChannel() == 0
                ? Seat.absent(request.getViewer())
                : keepsPlace(request) ? renewedSeat(request) : askedSeat(request);
        seat.request = request;
        return seat;
    }

    private Seat renewedSeat(SiteRequest request) {
        Seat present = seatOf(request.getViewer());
        Seat seat = newSeat(request, present.link, present.heldKbps);
        seat.slot = present.slot;
        seat.kbps = present.kbps;
        seat.ceilingKbps = present.ceilingKbps;
        seat.waitsForLine = present.waitsForLine;
        seat.entitledKbps = present.entitledKbps;
        return seat;
    }

    /** A viewer that asks for the channel that it has starts on its tier, if that is still an option. */
    private Seat askedSeat(SiteRequest request) {
        int link = request.getLink();
        Seat seat = newSeat(request, link, Seat.ARRIVING);
        int ceilingKbps = Math.min(seat.ceilingKbps, mostForAskerKbps(seat));
        ceilingKbps = links.lines().mostKbps(this, request, seat, ceilingKbps);
        int slot = slotOnChannel(seat);
        Ladder ladder = slot == Ledger.NONE || seat.device < 0 ? null : lineup.ladder(seat.channel);
        if (ladder != null && (ladder.options(seat.device, ceilingKbps) & ladder.bitOf(ledger.kbps(slot))) != 0) {
            seat = newSeat(request, link, ledger.kbps(slot));
            seat.slot = slot;
        }
        seat.ceilingKbps = ceilingKbps;
        seat.asks = true;
        return seat;
    }

    private Seat newSeat(SiteRequest request, int link, int heldKbps) {
        int rank = lineup.rankOn(request.getChannel(), Priorities.rank(request.getPriority()));
        return new Seat(
                request.getViewer(), request.getChannel(), rank, lineup.device(request.getDevice()), link, heldKbps);
    }

    /** The slot of a seat's viewer if the ledger has it on that channel, or else {@link Ledger#NONE}. */
    int slotOnChannel(Seat seat) {
        int slot = seat.slot != Ledger.NONE ? seat.slot : ledger.slotOf(seat.viewer);
        return slot != Ledger.NONE && ledger.channel(slot) == seat.channel ? slot : Ledger.NONE;
    }

    /**
     * Asking for its own channel is no way up for a viewer whose reports show no room. And while the whole site is unmeasured,
     * regrouping can only lower viewers, so an asker makes do with the groups of a channel that may have no more.
     */
    private int mostForAskerKbps(Seat asker) {
        boolean proven = asker.isMeasured() && !LinkState.has(asker.link, LinkState.UNPROVEN);
        int slot = slotOnChannel(asker);
        if (slot != Ledger.NONE && (!proven || isMovingForLink(slot))) {
            return ledger.kbps(slot);
        }
        Ladder ladder = links.oldestMs() == Long.MAX_VALUE ? lineup.ladder(asker.channel) : null;
        int open = ladder == null ? 0 : openTiers(ladder);
        if (ladder == null || asker.device < 0 || Integer.bitCount(open) < lineup.maxGroups()) {
            return LinkState.NO_CEILING;
        }
        int options = open & ladder.options(asker.device, asker.ceilingKbps);
        return options == 0 ? LinkState.NO_CEILING : ladder.kbps(31 - Integer.numberOfLeadingZeros(options));
    }

    /** A request's state is made for the tier that was delivered, so it would undo such a move. */
    private boolean isMovingForLink(int slot) {
        Reason reason = ledger.reason(slot);
        return ledger.number(slot) > links.surveyedVersion() && (reason == Reason.OWN_LINK || reason == Reason.LOSS);
    }

    /** Works out a seat's preference, and returns it. */
    public Preference classify(Seat seat, Ladder ladder) {
        int tiers = barred.tiers(seat);
        if (tiers != 0) {
            // A request may join any open group.
            seat.barredTiers = tiers & ~(seat.request == null ? ladder.upTo(seat.heldKbps) : tiersInLedger(ladder));
            if (seat instanceof Cohort cohort) {
                roster.noteEdit(cohort);
            }
        }
        if (seat.edited || !seat.isCohort()) {
            seat.classify(ladder, cache);
        }
        return seat.preference();
    }

    /** What a seat with a slot would wish for if its link had no limit but what its reports rule out. */
    public Preference wishWithoutCeiling(Seat seat, Ladder ladder) {
        return seat.preferenceUpTo(Math.max(seat.ceilingKbps, links.mostKbps(ledger.viewer(seat.slot))), ladder, cache);
    }

    /** Puts one seat of a viewer in the place of its present one. */
    public void replace(Seat present, Seat next) {
        count(present, -1);
        count(next, 1);
        edit(next);
    }

    public void move(Seat seat, int kbps) {
        move(editsOf(seat.channel), seat, kbps);
    }

    /** Lets an asker whose reports say nothing have a tier that reaches it anyway. Call it before {@link #classify}. */
    public void admitUnmeasuredTo(Seat asker, int kbps) {
        asker.ceilingKbps = asker.knowsGoal() ? asker.ceilingKbps : Math.max(asker.ceilingKbps, kbps);
    }

    /** Puts a seat where another planner has decided. */
    public void place(Seat seat, int kbps, Seat.Cause cause) {
        move(seat, kbps);
        seat.cause = cause;
    }

    /** Gives a seat a picture for the least uplink: its best open group, or else its lowest option, if it has one. */
    public void seatCheaply(Seat seat, Ladder ladder) {
        classify(seat, ladder);
        int options = seat.hope().options();
        int open = openTiers(ladder) & options;
        int tier = seat.wish().bestOf(open != 0 ? open : Integer.lowestOneBit(options), Preference.PARKED);
        move(seat, tier == Preference.PARKED ? 0 : ladder.kbps(tier));
        seat.entitledKbps = seat.entitledKbps == 0 ? seat.kbps : seat.entitledKbps;
        classify(seat, ladder);
    }

    /** Gives a classified seat the right to a tier, and puts it there or in an open or reserved group that is as good. */
    public void grant(Seat seat, Ladder ladder, int tier) {
        Preference wish = seat.wish();
        int open = seat.hope().bestOf(openTiers(ladder) | ladder.reserved(), Preference.PARKED);
        move(seat, ladder.kbps(wish.penalty(open) == wish.penalty(tier) ? open : tier));
        // A viewer whose tier is no longer an option is entitled to its best one already.
        int entitled = ladder.tierOf(seat.entitledKbps);
        if (seat.entitledKbps == 0 || (wish.accepts(entitled) && wish.penalty(tier) < wish.penalty(entitled))) {
            seat.entitledKbps = seat.kbps;
        }
        seat.cause = Seat.Cause.GRANT;
        classify(seat, ladder);
    }

    /** The channel's tiers that have members. */
    public int openTiers(Ladder ladder) {
        ChannelEdits edits = editsByChannel.get(ladder.number());
        return edits == null ? tiersInLedger(ladder) : edits.openTiers(ladder);
    }

    private int tiersInLedger(Ladder ladder) {
        int tiers = 0;
        Groups groups = ledger.groups();
        for (int group = groups.first(ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
            tiers |= ladder.bitOf(groups.kbps(group));
        }
        return tiers;
    }

    /** A channel's cohorts, less the viewers that have seats of their own. */
    ChannelCohorts cohortsOf(Ladder ladder) {
        ChannelCohorts cohorts = roster().cohortsOf(this, ladder);
        ChannelEdits edits = editsByChannel.get(ladder.number());
        if (edits != null) {
            edits.takeVacated(this::vacate);
        }
        return cohorts;
    }

    /** See {@link ChannelEdits#singles}. */
    List<Seat> singlesOf(Ladder ladder) {
        ChannelEdits edits = editsByChannel.get(ladder.number());
        return edits == null ? List.of() : edits.singles();
    }

    void move(ChannelEdits edits, Seat seat, int kbps) {
        loadKbps += edits.move(seat.kbps, kbps, seat.viewers);
        seat.kbps = kbps;
        if (seat instanceof Cohort cohort) {
            roster.noteEdit(cohort);
        } else if (!seat.edited) {
            edit(seat);
        }
    }

    /** Makes a seat its viewer's own, and returns the one that was. */
    private @Nullable Seat edit(Seat seat) {
        Seat earlier = edited.put(seat.viewer, seat);
        if (earlier != null) {
            earlier.edited = false;
        } else {
            int slot = seat.slot != Ledger.NONE ? seat.slot : ledger.slotOf(seat.viewer);
            if (slot != Ledger.NONE) {
                vacate(slot);
            }
        }
        seat.edited = true;
        if (!seat.isAbsent()) {
            editsOf(seat.channel).addSingle(seat);
        }
        return earlier;
    }

    /** Takes a viewer out of its cohort, now or when that is first looked at. */
    private void vacate(int slot) {
        Cohort cohort = caughtUp ? roster.cohortAt(slot) : null;
        if (cohort == null) {
            editsOf(ledger.channel(slot)).addVacated(slot);
        } else {
            cohort.viewers--;
            roster.noteEdit(cohort);
        }
    }

    /** Most drafts at a site with room to spare never need it. */
    private CohortRoster roster() {
        if (!caughtUp) {
            roster.catchUp(this);
            caughtUp = true;
            editsByChannel.values().forEach(edits -> edits.takeVacated(this::vacate));
        }
        return roster;
    }

    ChannelEdits editsOf(int channel) {
        ChannelEdits edits = editsByChannel.get(channel);
        if (edits == null) {
            edits = new ChannelEdits(ledger.groups(), channel, lineup.charges());
            editsByChannel.put(channel, edits);
        }
        return edits;
    }

    private void count(Seat seat, int step) {
        if (!seat.isAbsent()) {
            size += step;
            loadKbps += editsOf(seat.channel).add(seat.kbps, step);
        }
    }
}
