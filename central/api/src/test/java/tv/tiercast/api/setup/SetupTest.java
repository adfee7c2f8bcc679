package tv.tiercast.api.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.service.MembershipCalls;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;

class SetupTest {
    private static final List<Member> THREE = List.of(
            MemberAddresses.parse(0, "a:7400"),
            MemberAddresses.parse(1, "b:7400"),
            MemberAddresses.parse(2, "b:7500,7600,7700"));

    @TempDir
    Path folder;

    @Test
    void aZoneMayPrecedeTheAddressesAndSurvivesTheApi() {
        Member zoned = MemberAddresses.parse(2, "north=b:7500,7600,7700");
        assertThat(zoned).isEqualTo(THREE.get(2).inZone("north"));
        assertThat(MemberAddresses.of(MemberAddresses.toMessage(zoned))).isEqualTo(zoned);
        assertThat(MemberAddresses.toMessage(THREE.get(2)).hasZone()).isFalse();
    }

    @Test
    void secretsAreForTheirOwnerAloneAndControllersGetNoToken() throws IOException {
        ClusterKeys keys = ClusterKeys.create(folder, THREE);
        ClientProfile profile = ClientProfile.load(keys.profile());
        assertThat(profile.toString()).isEqualTo("[https://a:7402, https://b:7402, https://b:7700]");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keys.profile())))
                .isEqualTo("rw-------");
        assertThat(Files.readString(keys.controllerKeys(0).resolve(ClusterKeys.FOUNDING)))
                .doesNotContain(profile.contents().getToken());
        assertThat(keys.nodes(Assertions::fail))
                .extracting(Identity::name)
                .containsExactly("controller-0", "controller-1", "controller-2");
    }

    @Test
    void aFoundingHasNoFieldThatTheLastReleaseRefuses() throws IOException {
        ClusterKeys keys = ClusterKeys.create(folder, THREE);
        assertThat(Files.readString(keys.controllerKeys(0).resolve(ClusterKeys.FOUNDING)))
                .contains("sha256")
                .doesNotContain("kept");
    }

    @Test
    void nothingThatExistsIsOverwritten() {
        ClusterKeys keys = ClusterKeys.create(folder, THREE);
        ClientProfile profile = ClientProfile.load(keys.profile());
        assertThatThrownBy(() -> ClusterKeys.create(folder, THREE)).hasMessageContaining("already holds an authority");
        assertThat(ClientProfile.load(keys.profile())).isEqualTo(profile);
        for (String name : List.of("ca", "..", "../out", "")) {
            assertThatThrownBy(() -> keys.enrol(Identity.Role.AGENT, name, SiteSet.ALL, List.of()))
                    .isInstanceOf(BadInputException.class);
        }
        Runnable init = () -> ClusterInit.init(keys.controllerKeys(0), folder.resolve("data"), 3, BuiltIn.network(1));
        init.run();
        assertThatThrownBy(init::run).isInstanceOf(BadInputException.class).hasMessageContaining("data");
    }

    @Test
    void controllersWhosePortsOverlapAreRefused() {
        assertThatThrownBy(() -> ClusterKeys.create(
                        folder, List.of(MemberAddresses.parse(0, "a:7400"), MemberAddresses.parse(1, "a:7401"))))
                .hasMessageContaining("a:7401 is used twice");
    }

    @Test
    void anUnknownFormatAndADamagedBackupAreRefused() throws IOException {
        Path future = Files.writeString(folder.resolve("future.json"), "{\"format\": 2, \"novel\": true}");
        assertThatThrownBy(() -> ClientProfile.load(future))
                .hasMessageContaining("has format 2; this version reads format 1");
        Backup altered = Backup.newBuilder()
                .setSettings(Settings.newBuilder().setRevision(3).build().toByteString())
                .setSettingsSha256(MembershipCalls.checksum(ByteString.EMPTY))
                .build();
        assertThatThrownBy(() -> ClusterInit.restore(folder, folder.resolve("data"), altered, RestoreChoices.NONE))
                .hasMessageContaining("the backup is damaged");
    }

    @Test
    void aRestoreCannotLeaveOutAControllerThatTheBackupLacks() {
        Backup.Builder backup = Backup.newBuilder().setSettingsSha256(MembershipCalls.checksum(ByteString.EMPTY));
        backup.addControllersBuilder().setId(0);
        assertThatThrownBy(() -> ClusterInit.restore(
                        folder,
                        folder.resolve("data"),
                        backup.build(),
                        new RestoreChoices(List.of(7), List.of(), List.of())))
                .hasMessage("the backup has no controller 7; it has [0]");
    }
}
