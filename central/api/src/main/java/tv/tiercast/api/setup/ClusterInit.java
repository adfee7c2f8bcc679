package tv.tiercast.api.setup;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.Founding;
import tv.tiercast.api.service.MembershipCalls;
import tv.tiercast.api.service.RestoredAccess;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.config.network.NetworkCheck;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.restore.Foundings;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

/** Creates a founding controller's data folder. Nothing else ever starts a new cluster. */
public final class ClusterInit {
    private ClusterInit() {}

    /** Every founder needs the same shard count and network. Returns the founders. */
    public static List<Member> init(Path controllerKeys, Path data, int shards, NetworkConfig network) {
        Founding founding = foundingIn(controllerKeys);
        create(
                controllerKeys,
                data,
                founding.getControllersList(),
                shards,
                Foundings.due(first(controllerKeys, founding, network)));
        return founding.getControllersList().stream().map(MemberAddresses::of).toList();
    }

    /** Founds a cluster with a backup's settings and budgets. It then adopts the ledgers that the sites hold. */
    public static Settings restore(Path controllerKeys, Path data, Backup backup, RestoreChoices choices) {
        Settings settings;
        try {
            settings = Settings.parseFrom(backup.getSettings());
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("the backup is damaged: " + e.getMessage(), e);
        }
        if (!MembershipCalls.checksum(backup.getSettings()).equals(backup.getSettingsSha256())) {
            throw new BadInputException("the backup is damaged: its settings do not match their checksum");
        }
        return createRestored(controllerKeys, data, backup, Generations.restored(settings), choices);
    }

    /** The same without a backup. The network says which sites to wait for, and stands only where none holds another. */
    public static Settings restore(
            Path controllerKeys, Path data, int shards, NetworkConfig network, RestoreChoices choices) {
        if (network.getSitesCount() == 0) {
            throw new BadInputException("the network has no sites, so none could hand anything back");
        }
        Founding founding = foundingIn(controllerKeys);
        Backup layout = Backup.newBuilder()
                .addAllControllers(founding.getControllersList())
                .setShards(shards)
                .build();
        return createRestored(
                controllerKeys,
                data,
                layout,
                Generations.restoredFromFile(first(controllerKeys, founding, network)),
                choices);
    }

    private static Settings createRestored(
            Path controllerKeys, Path data, Backup backup, Settings settings, RestoreChoices choices) {
        List<Integer> ids = backup.getControllersList().stream()
                .map(ControllerAddresses::getId)
                .toList();
        for (int id : choices.without()) {
            if (!ids.contains(id)) {
                throw new BadInputException("the backup has no controller " + id + "; it has " + ids);
            }
        }
        Settings.Builder restored =
                RestoredAccess.of(settings, backup.getWallMs(), choices.revokedTokens(), choices.keptTokens())
                        .toBuilder();
        List<ControllerAddresses> kept = new ArrayList<>();
        for (ControllerAddresses controller : backup.getControllersList()) {
            if (choices.without().contains(controller.getId())) {
                restored.addFormerPeers(controller.getPeers());
            } else {
                kept.add(controller);
            }
        }
        create(controllerKeys, data, kept, backup.getShards(), restored.build());
        return restored.build();
    }

    private static Founding foundingIn(Path controllerKeys) {
        Path file = controllerKeys.resolve(ClusterKeys.FOUNDING);
        if (!Files.exists(file)) {
            throw new BadInputException(controllerKeys + " is not a founding controller's key folder, such as the"
                    + " controller-0 that 'tiercast keys create' makes. A controller added later needs no init");
        }
        return JsonFiles.read(file, Founding.newBuilder()).build();
    }

    private static Settings first(Path controllerKeys, Founding founding, NetworkConfig network) {
        NetworkCheck.check(network);
        return SettingsEdits.first(
                network,
                MasterKeys.newest(MasterKeys.read(controllerKeys.resolve(MasterKeys.FILE_NAME))),
                Access.newBuilder()
                        .addAllTokens(founding.getTokensList())
                        .build()
                        .toByteString());
    }

    /** Null if the folder has none that can be read. A running cluster does not need it. */
    public static @Nullable TicketKey foundingKey(Path controllerKeys) {
        try {
            return MasterKeys.newest(MasterKeys.read(controllerKeys.resolve(MasterKeys.FILE_NAME)));
        } catch (BadInputException e) {
            return null;
        }
    }

    /** The number in the name on a controller's certificate. */
    public static int controllerId(Path controllerKeys, Credentials loaded) {
        Identity identity = loaded.identity();
        if (identity.role() != Identity.Role.CONTROLLER || !identity.name().matches("controller-\\d{1,4}")) {
            throw new BadInputException(
                    controllerKeys + " holds the keys of " + identity.name() + ", not a controller's");
        }
        return Integer.parseInt(identity.name().substring("controller-".length()));
    }

    private static void create(
            Path controllerKeys, Path data, List<ControllerAddresses> controllers, int shards, Settings first) {
        List<Member> members = controllers.stream().map(MemberAddresses::of).toList();
        try (RealPlatform platform = RealPlatform.withoutLinks()) {
            ControllerNode.create(
                    platform,
                    data,
                    controllerId(controllerKeys, Credentials.load(controllerKeys)),
                    members,
                    shards,
                    first);
        }
    }
}
