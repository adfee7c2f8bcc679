package tv.tiercast.api.service;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tv.tiercast.api.model.AuditEntry;

/** Entries about what happens outside the settings. They are saved at once if there is a quorum, or else once there is. */
final class AuditNotes {
    /** Adds an entry, or takes it out again. */
    record Note(AuditEntry entry, boolean struck) {}

    private final Backend backend;
    private final Queue<Note> waiting = new ConcurrentLinkedQueue<>();

    AuditNotes(Backend backend) {
        this.backend = backend;
    }

    void save(Note... notes) {
        if (waiting.size() >= AuditEntries.KEPT) {
            waiting.poll(); // the trail would push it out too
        }
        waiting.addAll(List.of(notes));
        saveIfServed();
    }

    /** Notes that were taken without a quorum exist only here until then. */
    void saveIfServed() {
        if (!waiting.isEmpty() && backend.cluster().status().directory().served()) {
            SettingsWriter.tryTo(this::saveWaiting);
        }
    }

    synchronized void saveWaiting() {
        List<Note> notes = List.copyOf(waiting);
        SettingsWriter.update(
                backend,
                settings -> SettingsWriter.withAccess(settings, access -> {
                    List<AuditEntry> all = withNotes(access.getAuditList(), notes);
                    access.clearAudit().addAllAudit(all);
                }));
        waiting.removeAll(notes);
    }

    /** The saved entries, as they will be once the waiting notes are saved too. */
    List<AuditEntry> entries() {
        return withNotes(backend.access().getAuditList(), List.copyOf(waiting));
    }

    private static List<AuditEntry> withNotes(List<AuditEntry> kept, List<Note> notes) {
        List<AuditEntry> all = kept;
        for (Note note : notes) {
            all = note.struck
                    ? all.stream().filter(entry -> !entry.equals(note.entry)).toList()
                    : AuditEntries.merged(all, List.of(note.entry));
        }
        return all;
    }
}
