package tv.tiercast.api.service;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.TakenBack;
import tv.tiercast.controller.query.Query;

/** Gathers the entries that no call writes into the settings: the shards' budgets, lost controllers, and a restore. */
final class AuditCollector {
    /** @param complete every shard answered with a quorum */
    record Declared(List<AuditEntry> entries, boolean complete) {}

    private final Backend backend;
    private final ShardQueries shards;

    AuditCollector(Backend backend) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
    }

    Declared declared() {
        Collection<ShardQueries.Answer> answers =
                shards.sweep(page -> Query.newBuilder().setDeclared(page)).values();
        long sure = answers.stream().filter(answer -> !answer.stale()).count();
        return new Declared(
                BudgetAudit.entries(answers), sure == backend.operator().shardCount());
    }

    void copyToSettings() {
        long startWallMs = backend.wallMs();
        Declared declared = declared();
        Set<AuditEntry> known = Set.copyOf(backend.access().getAuditList());
        Settings saved = SettingsWriter.update(backend, before -> {
            Settings after = SettingsWriter.withAccess(
                    AuditEntries.addedTo(before, declared.entries),
                    access -> accountFor(backend.directory().gone(), access, startWallMs));
            return after.equals(before) || !declared.complete
                    ? after
                    : after.toBuilder().setAuditCopiedWallMs(startWallMs).build();
        });
        Backend.accessOf(saved).getAuditList().stream()
                .filter(entry -> entry.getCall() != 0 && !known.contains(entry))
                .forEach(AuditEntries::log);
    }

    /** Every founder's first settings must be alike, so only the running cluster can say when it was restored. */
    void recordRestore() {
        long backupWallMs = backend.access().getRestoredFromWallMs();
        if (backupWallMs == 0) {
            return;
        }
        AuditEntry entry = AuditEntries.of(
                backend.wallMs(),
                AuditEntries.NOBODY,
                "restore",
                "from the backup of " + Instant.ofEpochMilli(backupWallMs).truncatedTo(ChronoUnit.SECONDS)
                        + ": later tokens are gone, and so is any change that no site hands back");
        Settings saved = SettingsWriter.update(
                backend,
                before -> Backend.accessOf(before).getRestoredFromWallMs() == 0
                        ? before
                        : SettingsWriter.withAccess(
                                AuditEntries.addedTo(before, List.of(entry)), Access.Builder::clearRestoredFromWallMs));
        if (Backend.accessOf(saved).getAuditList().contains(entry)) {
            AuditEntries.log(entry);
        }
    }

    /** The controllers change the settings on the word of their sites, but only the API can write the trail. */
    void recordTakenBack() {
        if (backend.settings().getUnauditedCount() == 0) {
            return;
        }
        List<AuditEntry> entries = new ArrayList<>();
        SettingsWriter.update(backend, before -> {
            entries.clear();
            for (TakenBack change : before.getUnauditedList()) {
                entries.add(
                        AuditEntries.of(backend.wallMs(), AuditEntries.NOBODY, change.getAction(), change.getDetail())
                                .toBuilder()
                                .setConfigVersion(change.getConfigVersion())
                                .build());
            }
            return AuditEntries.addedTo(before.toBuilder().clearUnaudited().build(), entries);
        });
        entries.forEach(AuditEntries::log);
    }

    /** A controller can be given up with no entry: unasked, or through one that died before it had a quorum. */
    static void accountFor(Collection<Integer> gone, Access.Builder access, long wallMs) {
        List<AuditEntry> missing = gone.stream()
                .filter(id -> !access.getAuditedGoneList().contains(id))
                .filter(id -> access.getAuditList().stream()
                        .noneMatch(entry -> entry.getAction().equals(AuditLog.GONE)
                                && entry.getDetail().equals("" + id)))
                .map(id -> AuditEntries.of(
                        wallMs,
                        AuditEntries.NOBODY,
                        AuditLog.GONE,
                        id + ", by the cluster itself or by a call that was never confirmed"))
                .toList();
        List<AuditEntry> all = AuditEntries.merged(access.getAuditList(), missing);
        access.clearAudit().addAllAudit(all).clearAuditedGone().addAllAuditedGone(gone);
    }
}
