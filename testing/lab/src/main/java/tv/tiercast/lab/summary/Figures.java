package tv.tiercast.lab.summary;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.summary.wire.PartFigures;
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

        PartFigures.Cut.Builder toMessage() {
            return PartFigures.Cut.newBuilder()
                    .putAllWaits(Maps.transformValues(waits(), Waits::encode))
                    .setSites(sites)
                    .setFailedSites(failedSites)
                    .setUnfittedSites(unfittedSites);
        }

        void add(PartFigures.CutOrBuilder other) {
            waits().forEach((name, sum) -> sum.add(other.getWaitsOrDefault(name, ByteString.EMPTY)));
            sites += other.getSites();
            failedSites += other.getFailedSites();
            unfittedSites += other.getUnfittedSites();
        }

        private Map<String, Waits> waits() {
            return Map.of(
                    "time_to_fit", timeToFit,
                    "time_to_fit_failed", timeToFitFailed,
                    "time_to_fit_by_link", timeToFitByLink,
                    "time_to_fit_by_operator", timeToFitByOperator,
                    "over_budget", overBudget,
                    "over_budget_by_link", overBudgetByLink,
                    "over_budget_by_operator", overBudgetByOperator,
                    "over_budget_disconnected", overBudgetDisconnected);
        }
    }

    Cut cutAt(long dueUs) {
        return cutsByDueUs.computeIfAbsent(dueUs, unused -> new Cut());
    }

    private void add(Tally tally) {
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

    /** What a replay found, without the part's tally. */
    PartFigures.Builder toMessage() {
        PartFigures.Builder part = PartFigures.newBuilder()
                .putAllWaits(Maps.transformValues(replayedWaits(), Waits::encode))
                .addAllAskedByRank(Longs.asList(askedByRank))
                .setAdmitted(admitted)
                .setPending(pending)
                .setUnprovokedTakeovers(unprovokedTakeovers)
                .setUnfinishedRecoveries(unfinishedRecoveries)
                .setFallbackSites(fallbackSites)
                .setFallbackViewers(fallbackViewers)
                .setMoves(moves)
                .setReversals(reversals)
                .setSites(sites)
                .setUplinkKbit(uplinkKbit);
        cutsByDueUs.forEach((dueUs, cut) -> part.addCuts(cut.toMessage().setDueUs(dueUs)));
        refused.forEachEntry((kind, count) -> part.addRefusedBuilder()
                .setReason(kind.reason())
                .setRank(kind.rank())
                .setCount(count));
        return part;
    }

    void add(PartFigures part) {
        add(part.getTally());
        replayedWaits().forEach((name, sum) -> sum.add(part.getWaitsOrDefault(name, ByteString.EMPTY)));
        part.getCutsList().forEach(cut -> cutAt(cut.getDueUs()).add(cut));
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            askedByRank[rank] += part.getAskedByRank(rank);
        }
        part.getRefusedList()
                .forEach(kind -> refused.add(new Refused(kind.getReason(), kind.getRank()), kind.getCount()));
        admitted += part.getAdmitted();
        pending += part.getPending();
        unprovokedTakeovers += part.getUnprovokedTakeovers();
        unfinishedRecoveries += part.getUnfinishedRecoveries();
        fallbackSites += part.getFallbackSites();
        fallbackViewers += part.getFallbackViewers();
        moves += part.getMoves();
        reversals += part.getReversals();
        sites += part.getSites();
        uplinkKbit += part.getUplinkKbit();
    }

    private Map<String, Waits> replayedWaits() {
        return Map.of(
                "tune", tune,
                "tune_unprovoked", tuneUnprovoked,
                "tune_without_fault", tuneWithoutFault,
                "tune_with_fault", tuneWithFault,
                "tune_agent_lost", tuneAgentLost,
                "refusal", refusal,
                "recovery", recovery);
    }
}
