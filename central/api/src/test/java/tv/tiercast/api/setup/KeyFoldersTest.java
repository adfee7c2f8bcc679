package tv.tiercast.api.setup;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;

/** Nodes' folders that are copies, or that an interrupted command has left behind. */
class KeyFoldersTest {
    private static final Member FIRST = MemberAddresses.parse(0, "a:7400");

    @TempDir
    Path folder;

    private ClusterKeys keys;

    @BeforeEach
    void create() {
        keys = ClusterKeys.create(folder, List.of(FIRST));
    }

    @Test
    void aRemovedControllersNumberIsNotGivenAgainOnceItsFolderIsGone() throws IOException {
        Path second = keys.enrolController(MemberAddresses.parse(keys.unusedId(List.of(FIRST)), "b:7400"));
        MoreFiles.deleteRecursively(second);

        assertThat(second).hasFileName("controller-1");
        assertThat(keys.unusedId(List.of(FIRST))).isEqualTo(2);
    }

    @Test
    void enrollingANameAgainReplacesItsKeysOnlyIfAsked() {
        Path north = enrol("2");
        Identity agent = Credentials.load(north).identity();
        Identity monitor = new Identity(Identity.Role.MONITOR, "north", SiteSet.parse("7"));

        assertThatThrownBy(() -> keys.enrol(monitor, List.of(), 1, false))
                .hasMessageContainingAll("keys renew", "--replace");
        assertThat(Credentials.load(north).identity()).isEqualTo(agent);
        keys.enrol(monitor, List.of(), 1, true);
        assertThat(Credentials.load(north).identity().role()).isEqualTo(Identity.Role.MONITOR);
    }

    @Test
    void aCopyIsNoNode() throws IOException {
        Files.move(enrol("0-9"), folder.resolve("north.old"));
        Path north = enrol("1");

        assertThatThrownBy(() -> keys.revoke("north.old", false)).hasMessageContaining("a certificate of 'north'");
        assertThatThrownBy(() -> keys.renew("north.old", 1)).hasMessageContaining("a certificate of 'north'");
        assertThat(Credentials.load(north).identity().sites()).isEqualTo(SiteSet.parse("1"));
        List<String> warnings = new ArrayList<>();
        assertThat(keys.nodes(warnings::add)).extracting(Identity::name).containsExactly("controller-0", "north");
        assertThat(warnings).singleElement().asString().contains("north.old");
        assertThat(keys.revoke("north/", true).name()).isEqualTo("north");
    }

    @Test
    void aRenewalMendsHalfARenewalAndUntilThenNoCertificateIsSpared() throws IOException {
        Path north = enrol("1");
        Files.copy(keys.controllerKeys(0).resolve("key.pem"), north.resolve("key.pem"), REPLACE_EXISTING);

        assertThat(keys.damage("north")).contains("is not the key of", "keys renew");
        assertThatThrownBy(() -> keys.revoke("north", true)).hasMessageContaining("keys renew");
        keys.renew("north", 1);

        assertThat(Credentials.load(north).identity().sites()).isEqualTo(SiteSet.parse("1"));
    }

    @Test
    void aControllerIsEnrolledAgainOnlyIfItsFolderIsNotWhole() throws IOException {
        Path own = keys.controllerKeys(0);
        Identity first = Credentials.load(own).identity();
        assertThat(Credentials.load(keys.enrolController(FIRST)).identity()).isEqualTo(first);

        Files.delete(own.resolve("cert.pem"));

        assertThat(Credentials.load(keys.enrolController(FIRST)).identity().name())
                .isEqualTo(first.name());
        assertThat(own.resolve(ClusterKeys.FOUNDING)).exists();
    }

    private Path enrol(String sites) {
        return keys.enrol(Identity.Role.AGENT, "north", SiteSet.parse(sites), List.of());
    }
}
