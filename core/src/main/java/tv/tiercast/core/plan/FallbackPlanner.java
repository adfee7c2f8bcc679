package tv.tiercast.core.plan;

import java.util.Arrays;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.CohortRuleWriter;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Reserves;
import tv.tiercast.core.plan.ration.ChannelSurvey;
import tv.tiercast.core.plan.ration.SiteSurvey;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.core.plan.tree.TreeCut;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.CohortRules;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * The plan that a site may carry out by itself: a fixed function of its table and a smaller budget. It is the
 * planner's usual fit, with each viewer's ceiling at its present tier and the parked left where they are.
 *
 * <p>Without measurements, the members of a group that share a device and a priority are all alike. So it plans for
 * these <em>cohorts</em>, writes a rule for each, and looks at a viewer only to count it.
 */
public final class FallbackPlanner {
    private final Ledger table;
    private final Groups groups;
    private final Lineup lineup;
    private final MenuCache cache;
    private final int[] deviceByLedgerIndex;
    private final int cohortsPerGroup;
    private final int[] viewersByCohort;
    private final CohortRuleWriter rules;

    private FallbackPlanner(Ledger table, Lineup lineup) {
        this.table = table;
        this.groups = table.groups();
        this.lineup = lineup;
        this.cache = MenuCache.of(lineup);
        deviceByLedgerIndex = new int[table.deviceCount()];
        Arrays.setAll(deviceByLedgerIndex, index -> lineup.device(table.deviceName(index)));
        cohortsPerGroup = table.deviceCount() * Priorities.COUNT;
        viewersByCohort = new int[groups.limit() * cohortsPerGroup];
        rules = new CohortRuleWriter(table);
    }

    /**
     * The record that fits the table to the budget.
     *
     * @param lineup the one under which the table was planned
     * @param budget below the table's load, on any of its links
     */
    public static SiteRecord plan(Ledger table, Lineup lineup, Budget budget) {
        Lineup planned = lineup.under(table.budget());
        Budget fitted = Reserves.of(planned).cut(table, budget);
        Lineup left = fitted.equals(budget) ? planned : lineup.under(fitted);
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .setSite(table.site())
                .setVersion(table.version() + 1)
                .setBudget(fitted);
        return table.tree().isEmpty()
                ? record.setCohorts(new FallbackPlanner(table, left).fit(Budgets.effectiveKbps(budget)))
                        .build()
                : record.addAllChanges(TreeCut.moves(table, left, fitted)).build();
    }

    /** Whether the table can have been planned under this lineup. A cluster that has lost a catalog may use its number again. */
    public static boolean knows(Ledger table, Lineup lineup) {
        return lineup.version() == table.configVersion()
                && lineup.under(table.budget()).hasAllTiersOf(table);
    }

    private CohortRules fit(long budgetKbps) {
        for (int slot = 0; slot < table.size(); slot++) {
            viewersByCohort[table.group(slot) * cohortsPerGroup + CohortRuleWriter.cohortOf(table, slot)]++;
        }
        SiteSurvey survey = new SiteSurvey(lineup);
        MenuSearch search = new MenuSearch();
        for (int channel : groups.channels()) {
            Ladder ladder = lineup.ladder(channel);
            if (ladder != null) { // or else all its viewers are parked
                survey.put(channel, survey(ladder, search));
            }
        }
        survey.fit(budgetKbps, SiteSurvey.Fit.AFRESH, (channel, tiers) -> keepOnly(channel.ladder, tiers));
        return rules.build();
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

    private void keepOnly(Ladder ladder, int tiers) {
        int[] places = new int[1 + ladder.size()]; // the slate's, then each tier's
        Arrays.fill(places, Ledger.NONE);
        for (int group = groups.first(ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
            if (groups.kbps(group) > 0 && (ladder.bitOf(groups.kbps(group)) & tiers) == 0) {
                close(group, ladder, tiers, places);
            }
        }
    }

    /** Moves a group's cohorts to their best of the tiers that remain, or to the slate. */
    private void close(int group, Ladder ladder, int tiers, int[] places) {
        int held = ladder.tierOf(groups.kbps(group));
        for (int kind = 0; kind < cohortsPerGroup; kind++) {
            if (viewersByCohort[group * cohortsPerGroup + kind] > 0) {
                Preference wish = wish(ladder, held, kind);
                int tier = wish.contentWith(held).bestOf(tiers, held);
                if (places[1 + tier] == Ledger.NONE) {
                    places[1 + tier] = tier < 0
                            ? rules.addPlace(0, 0, 0)
                            : rules.addPlace(ladder.kbps(tier), ladder.address(tier), ladder.source(tier));
                }
                rules.addRule(kind, places[1 + tier], wish.penalty(tier) > wish.penalty(held), wish.penalty(tier) > 0);
            }
        }
        rules.endGroup(ladder.number(), groups.kbps(group));
    }

    private Preference wish(Ladder ladder, int heldTier, int kind) {
        int device = deviceByLedgerIndex[kind / Priorities.COUNT];
        return cache.preference(ladder, device, ladder.kbps(heldTier), 0, ladder.rankOf(kind % Priorities.COUNT));
    }
}
