package tv.tiercast.api.service;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.controller.operator.Settings;

/** Commits enrolments. A commit writes all the settings, so the machines that come together share one. */
final class EnrolmentQueue {
    private static final Duration GATHERING = Duration.ofMillis(500);

    private record Arrival(AuditEntry entry, Predicate<MachineRegister> edit) {}

    private final Backend backend;
    private final Lock writer = new ReentrantLock(true);

    /** It is no longer than the calls that may run at once. */
    private final BlockingQueue<Arrival> waiting = new LinkedBlockingQueue<>();

    EnrolmentQueue(Backend backend) {
        this.backend = backend;
    }

    /**
     * Returns once this has been tried. The settings then tell whether it was committed.
     *
     * @param edit returns false, and changes nothing, if it no longer applies
     */
    void offer(AuditEntry entry, Predicate<MachineRegister> edit) {
        Arrival own = new Arrival(entry, edit);
        waiting.add(own);
        writer.lock();
        try {
            if (waiting.contains(own)) {
                Uninterruptibles.sleepUninterruptibly(GATHERING);
                List<Arrival> batch = new ArrayList<>();
                waiting.drainTo(batch);
                List<AuditEntry> entries = new ArrayList<>();
                SettingsWriter.update(backend, settings -> enrolling(batch, settings, entries));
                entries.forEach(AuditEntries::log);
            }
        } finally {
            writer.unlock();
        }
    }

    private Settings enrolling(List<Arrival> batch, Settings settings, List<AuditEntry> entries) {
        MachineRegister register = MachineRegister.of(settings, backend.wallMs());
        entries.clear();
        for (Arrival arrival : batch) {
            if (arrival.edit.test(register)) {
                entries.add(arrival.entry);
            }
        }
        return entries.isEmpty() ? settings : AuditEntries.addedTo(register.saved(), entries);
    }
}
