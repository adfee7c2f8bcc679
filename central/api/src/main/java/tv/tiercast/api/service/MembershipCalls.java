package tv.tiercast.api.service;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.BackupRequest;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.ControllerId;
import tv.tiercast.api.model.DrainRequest;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.restore.Foundings;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;

/** Adding, draining and removing controllers, recovery, and backups. */
public final class MembershipCalls {
    /** Begins the refusal to remove a controller, which is worth repeating. */
    public static final String BEING_COPIED = "the history is still being copied";

    private final Backend backend;
    private final AuditLog audit;
    private final HistoryAccess history;

    public MembershipCalls(Backend backend, AuditLog audit, HistoryAccess history) {
        this.history = history;
        this.backend = backend;
        this.audit = audit;
    }

    public Empty add(ControllerAddresses request, String who) {
        Member member = MemberAddresses.of(request);
        return done(
                () -> backend.cluster().add(member),
                who,
                "controller add",
                member.id() + " at " + member.peerAddress() + (member.zone().isEmpty() ? "" : " in " + member.zone()));
    }

    public Empty drain(DrainRequest request, String who) {
        String action = request.getUndo() ? "controller undrain" : "controller drain";
        return done(
                () -> backend.cluster().drain(request.getId(), !request.getUndo()), who, action, "" + request.getId());
    }

    public Empty gone(ControllerId request, String who) {
        requireOther(request);
        return done(() -> backend.cluster().declareGone(request.getId()), who, AuditLog.GONE, "" + request.getId());
    }

    public Empty recover(String who) {
        String shards = backend.cluster().status().lostCopies().keySet().stream()
                .map(shard -> shard == Cluster.NO_SHARD ? "the directory" : shard.toString())
                .collect(Collectors.joining(", "));
        audit.around(who, AuditLog.RECOVER, "shards: " + shards, backend::recover);
        return Empty.getDefaultInstance();
    }

    public Empty remove(ControllerId request, String who) {
        requireOther(request);
        history.requireHandedOn(request.getId());
        return done(() -> backend.cluster().remove(request.getId()), who, "controller remove", "" + request.getId());
    }

    /** Ledgers are left out: every site holds its own, and a restored cluster adopts them. */
    public Backup backup(BackupRequest request, String who) {
        if (!request.getWithoutQuorum()) {
            // A cluster that has only just started may have no name yet, and its restore would wait to be told one.
            SettingsWriter.update(backend, now -> Foundings.drawn(now, new SecureRandom()::nextLong));
        }
        BackupParts parts = BackupParts.gather(backend, audit, request.getWithoutQuorum());
        Directory directory = backend.directory();
        Collection<ShardQueries.Answer> answers = parts.declarations().values();
        List<AuditEntry> trail = parts.trail().getEntriesList();
        Settings.Builder settings = SettingsWriter.withAccess(
                        Generations.backedUp(backend.settings()),
                        access -> access.clearAudit().addAllAudit(trail))
                .toBuilder()
                .clearRestoredDeclarations()
                .clearRestoredOpeners()
                .addAllFormerPeers(backend.cluster().formerPeers());
        answers.forEach(
                answer -> settings.addAllRestoredDeclarations(answer.reply().getDeclarationsList())
                        .addAllRestoredOpeners(answer.reply().getOpenersList()));
        audit.note(who, "backup", parts.mayLack().isEmpty() ? "" : "without a quorum");
        ByteString bytes = settings.build().toByteString();
        Backup.Builder backup = Backup.newBuilder();
        return (parts.mayLack().isEmpty() ? backup : backup.setMayLack(parts.mayLack()))
                .setFormat(JsonFiles.FORMAT)
                .setWallMs(backend.wallMs())
                .addAllControllers(directory.members().stream()
                        .filter(member -> !directory.gone().contains(member.id()))
                        .map(MemberAddresses::toMessage)
                        .toList())
                .setShards(directory.shardCount())
                .setSettings(bytes)
                .setSettingsSha256(checksum(bytes))
                .build();
    }

    public static String checksum(ByteString settings) {
        return Hashing.sha256().hashBytes(settings.toByteArray()).toString();
    }

    /** A controller stops once it is out, and could not answer. */
    private void requireOther(ControllerId request) {
        if (request.getId() == backend.id()) {
            throw ApiException.conflict(
                    "controller " + backend.id() + " is running, and was sent this call; send it to another");
        }
    }

    private Empty done(Supplier<CompletableFuture<Directory>> change, String who, String action, String detail) {
        audit.around(who, action, detail, () -> {
            Directory before = backend.directory();
            Directory after = Backend.await(change.get());
            return !after.members().equals(before.members())
                    || !after.draining().equals(before.draining())
                    || !after.gone().equals(before.gone());
        });
        return Empty.getDefaultInstance();
    }
}
