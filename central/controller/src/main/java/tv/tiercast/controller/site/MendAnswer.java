package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;

/** One answer to a {@link Mend}: what the planner starts from, and what is then added to its record. */
final class MendAnswer {
    private final Mend question;
    private final InstalledVersions installed;
    private final InstalledVersions.Span span;
    private final List<ViewerHistory.Move> moves;
    private final @Nullable Ledger table;
    private final List<Change> withdrawals;
    private final Ledger ledger;
    private final Budget budget;

    /** False if installs have overtaken the table, and the history no longer says whom they moved. */
    private final boolean tableCounts;

    MendAnswer(Mend question, ReplicatedSite site, RecordsInFlight inFlight, Lineup lineup, Budget wanted) {
        this.question = question;
        moves = site.log.history().movesAfter(question.getTableVersion());
        moves.addAll(inFlight.moves());
        Ledger newest = inFlight.ledger();
        installed = site.installedVersions;
        span = installed.spanOf(
                question,
                moves,
                site.session.firstVersion,
                site.host.node().clock().likeliestMs());
        table = question.hasTable() ? Ledger.fromSnapshot(site.id(), question.getTable()) : null;
        tableCounts = !isOutdated() || site.log.history().reachesBackTo(question.getTableVersion());
        budget = withReading(wanted);
        boolean surelyUndelivered = question.getWitnessed() && question.getUnconfirmedVersion() == 0;
        withdrawals = table != null && question.getFallen() && surelyUndelivered
                ? Withdrawals.of(
                        newest, table, question.getTableVersion(), lineup.under(budget), Budgets.effectiveKbps(budget))
                : List.of();
        ledger = withdrawals.isEmpty() ? newest : newest.amendedBy(withdrawals);
    }

    /** The ledger to plan on. */
    Ledger ledger() {
        return ledger;
    }

    /** The budget that the answer commits. */
    Budget budget() {
        return budget;
    }

    /** The question as the planner should see it. */
    Mend forPlanner() {
        Mend.Builder mend = Mend.newBuilder().setId(question.getId()).setFallen(question.getFallen() && !isOutdated());
        if (isOutdated()) {
            installed.uplinkAt(span.least()).ifPresent(mend::setUnheardCut);
        } else if (question.hasUnheardCut()) {
            mend.setUnheardCut(question.getUnheardCut());
        } else if (question.hasBeforeFallback()) {
            mend.setBeforeFallback(question.getBeforeFallback());
        }
        Long2ObjectMap<HeldTier> listed = table == null ? listedByAgent() : differing(table);
        for (ViewerHistory.Move move : moves) {
            HeldTier tier = listed.get(move.viewer());
            if (tier != null) {
                tier.take(move);
            }
        }
        listed.forEach((viewer, tier) -> {
            int slot = ledger.slotOf(viewer);
            if (ledger.number(slot) > question.getTableVersion()) {
                tier.take(lastMove(slot)); // the history lacks it if it is old
            }
            tier.listIn(mend, viewer, ledger.kbps(slot));
        });
        return mend.build();
    }

    /** Adds to the planner's record what the planner knows nothing of. */
    void complete(SiteRecord.Builder answer) {
        Withdrawals.addTo(answer, withdrawals);
        if (mayHaveLostFallback()) {
            renumber(answer);
        }
        answer.setInstalledVersion(Math.min(span.least(), question.getHeldThrough()));
        if (table != null) {
            answer.setMendsFrom(Math.max(0, Math.min(span.most(), ledger.version())) + 1);
        }
    }

    static Change.Builder asPlaced(Change.Builder change, Ledger ledger, int slot) {
        return change.setViewer(ledger.viewer(slot))
                .setChannel(ledger.channel(slot))
                .setKbps(ledger.kbps(slot))
                .setAddress(ledger.address(slot))
                .setSource(ledger.source(slot))
                .setRationed(ledger.isRationed(slot));
    }

