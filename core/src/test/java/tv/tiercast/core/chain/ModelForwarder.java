package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Installed;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Fallback;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.standby.Applied;

/** One site at a forwarder: the real {@link InstallValidator}, before a disk that keeps every state that it has had. */
final class ModelForwarder {
    /** {@code fallback} may be null. */
    record Disk(SiteSnapshot table, Fallback fallback, long epoch) {}

    private final ModelSite site;
    final List<Disk> disks = new ArrayList<>();
    final List<Rejected.Cause> rejections = new ArrayList<>();
    final Pipe writes;
    long syncMs = 2;
    boolean up;
    Ledger table;
    FallbackOverlay fallback;

    private InstallValidator validator;

    /** It delivers a record that its disk has refused, even an early cut. */
    boolean deliversUnsaved;

    /** It then calls a reloaded table unsaved, since the switch may not have it. */
    boolean hasDriver;

    private boolean diskFails;
    private boolean diskRefuses;
    int maxFallbackRecords = FallbackOverlay.MAX_RECORDS;
    private boolean reloaded;
    private boolean mayLackFallback;
    private long epoch;

    ModelForwarder(ModelSite site) {
        this.site = site;
        this.writes = new Pipe(site.time);
        disks.add(new Disk(new Ledger(ModelSite.ID).snapshot(), null, 0));
        start(0);
    }

    Ledger delivered() {
        return fallback == null ? table : fallback.delivered();
    }

    boolean doubtsItsTable() {
        return reloaded || mayLackFallback;
    }

    /** As if it had run all along. */
    void vouch() {
        reloaded = false;
    }

    int ownDisk() {
        return disks.size() - 1;
    }

    void stop() {
        site.time.tell("the forwarder stops");
        up = false;
        writes.clear();
        site.agents.forEach(ModelAgent::closeForwarderLink);
    }

    /** Disk 0 is an empty one. */
    void start(int which) {
        Disk disk = disks.get(which);
        site.time.tell("the forwarder starts at version", disk.table.getVersion());
        disks.add(disk);
        table = Ledger.fromSnapshot(disk.table);
        fallback = disk.fallback == null ? null : new FallbackOverlay(table, disk.fallback);
        epoch = disk.epoch;
        validator = new InstallValidator(table, fallback, epoch, ByteString.EMPTY);
        up = true;
        reloaded = true;
        mayLackFallback = false;
        diskFails = false;
        diskRefuses = false;
    }

    void restart(int which) {
        stop();
        site.judge.onForwarderStart(disks.get(which));
        start(which);
    }

    /** While it fails, the forwarder goes on from memory. */
    void failDisk(boolean fails) {
        site.time.tell("the forwarder's disk", fails ? "fails" : "is well");
        diskFails = fails;
        save();
        sendCounters();
    }

    private void sendCounters() {
        site.agents.forEach(agent -> agent.fromForwarder(event().setCounters(Counters.getDefaultInstance())));
    }

    void onCall(ModelAgent from, int link, ForwarderCall call) {
        if (call.hasOpen()) {
            writes.add(0, () -> from.fromForwarder(link, event().setTable(read(call.getOpen()))));
            return;
        }
        Install install = call.getInstall();
        long acceptedMs = site.time.nowMs;
        InstallValidator.Outcome outcome = validator.offer(install, acceptedMs * 1_000, site.wallMs());
        if (outcome instanceof InstallValidator.Accepted accepted) {
            writes.add(syncMs, () -> onWritten(from, link, install, accepted, acceptedMs));
        } else {
            writes.add(0, () -> reject(from, link, ((InstallValidator.Refused) outcome).rejected()));
        }
    }

    private void onWritten(
            ModelAgent from, int link, Install install, InstallValidator.Accepted accepted, long acceptedMs) {
        Rejected unsaved = validator.onWritten(
                install, !diskFails || (deliversUnsaved && !install.hasFallback()), table, fallback);
        if (unsaved != null) {
            diskRefuses = diskFails;
            reject(from, link, unsaved);
            sendCounters();
            return;
        }
        Ledger before = new Ledger(delivered());
        if (accepted.table() != null) {
            table = Objects.requireNonNullElse(accepted.result(), accepted.table());
        }
        if (accepted.result() == null) {
            accepted.records().forEach(table::apply);
        }
        if (accepted.table() != null || install.hasFallback()) {
            fallback = accepted.fallback();
        }
        epoch = install.getEpoch();
        validator.onApplied(table, accepted);
        reloaded &= accepted.records().isEmpty() && !install.getWitnessed();
        mayLackFallback = (mayLackFallback || install.getMayLackFallback())
                && accepted.records().isEmpty();
        save();
        site.judge.onInstalled(from, install, before, acceptedMs);
        from.fromForwarder(link, event().setInstalled(Installed.newBuilder().setVersion(table.version())));
        Applied.Builder applied = Applied.newBuilder().setVersion(table.version());
        if (!install.hasSnapshot()) {
            applied.addAllRecords(install.getRecordsList());
        }
        if (install.hasFallback() && fallback != null) {
            applied.setFallback(fallback.message());
        }
        site.agents.stream()
                .filter(other -> other != from)
                .forEach(
                        other -> other.fromForwarder(ForwarderEvent.newBuilder().setApplied(applied)));
    }

    private void reject(ModelAgent from, int link, Rejected rejected) {
        site.time.tell("the forwarder rejects an install of", from, rejected.getCause(), rejected.getDetail());
        rejections.add(rejected.getCause());
        site.judge.onRejected(rejected);
        from.fromForwarder(link, ForwarderEvent.newBuilder().setRejected(rejected));
    }

    private Table.Builder read(Open open) {
        SiteSnapshot snapshot = table.version() > 0 && table.version() == open.getHaveVersion()
                ? SiteSnapshot.newBuilder().setVersion(table.version()).build()
                : table.snapshot();
        Table.Builder answer = Table.newBuilder()
                .setEpoch(epoch)
                .setSnapshot(snapshot)
                .setMaxFallbackRecords(maxFallbackRecords)
                .setReloaded(reloaded)
                .setMayLackFallback(mayLackFallback);
        return fallback == null ? answer : answer.setFallback(fallback.message());
    }

    private void save() {
        if (!diskFails) {
            diskRefuses = false;
            site.judge.onSaved(table);
            disks.add(new Disk(table.snapshot(), fallback == null ? null : fallback.message(), epoch));
        }
    }

    long savedVersion() {
        return disks.get(ownDisk()).table.getVersion();
    }

    private ForwarderEvent.Builder event() {
        ForwarderEvent.Builder event = ForwarderEvent.newBuilder();
        if (hasDriver && doubtsItsTable()) {
            return event.setSavedVersion(0);
        }
        return diskRefuses || savedVersion() < table.version() ? event.setSavedVersion(savedVersion()) : event;
    }
}
