package tv.tiercast.core.plan;

import java.util.Arrays;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.ration.ChannelSurvey;
import tv.tiercast.core.plan.ration.SiteSurvey;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * The plan that a site may carry out by itself: a fixed function of its table and a smaller budget. It is the
 * controllers' own fit, with each viewer's ceiling at its present tier and the parked left where they are.
 *
 * <p>Without measurements, the members of a group that share a device and a priority are all alike. So it plans for
 * these <em>cohorts</em>, and looks at a viewer only to count it and to write its move.
 */
public final class FallbackPlanner {
    private final Ledger table;
    private final Groups groups;
    private final Lineup lineup;
    private final MenuCache cache;
    private final int[] deviceByLedgerIndex;
    private final int cohortsPerGroup;
    private final int[] viewersByCohort;

    private FallbackPlanner(Ledger table, Lineup lineup) {
        this.table = table;
        this.groups = table.groups();
        this.lineup = lineup;
        this.cache = MenuCache.of(lineup);
        deviceByLedgerIndex = new int[table.deviceCount()];
        Arrays.setAll(deviceByLedgerIndex, index -> lineup.device(table.deviceName(index)));
        cohortsPerGroup = table.deviceCount() * Priorities.COUNT;
        viewersByCohort = new int[groups.limit() * cohortsPerGroup];
    }

    /**
     * The record that fits the table to the budget.
     *
     * @param lineup the one under which the table was planned
     * @param budget below the table's load
     */
    public static SiteRecord plan(Ledger table, Lineup lineup, Budget budget) {
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .setSite(table.site())
                .setVersion(table.version() + 1)
                .setBudget(budget);
        new FallbackPlanner(table, lineup).fit(Budgets.effectiveKbps(budget), record);
        return record.build();
    }

    private void fit(long budgetKbps, SiteRecord.Builder record) {
        for (int slot = 0; slot < table.size(); slot++) {
            viewersByCohort[cohortOf(slot)]++;
        }
        SiteSurvey survey = new SiteSurvey();
        MenuSearch search = new MenuSearch();
        for (int channel : groups.channels()) {
            Ladder ladder = lineup.ladder(channel);
            if (ladder != null) { // or else all its viewers are parked
                survey.put(channel, survey(ladder, search));
            }
        }
        Change.Builder move = Change.newBuilder();
        survey.fit(budgetKbps, true, (channel, tiers) -> {
            for (int group = groups.first(channel.ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
                if (groups.kbps(group) > 0 && (channel.ladder.bitOf(groups.kbps(group)) & tiers) == 0) {
                    close(group, channel.ladder, tiers, move, record);
                }
            }
        });
    }

    private ChannelSurvey survey(Ladder ladder, MenuSearch search) {
        Census census = new Census(Priorities.COUNT);
        int openTiers = 0;
        for (int group = groups.first(ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
            int tier = ladder.tierOf(groups.kbps(group));
            for (int kind = 0; kind < cohortsPerGroup && tier >= 0; kind++) {
                int viewers = viewersByCohort[group * cohortsPerGroup + kind];
                if (viewers > 0) {
                    census.add(wish(ladder, tier, kind).contentWith(tier), viewers);
                    openTiers |= 1 << tier;
                }
            }
        }
        return new ChannelSurvey(ladder, cache.menu(ladder, census, search), census, openTiers, lineup.maxGroups());
    }

    /** Moves a group's members to their best of the tiers that remain, or to the slate. */
    private void close(int group, Ladder ladder, int tiers, Change.Builder move, SiteRecord.Builder record) {
        int held = ladder.tierOf(groups.kbps(group));
        for (int slot = groups.firstMember(group); slot != Ledger.NONE; slot = table.nextMember(slot)) {
            Preference wish = wish(ladder, held, cohortOf(slot) - group * cohortsPerGroup);
            int tier = wish.contentWith(held).bestOf(tiers, held);
            record.addChanges(move.setViewer(table.viewer(slot))
                    .setChannel(ladder.number())
                    .setKbps(tier < 0 ? 0 : ladder.kbps(tier))
                    .setAddress(tier < 0 ? 0 : ladder.address(tier))
                    .setSource(tier < 0 ? 0 : ladder.source(tier))
                    .setReason(wish.penalty(tier) > wish.penalty(held) ? Reason.BUDGET : Reason.CONSOLIDATION)
                    .setRationed(table.isRationed(slot) || wish.penalty(tier) > 0));
        }
    }

    private int cohortOf(int slot) {
        return table.group(slot) * cohortsPerGroup + table.deviceIndex(slot) * Priorities.COUNT + table.rank(slot);
    }

    private Preference wish(Ladder ladder, int heldTier, int kind) {
        int device = deviceByLedgerIndex[kind / Priorities.COUNT];
        return cache.preference(ladder, device, ladder.kbps(heldTier), 0, kind % Priorities.COUNT);
    }
}
