package tv.tiercast.lab.summary;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Reason;

/** The sums and distributions behind a summary. Each part of a history fills one, and they are added up. */
final class Figures {
    final Waits tune = new Waits();
    final Waits tuneUnprovoked = new Waits();
    final Waits tuneWithoutFault = new Waits();
    final Waits tuneWithFault = new Waits();
    final Waits tuneAgentLost = new Waits();
    final Waits refusal = new Waits();
    final Waits recovery = new Waits();
    final Waits generatorLag = new Waits();
    final Waits requestLag = new Waits();
    final SortedMap<Long, Cut> cutsByDueUs = new TreeMap<>();
    final Map<Long, Long> worstLagUsBySecond = new HashMap<>();
    final long[] askedByRank = new long[Priorities.COUNT];
    final Multiset<Refused> refused = HashMultiset.create();
    final long[] secondsByRank = new long[Priorities.COUNT];
    final long[] atGoalSecondsByRank = new long[Priorities.COUNT];
    long admitted;
    long pending;
    long unprovokedTakeovers;
    long unfinishedRecoveries;
    long fallbackSites;
    long fallbackViewers;
    long moves;
    long reversals;
    long sites;
    double uplinkKbit;
    long starvedSeconds;
    long parkedSeconds;
    long refusedSeconds;
    long droppedSeconds;
    long darkSeconds;
    long reportsSent;
    long reportsCounted;
    long datagramsDropped;
    long droppedAtViewers;
    long coldStartLagUs;
    long firstWelcomeUs = Long.MAX_VALUE;
    long allJoinedUs = Long.MIN_VALUE;

    record Refused(Reason reason, int rank) {}

    /** The sites that were cut at one moment. */
    static final class Cut {
        final Waits timeToFit = new Waits();
        final Waits timeToFitFailed = new Waits();
        final Waits timeToFitByLink = new Waits();
        final Waits timeToFitByOperator = new Waits();
        final Waits overBudget = new Waits();
        final Waits overBudgetByLink = new Waits();
        final Waits overBudgetByOperator = new Waits();
        final Waits overBudgetDisconnected = new Waits();
        int sites;
        int failedSites;

        int unfittedSites;

        void add(Cut other) {
            timeToFit.add(other.timeToFit);
            timeToFitFailed.add(other.timeToFitFailed);
            timeToFitByLink.add(other.timeToFitByLink);
            timeToFitByOperator.add(other.timeToFitByOperator);
            overBudget.add(other.overBudget);
            overBudgetByLink.add(other.overBudgetByLink);
            overBudgetByOperator.add(other.overBudgetByOperator);
            overBudgetDisconnected.add(other.overBudgetDisconnected);
            sites += other.sites;
            failedSites += other.failedSites;
            unfittedSites += other.unfittedSites;
        }
    }

    Cut cutAt(long dueUs) {
        return cutsByDueUs.computeIfAbsent(dueUs, unused -> new Cut());
    }

    void add(Tally tally) {
        for (int rank = 0; rank < Math.min(Priorities.COUNT, tally.getViewerSecondsCount()); rank++) {
            secondsByRank[rank] += tally.getViewerSeconds(rank);
        }
        for (int rank = 0; rank < Math.min(Priorities.COUNT, tally.getAtGoalSecondsCount()); rank++) {
            atGoalSecondsByRank[rank] += tally.getAtGoalSeconds(rank);
        }
        starvedSeconds += tally.getStarvedSeconds();
        parkedSeconds += tally.getParkedSeconds();
        refusedSeconds += tally.getRefusedSeconds();
        droppedSeconds += tally.getDroppedSeconds();
        darkSeconds += tally.getDarkSeconds();
        reportsSent += tally.getReportsSent();
        reportsCounted += tally.getReportsCounted();
        datagramsDropped += tally.getDatagramsDropped();
        droppedAtViewers += tally.getDroppedAtViewers();
        coldStartLagUs = Math.max(coldStartLagUs, tally.getColdStartLagUs());
        generatorLag.add(tally.getGeneratorLagUs());
        requestLag.add(tally.getRequestLagUs());
        for (int second = 0; second < tally.getWorstLagUsCount(); second++) {
            worstLagUsBySecond.merge((long) second, tally.getWorstLagUs(second), Math::max);
        }
        if (tally.getAllJoinedUs() > tally.getFirstWelcomeUs()) {
            firstWelcomeUs = Math.min(firstWelcomeUs, tally.getFirstWelcomeUs());
            allJoinedUs = Math.max(allJoinedUs, tally.getAllJoinedUs());
        }
    }

    long coldStartUs() {
        return allJoinedUs > firstWelcomeUs ? allJoinedUs - firstWelcomeUs : 0;
    }

    /** Adds what a replay found. Tallies are added one by one instead. */
    void addReplayed(Figures other) {
        tune.add(other.tune);
        tuneUnprovoked.add(other.tuneUnprovoked);
        tuneWithoutFault.add(other.tuneWithoutFault);
        tuneWithFault.add(other.tuneWithFault);
        tuneAgentLost.add(other.tuneAgentLost);
        refusal.add(other.refusal);
        recovery.add(other.recovery);
        other.cutsByDueUs.forEach((dueUs, cut) -> cutAt(dueUs).add(cut));
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            askedByRank[rank] += other.askedByRank[rank];
        }
        refused.addAll(other.refused);
        unprovokedTakeovers += other.unprovokedTakeovers;
        admitted += other.admitted;
        pending += other.pending;
        unfinishedRecoveries += other.unfinishedRecoveries;
        fallbackSites += other.fallbackSites;
        fallbackViewers += other.fallbackViewers;
        moves += other.moves;
        reversals += other.reversals;
        sites += other.sites;
        uplinkKbit += other.uplinkKbit;
    }
}
