package tv.tiercast.api.service;

import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import tv.tiercast.api.model.AuditTrail;
import tv.tiercast.controller.query.Query;
import tv.tiercast.runtime.SiteSet;

/**
 * What a backup needs from the shards.
 *
 * @param declarations by shard
 * @param mayLack in words, what nobody could vouch for; empty if it is whole
 */
record BackupParts(Map<Integer, ShardQueries.Answer> declarations, AuditTrail trail, String mayLack) {
    /** A busy shard may miss one sweep. */
    private static final int TRIES = 3;

    private static final long CONFIRM_MS = 2_000;

    /** Throws unless it is whole, or {@code withoutQuorum}. In the first case the caller has had the settings confirmed. */
    static BackupParts gather(Backend backend, AuditLog audit, boolean withoutQuorum) {
        boolean confirmed = !withoutQuorum || backend.confirm(CONFIRM_MS);
        BackupParts parts = sweep(backend, audit, confirmed);
        for (int tries = 1; confirmed && !parts.mayLack.isEmpty() && tries < TRIES; tries++) {
            parts = sweep(backend, audit, true);
        }
        if (!withoutQuorum && !parts.mayLack.isEmpty()) {
            throw ApiException.unanswerable("some shards have no quorum, so the backup might lack " + parts.mayLack);
        }
        return parts;
    }

    private static BackupParts sweep(Backend backend, AuditLog audit, boolean confirmed) {
        Map<Integer, ShardQueries.Answer> answers =
                new ShardQueries(backend).sweep(page -> Query.newBuilder().setDeclarations(page));
        AuditTrail trail = audit.trail();
        SiteSet unsure = SiteSet.of(IntStream.range(0, backend.operator().shardCount())
                .filter(shard ->
                        !answers.containsKey(shard) || answers.get(shard).stale()));
        StringJoiner lacks = new StringJoiner("; ");
        if (!confirmed) {
            lacks.add("changes to the configuration, overrides, tokens, ticket keys and controllers that controller "
                    + backend.id() + " has not heard of");
        }
        if (unsure.size() > 0) {
            lacks.add("budgets of the sites in shards " + unsure);
        }
        if (trail.getIncomplete()) {
            lacks.add("the newest entries of the audit trail");
        }
        return new BackupParts(answers, trail, lacks.toString());
    }
}
