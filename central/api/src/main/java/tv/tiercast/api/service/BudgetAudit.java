package tv.tiercast.api.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.wire.Units;
import tv.tiercast.controller.query.DeclaredAt;
import tv.tiercast.controller.site.DeclarationHistory;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.SiteSet;

/** Turns what the shards remember of declarations into one entry of the audit trail for each call. */
final class BudgetAudit {
    private BudgetAudit() {}

    /** Oldest first. */
    static List<AuditEntry> entries(Collection<ShardQueries.Answer> answers) {
        return answers.stream()
                .flatMap(answer -> answer.reply().getDeclaredList().stream())
                .collect(Collectors.groupingBy(part -> part.getFirst().getCall()))
                .values()
                .stream()
                .map(BudgetAudit::entry)
                .sorted(Comparator.comparingLong(AuditEntry::getWallMs).thenComparing(AuditEntry::getDetail))
                .toList();
    }

    private static AuditEntry gap(List<DeclaredAt> parts, SiteSet sites) {
        long wallMs = parts.stream()
                .mapToLong(part -> part.getFirst().getMadeWallMs())
                .max()
                .orElseThrow();
        return AuditEntries.of(
                        wallMs,
                        AuditEntries.NOBODY,
                        "incomplete",
                        "budgets declared during or before the upgrade from 0.1.0 may be missing, at sites " + sites)
                .toBuilder()
                .setCall(DeclarationHistory.GAP_CALL)
                .setSites(sites.size())
                .build();
    }

    private static AuditEntry entry(List<DeclaredAt> parts) {
        Declaration first = parts.stream()
                .map(DeclaredAt::getFirst)
                .min(Comparator.comparingLong(Declaration::getMadeWallMs))
                .orElseThrow();
        SiteSet sites = SiteSet.of(
                parts.stream().flatMap(part -> part.getSitesList().stream()).mapToInt(site -> site));
        if (first.getCall() == DeclarationHistory.GAP_CALL) {
            return gap(parts, sites);
        }
        LongSummaryStatistics kbps = parts.stream()
                .flatMapToLong(part -> LongStream.of(part.getLeastKbps(), part.getMostKbps()))
                .summaryStatistics();
        boolean expired = DeclarationHistory.isExpiry(first);
        String figure = PlannedBudgets.isOver(first)
                ? (expired ? "expired" : "withdrawn")
                : Units.mbps(kbps.getMin()) + (kbps.getMin() == kbps.getMax() ? "" : " to " + Units.mbps(kbps.getMax()))
                        + " Mbit/s";
        boolean started = DeclarationHistory.isStart(first);
        String from = started
                ? " has started"
                : first.hasStart() && !expired
                        ? " from " + PlannedWork.time(first.getStart().getWallMs())
                        : "";
        String until = first.getExpiresWallMs() == 0 || expired || started
                ? ""
                : " until " + PlannedWork.time(first.getExpiresWallMs());
        return AuditEntries.of(
                        first.getMadeWallMs(),
                        expired || started ? AuditEntries.NOBODY : first.getWho(),
                        "budget",
                        first.getSource() + (first.getBorrowed() == 0 ? " #" + first.getSequence() : "") + ": " + figure
                                + from + until + " at sites " + sites + PlannedBudgets.remark(first))
                .toBuilder()
                .setCall(first.getCall())
                .setSites(sites.size())
                .build();
    }
}
