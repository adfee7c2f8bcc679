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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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

    /** In place of a token's name, for what nobody is known to have asked. */
    static final String NOBODY = "(cluster)";

    static final String GONE = "controller gone";

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_DETAIL_CHARS = 300;
    private static final int MAX_TRIES = 20;
    private static final long COPY_EVERY_S = 60;
    private static final long TURN_S = 5;

    private final Backend backend;
    private final Shards shards;

    /** Adds an entry, or takes it out again. */
    private record Note(AuditEntry entry, boolean struck) {}

    /** Notes that have found no quorum yet. */
    private final Queue<Note> waiting = new ConcurrentLinkedQueue<>();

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
        List<AuditEntry> entries = withNotes(backend.access().getAuditList(), List.copyOf(waiting));
        return AuditTrail.newBuilder()
                .addAllEntries(merged(entries, BudgetAudit.entries(answers)))
                .setIncomplete(!isComplete(answers))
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

    /** Records what is about to happen outside the settings: at once if there is a quorum, or else when there is one. */
    void note(String who, String action, String detail) {
        AuditEntry entry = entry(who, action, detail);
        log(entry);
        save(new Note(entry, false));
    }

    /**
     * Records a change that cannot be committed with its entry. It is listed as unconfirmed first, and stays so if this
     * controller dies or never learns the outcome. {@code change} returns whether it changed anything.
     */
    void around(String who, String action, String detail, BooleanSupplier change) {
        AuditEntry entry = entry(who, action, detail);
        AuditEntry asked =
                entry.toBuilder().setAction(action + " (unconfirmed)").build();
        if (action.equals(GONE)) {
            log(asked);
            save(new Note(asked, false)); // it must work without a quorum
        } else {
            update(settings -> withEntries(settings, List.of(asked)));
        }
        boolean changed;
        try {
            changed = change.getAsBoolean();
        } catch (BadInputException refused) {
            save(new Note(asked, true));
            throw refused;
        }
        if (changed) {
            log(entry);
            save(new Note(asked, true), new Note(entry, false));
        } else {
            save(new Note(asked, true));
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

    private boolean isComplete(Collection<Shards.Answer> answers) {
        return answers.stream().filter(answer -> !answer.stale()).count()
                == backend.operator().shardCount();
    }

    private void copyBudgets() {
        tryTo(() -> {
            saveWaiting();
            long startWallMs = backend.wallMs();
            Collection<Shards.Answer> answers = sweep();
            List<AuditEntry> declared = BudgetAudit.entries(answers);
            Set<AuditEntry> known = Set.copyOf(backend.access().getAuditList());
            Settings saved = update(before -> {
                Settings after = withAccess(
                        withEntries(before, declared),
                        access -> accountFor(backend.directory().gone(), access));
                return after.equals(before) || !isComplete(answers)
                        ? after
                        : after.toBuilder().setAuditCopiedWallMs(startWallMs).build();
            });
            Backend.accessOf(saved).getAuditList().stream()
                    .filter(entry -> entry.getCall() != 0 && !known.contains(entry))
                    .forEach(AuditLog::log);
        });
    }

    /** A controller can be given up with no entry: unasked, or through one that died before it had a quorum. */
    static void accountFor(Collection<Integer> gone, Access.Builder access) {
        List<AuditEntry> missing = gone.stream()
                .filter(id -> !access.getAuditedGoneList().contains(id))
                .filter(id -> access.getAuditList().stream()
                        .noneMatch(entry -> entry.getAction().equals(GONE)
                                && entry.getDetail().equals("" + id)))
                .map(id -> entry(NOBODY, GONE, id + ", by the cluster itself or by a call that was never confirmed"))
                .toList();
        List<AuditEntry> all = merged(access.getAuditList(), missing);
        access.clearAudit().addAllAudit(all).clearAuditedGone().addAllAuditedGone(gone);
    }

    private void save(Note... notes) {
        if (waiting.size() >= KEPT_ENTRIES) {
            waiting.poll(); // the trail would push it out too
        }
        waiting.addAll(List.of(notes));
        if (backend.cluster().status().directory().served()) {
            tryTo(this::saveWaiting);
        }
    }

    private synchronized void saveWaiting() {
        List<Note> notes = List.copyOf(waiting);
        update(settings -> withAccess(settings, access -> {
            List<AuditEntry> all = withNotes(access.getAuditList(), notes);
            access.clearAudit().addAllAudit(all);
        }));
        waiting.removeAll(notes);
    }

    private static List<AuditEntry> withNotes(List<AuditEntry> kept, List<Note> notes) {
        List<AuditEntry> all = kept;
        for (Note note : notes) {
            all = note.struck
                    ? all.stream().filter(entry -> !entry.equals(note.entry)).toList()
                    : merged(all, List.of(note.entry));
        }
        return all;
    }

    private static void tryTo(Runnable save) {
        try {
            save.run();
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
