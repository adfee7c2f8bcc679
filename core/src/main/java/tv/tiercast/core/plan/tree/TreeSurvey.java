package tv.tiercast.core.plan.tree;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SilentViewerClaims;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Budget;

/**
 * Reads a site's viewers into a {@link TreePlan}, and keeps that from record to record. Only the channels in which someone has
 * moved or has a new link state are read again. It is good for one budget and lineup, and for as long as each draft is carried out.
 */
public final class TreeSurvey {
    final TreePlan plan;

    private final IntSet outdated = new IntLinkedOpenHashSet();

    /** @param budget that of the next record */
    public TreeSurvey(Draft draft, Budget budget) {
        Ledger ledger = draft.ledger;
        plan = new TreePlan(ledger.tree().updatedTo(budget), budget, draft.lineup, ledger.size());
        outdated.addAll(IntList.of(ledger.groups().channels()));
        draft.prefetch();
    }

    public void noteChange(Ledger ledger, long viewer) {
        int slot = ledger.slotOf(viewer);
        if (slot != Ledger.NONE) {
            outdated.add(ledger.channel(slot));
        }
    }

    /** Starts a record, and returns the channels that it has read. */
    List<FedChannel> update(Draft draft) {
        plan.touched().forEach(channel -> outdated.add(channel.ladder.number()));
        List<FedChannel> read = new ArrayList<>();
        for (int number : outdated.toIntArray()) {
            Ladder ladder = draft.lineup.ladder(number);
            if (ladder != null) { // or else all its viewers are parked
                read.add(read(draft, ladder));
            }
        }
        outdated.clear();
        plan.forgetMoves();
        return read;
    }

    /** Parts a viewer of the ledger from its cohort, so that it can be moved alone. Null if the lineup lacks its channel. */
    @Nullable
    TreeCohort singleOut(Draft draft, Seat present) {
        Ladder ladder = draft.lineup.ladder(present.channel);
        List<TreeCohort> cohorts = ladder == null ? List.of() : feedAt(ladder, draft.ledger, present.slot()).own;
        for (TreeCohort cohort : cohorts) {
            if (cohort.members.contains(present.viewer)) {
                return plan.singleOut(cohort, present.viewer);
            }
        }
        return null;
    }

    /** One whose tier is no longer an option starts on its best. */
    TreeCohort enter(Draft draft, Seat seat, LinkFeed feed, long copy, boolean alone) {
        Ladder ladder = feed.channel.ladder;
        draft.classify(seat, ladder);
        Preference wish = seat.hope();
        int held = seat.heldTier();
        int tier = seat.kbps() == 0 ? Preference.PARKED : wish.accepts(held) ? held : wish.bestOf(wish.options(), held);
        Preference claim = SilentViewerClaims.keepsClaim(draft, seat) ? draft.wishWithoutCeiling(seat, ladder) : wish;

        return alone
                ? plan.addAlone(feed, copy, seat.rank, seat.heldKbps, tier, wish, claim)
                : plan.add(feed, copy, seat.rank, seat.heldKbps, tier, wish, claim);
    }

    private FedChannel read(Draft draft, Ladder ladder) {
        Ledger ledger = draft.ledger;
        Groups groups = ledger.groups();
        FedChannel channel = plan.feed(ladder, LinkTree.UPLINK).channel;
        plan.empty(channel);
        for (int group = groups.first(ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
            for (int slot = groups.firstMember(group); slot != Ledger.NONE; slot = ledger.nextMember(slot)) {
                enter(draft, draft.standInAt(slot), feedAt(ladder, ledger, slot), ledger.copy(slot), false)
                        .members
                        .add(ledger.viewer(slot));
            }
        }
        channel.noteRead();
        return channel;
    }

    private LinkFeed feedAt(Ladder ladder, Ledger ledger, int slot) {
        int link = plan.tree.equals(ledger.tree()) ? ledger.link(slot) : plan.tree.linkOf(ledger.port(slot));
        return plan.feed(ladder, link, ledger.copy(slot));
    }
}
