package tv.tiercast.api.service;

import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.AuditTrail;
import tv.tiercast.api.service.AuditNotes.Note;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.runtime.BadInputException;

/**
 * Changes the cluster's settings and records who did. A change and its entry are one update. A budget's entry is in
 * the record that commits it: the trail is read from the shards too, and what they hold is copied here now and then.
 */
public final class AuditLog {
    /** The name of a caller who is let in for a key alone. No token can have it. */
    public static final String KEY_HOLDER = "(key holder)";

    static final String GONE = "controller gone";
    static final String RECOVER = "cluster recover";

    private static final long COPY_EVERY_S = 60;
    private static final long TURN_S = 5;

    /**
     * @param detail what has surely changed; null if nothing has
     * @param sure whether the rest surely has not
     */
    record Done(@Nullable String detail, boolean sure) {}

    private final Backend backend;
    private final AuditNotes notes;
    private final AuditCollector collector;

    @SuppressWarnings("FutureReturnValueIgnored") // tryTo() catches what they can throw
    public AuditLog(Backend backend, ScheduledExecutorService timer) {
        this.backend = backend;
        this.notes = new AuditNotes(backend);
        this.collector = new AuditCollector(backend);
        Runnable catchUp = () -> {
            notes.saveWaiting();
            collector.copyToSettings();
        };
        // Controllers that start together take turns, so that only the first has anything to write.
        timer.scheduleWithFixedDelay(
                () -> SettingsWriter.tryTo(catchUp),
                COPY_EVERY_S + TURN_S * (backend.id() % 12),
                COPY_EVERY_S,
                TimeUnit.SECONDS);
        timer.scheduleWithFixedDelay(() -> SettingsWriter.tryTo(collector::recordRestore), 0, 1, TimeUnit.SECONDS);
        timer.scheduleWithFixedDelay(
                () -> SettingsWriter.tryTo(collector::recordTakenBack), 0, 200, TimeUnit.MILLISECONDS);
        timer.scheduleWithFixedDelay(notes::saveIfServed, 1, 1, TimeUnit.SECONDS);
    }

    public AuditTrail trail() {
        AuditCollector.Declared declared = collector.declared();
        return AuditTrail.newBuilder()
                .addAllEntries(AuditEntries.merged(notes.entries(), declared.entries()))
                .setIncomplete(!declared.complete())
                .build();
    }

    /** Commits an edit of the settings together with its entry, and returns the result. */
    Settings change(String who, String action, String detail, UnaryOperator<Settings> edit) {
        AuditEntry entry = AuditEntries.of(backend.wallMs(), who, action, detail);
        Settings changed = SettingsWriter.update(backend, before -> {
            Settings after = edit.apply(requireCaller(who, before));
            long version = after.getConfig().getVersion();
            boolean newConfig = version != before.getConfig().getVersion();
            return AuditEntries.addedTo(
                    after,
                    List.of(entry.toBuilder()
                            .setConfigVersion(newConfig ? version : 0)
                            .build()));
        });
        AuditEntries.log(entry);
        return changed;
    }

    /** Records what is about to happen outside the settings. */
    void note(String who, String action, String detail) {
        AuditEntry entry = AuditEntries.of(backend.wallMs(), who, action, detail);
        AuditEntries.log(entry);
        notes.save(new Note(entry, false));
    }

    /**
     * Records a change that cannot be committed with its entry. It is listed as unconfirmed first, and stays so if this
     * controller dies or never learns the outcome. {@code change} returns whether it changed anything.
     */
    void around(String who, String action, String detail, BooleanSupplier change) {
        aroundParts(who, action, detail, () -> new Done(change.getAsBoolean() ? detail : null, true));
    }

    /** The same for a change of which only a part may take effect. */
    void aroundParts(String who, String action, String detail, Supplier<Done> change) {
        AuditEntry entry = AuditEntries.of(backend.wallMs(), who, action, detail);
        AuditEntry asked =
                entry.toBuilder().setAction(action + " (unconfirmed)").build();
        if (action.equals(GONE) || action.equals(RECOVER)) {
            Caller.requireWaiting();
            AuditEntries.log(asked);
            notes.save(new Note(asked, false)); // it must work without a quorum
        } else {
            SettingsWriter.update(
                    backend, settings -> AuditEntries.addedTo(requireCaller(who, settings), List.of(asked)));
        }
        Done done;
        try {
            done = change.get();
        } catch (BadInputException refused) {
            notes.save(new Note(asked, true));
            throw refused;
        }
        Note first = new Note(asked, done.sure);
        if (done.detail != null) {
            AuditEntry made = entry.toBuilder()
                    .setDetail(AuditEntries.of(backend.wallMs(), who, action, done.detail)
                            .getDetail())
                    .build();
            AuditEntries.log(made);
            notes.save(first, new Note(made, false));
        } else {
            notes.save(first);
        }
    }

    /** Since the call was admitted, its caller may have given up, or a revocation may have got in first. */
    private static Settings requireCaller(String who, Settings settings) {
        Caller.requireWaiting();
        if (!who.equals(KEY_HOLDER)
                && Backend.accessOf(settings).getTokensList().stream()
                        .noneMatch(token -> token.getName().equals(who))) {
            throw ApiException.revokedToken();
        }
        return settings;
    }
}