    private Budget withReading(Budget wanted) {
        if (question.getFallen() && isOutdated()) {
            // The fallback is from an old disk, and so is its reading. Yet no digest's counts while it stands.
            return question.hasNewestLinkKbps() && question.getNewestLinkKbps() >= 0
                    ? Budgets.withLink(wanted, OptionalLong.of(question.getNewestLinkKbps()))
                    : wanted;
        }
        if (question.hasLinkKbps() && question.getLinkKbps() >= 0) {
            return Budgets.withLink(wanted, OptionalLong.of(question.getLinkKbps()));
        }
        return question.hasTable() && !question.getLinkAssumed()
                ? Budgets.withLink(wanted, OptionalLong.empty())
                : wanted;
    }

    /** An agent that has witnessed its table says so by asking to skip more numbers than its own fallback has used. */
    private boolean mayHaveLostFallback() {
        long knownNumber = question.getWitnessed() ? (table == null ? Long.MAX_VALUE : table.version()) : 0;
        return question.getAboveVersion() > knownNumber;
    }

    /** Whether the site is known to have installed more than the question's table. */
    private boolean isOutdated() {
        return span.least() > question.getTableVersion();
    }

    /** Everyone who is elsewhere in the ledger or has fallen, and everyone whose place the table may not know. */
    private Long2ObjectMap<HeldTier> differing(Ledger delivered) {
        long tableVersion = question.getTableVersion();
        Long2ObjectMap<HeldTier> listed = new Long2ObjectLinkedOpenHashMap<>();
        for (int slot = 0; slot < ledger.size(); slot++) {
            int held = delivered.slotOf(ledger.viewer(slot));
            int channel = held == Ledger.NONE ? 0 : delivered.channel(held);
            int kbps = held == Ledger.NONE ? 0 : delivered.kbps(held);
            if (channel != ledger.channel(slot)
                    || kbps != ledger.kbps(slot)
                    || delivered.number(held) > tableVersion
                    || (span.most() > tableVersion && ledger.number(slot) > tableVersion)) {
                listed.put(ledger.viewer(slot), heldTier(slot, channel, kbps));
            }
        }
        return listed;
    }

    /** An agent of 0.3.0 sends no table, but its differences from the newest record that it had. */
    private Long2ObjectMap<HeldTier> listedByAgent() {
        Long2ObjectMap<HeldTier> listed = new Long2ObjectLinkedOpenHashMap<>();
        int count = Math.min(question.getViewerCount(), Math.min(question.getChannelCount(), question.getKbpsCount()));
        for (int row = 0; row < count; row++) {
            int slot = ledger.slotOf(question.getViewer(row));
            if (slot != Ledger.NONE) {
                int channel = question.getKbps(row) < 0 ? 0 : question.getChannel(row);
                listed.put(question.getViewer(row), heldTier(slot, channel, question.getKbps(row)));
            }
        }
        return listed;
    }

    private HeldTier heldTier(int slot, int tableChannel, int tableKbps) {
        return new HeldTier(ledger.channel(slot), tableCounts ? tableChannel : 0, tableKbps, span);
    }

    private ViewerHistory.Move lastMove(int slot) {
        boolean requested = ledger.reason(slot) == Reason.REQUESTED;
        boolean noRise = ledger.reason(slot) == Reason.BUDGET || ledger.reason(slot) == Reason.PRIORITY;
        return new ViewerHistory.Move(
                ledger.viewer(slot),
                ledger.number(slot),
                0,
                ledger.channel(slot),
                ledger.kbps(slot),
                requested,
                noRise,
                false);
    }

    /**
     * Adds whoever has a number that a lost fallback may have used too, and would otherwise keep it. Such a viewer cannot
     * tell the two assignments apart.
     */
    private void renumber(SiteRecord.Builder answer) {
        LongSet named = new LongOpenHashSet();
        answer.getChangesList().forEach(change -> named.add(change.getViewer()));
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.number(slot) > question.getTableVersion() && !named.contains(ledger.viewer(slot))) {
                asPlaced(answer.addChangesBuilder(), ledger, slot).setReason(ledger.reason(slot));
            }
        }
    }
}
