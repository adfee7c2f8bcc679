package tv.tiercast.api.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.AuditTrail;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.query.Query;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Changes the cluster's settings and records who did. A change and its entry are one update. A budget's entry is in
 * the record that commits it: the trail is read from the shards too, and what they hold is copied here now and then.
 */
public final class AuditLog {
    static final int KEPT_ENTRIES = 500;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_DETAIL_CHARS = 300;
    private static final int MAX_TRIES = 20;
    private static final long COPY_EVERY_S = 60;
    private static final long TURN_S = 5;

    private final Backend backend;
    private final Shards shards;

    /** Entries that found no quorum. */
    private final Queue<AuditEntry> waiting = new ConcurrentLinkedQueue<>();

    @SuppressWarnings("FutureReturnValueIgnored") // copyBudgets() catches what it can throw
    public AuditLog(Backend backend, ScheduledExecutorService timer) {
        this.backend = backend;
        this.shards = new Shards(backend);
        // Controllers that start together take turns, so that only the first has anything to write.
        timer.scheduleWithFixedDelay(
                this::copyBudgets, COPY_EVERY_S + TURN_S * (backend.id() % 12), COPY_EVERY_S, TimeUnit.SECONDS);
    }

    public AuditTrail trail() {
        Collection<Shards.Answer> answers = sweep();
        List<AuditEntry> entries = merged(backend.access().getAuditList(), List.copyOf(waiting));
        return AuditTrail.newBuilder()
                .addAllEntries(merged(entries, BudgetAudit.entries(answers)))
                .setIncomplete(
                        answers.stream().filter(answer -> !answer.stale()).count()
                                < backend.operator().shardCount())
                .build();
    }

    /** Applies an edit to the newest settings, again if another got in first, and returns the result. */
    Settings change(String who, String action, String detail, UnaryOperator<Settings> edit) {
        AuditEntry entry = entry(who, action, detail);
        Settings changed = update(before -> {
            Settings after = edit.apply(before);
            long version = after.getConfig().getVersion();
            boolean newConfig = version != before.getConfig().getVersion();
            return withEntries(
                    after,
                    List.of(entry.toBuilder()
                            .setConfigVersion(newConfig ? version : 0)
                            .build()));
        });
        log(entry);
        return changed;
    }

    /** Records what has happened outside the settings, before its caller is answered if there is a quorum. */
    void note(String who, String action, String detail) {
        AuditEntry entry = entry(who, action, detail);
        log(entry);
        if (waiting.size() < KEPT_ENTRIES) {
            waiting.add(entry);
        }
        if (backend.cluster().status().directory().served()) {
            save(List::of);
        }
    }

    static Settings withAccess(Settings settings, Consumer<Access.Builder> edit) {
        Access.Builder access = Backend.accessOf(settings).toBuilder();
        edit.accept(access);
        return settings.toBuilder().setAccess(access.build().toByteString()).build();
    }

    private Collection<Shards.Answer> sweep() {
        return shards.sweep(page -> Query.newBuilder().setDeclared(page)).values();
    }

    private void copyBudgets() {
        save(() -> BudgetAudit.entries(sweep()));
    }

    private void save(Supplier<List<AuditEntry>> budgets) {
        try {
            List<AuditEntry> noted = List.copyOf(waiting);
            List<AuditEntry> declared = budgets.get();
            Set<AuditEntry> known = Set.copyOf(backend.access().getAuditList());
            Settings saved = update(settings -> withEntries(withEntries(settings, noted), declared));
            Backend.accessOf(saved).getAuditList().stream()
                    .filter(entry -> entry.getCall() != 0 && !known.contains(entry))
                    .forEach(AuditLog::log);
            waiting.removeAll(noted);
        } catch (ApiException | OperationFailedException | BadInputException e) {
            LOG.debug("The audit trail will be tried again: {}", e.getMessage());
        }
    }

    private Settings update(UnaryOperator<Settings> edit) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            Settings before = backend.settings();
            Settings after = edit.apply(before);
            if (after.equals(before) || Backend.await(backend.operator().updateSettings(after))) {
                return after;
            }
        }
        throw ApiException.unavailable("others keep changing the settings; nothing was changed, so try again");
    }

    private static Settings withEntries(Settings settings, List<AuditEntry> entries) {
        return withAccess(settings, access -> {
            List<AuditEntry> all = merged(access.getAuditList(), entries);
            access.clearAudit().addAllAudit(all);
        });
    }

    /** A budget has one entry, which grows if the call takes effect at more sites. It does not return once pushed out. */
    static List<AuditEntry> merged(List<AuditEntry> kept, List<AuditEntry> more) {
        long fullSinceMs =
                kept.size() < KEPT_ENTRIES ? Long.MIN_VALUE : kept.get(0).getWallMs();
        Map<Object, AuditEntry> all = new LinkedHashMap<>();
        Stream.concat(
                        kept.stream(),
                        more.stream().filter(entry -> entry.getCall() == 0 || entry.getWallMs() > fullSinceMs))
                .forEach(entry -> all.merge(
                        entry.getCall() == 0 ? entry : Long.valueOf(entry.getCall()),
                        entry,
                        (known, next) -> next.getSites() > known.getSites() ? next : known));
        return all.values().stream()
                .skip(Math.max(0, all.size() - KEPT_ENTRIES))
                .sorted(Comparator.comparingLong(AuditEntry::getWallMs))
                .toList();
    }

    static AuditEntry entry(String who, String action, String detail) {
        String oneLine = detail.replaceAll("\\p{Cc}", " ");
        return AuditEntry.newBuilder()
                .setWallMs(System.currentTimeMillis())
                .setWho(who)
                .setAction(action)
                .setDetail(
                        oneLine.length() <= MAX_DETAIL_CHARS ? oneLine : oneLine.substring(0, MAX_DETAIL_CHARS) + "...")
                .build();
    }

    private static void log(AuditEntry entry) {
        LOG.info("{} by {}: {}", entry.getAction(), entry.getWho(), entry.getDetail());
    }
}
