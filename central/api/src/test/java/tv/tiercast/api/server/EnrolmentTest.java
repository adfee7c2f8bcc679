package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.enrol.HeardControllers;
import tv.tiercast.api.enrol.MachineKeys;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.CertificateRequest;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.JoinToken;
import tv.tiercast.api.model.MachineClaim;
import tv.tiercast.api.model.MachineFile;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.api.model.SiteMachine;
import tv.tiercast.api.setup.ClusterInit;
import tv.tiercast.api.setup.RestoreChoices;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.api.wire.JoinTokens;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.protocol.site.Topology;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.KeyPairs;
import tv.tiercast.runtime.keys.Revocation;
import tv.tiercast.runtime.real.RealPlatform;

class EnrolmentTest {
    private static ThreeControllers shared;

    @TempDir
    Path home;

    private ThreeControllers cluster = shared;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        shared = new ThreeControllers(folder);
    }

    @AfterAll
    static void stop() {
        shared.close();
    }

    @Test
    void eachMachineGetsOnlyItsOwnRolesAtItsOwnSite() {
        MachineKeys main = join("a", token(1, "main", ""));
        MachineKeys standby = join("b", token(1, "standby", ""));

        assertThat(main.roles()).containsExactly(Role.AGENT, Role.FORWARDER, Role.MONITOR, Role.RELAY);
        assertThat(main.roles())
                .allMatch(
                        role -> Credentials.load(main.folderOf(role)).identity().is(role, 1));
        assertThat(standby.roles()).containsExactly(Role.AGENT);
        assertThat(standby.sitePorts())
                .hasSize(3)
                .contains(cluster.members.get(2).siteAddress());
        Identity agent = agentOf(standby);
        assertThat(agent.name()).isEqualTo("site-1-standby-agent");
        assertThat(agent.sites()).hasToString("1");
        assertThat(Duration.between(agent.overdue(), agent.expires()))
                .isEqualTo(Duration.ofDays(30).dividedBy(4));
        assertThat(standby.refresh()).isFalse();
        assertThat(cluster.get("/v1/audit").body()).contains("tokens for standby at sites 1", "(site-1-standby)");
    }

    @Test
    void ofManyWhoShowOneTokenAtOnceOneEnrols() {
        String token = token(0, "raced", "");
        List<CompletableFuture<Throwable>> tries = IntStream.range(0, 9)
                .mapToObj(each -> CompletableFuture.supplyAsync(
                        () -> catchThrowable(() -> join("m" + each, token)), task -> new Thread(task).start()))
                .toList();

        assertThat(tries.stream().map(CompletableFuture::join))
                .filteredOn(failure -> failure != null)
                .hasSize(8)
                .allSatisfy(failure -> assertThat(failure).hasMessageContaining("has been used"));
    }

    @Test
    void anExpiredReplacedOrRevokedTokenGetsNothing() throws InterruptedException {
        String expired = token(0, "late", ", 'expires_in_s': 1");
        String replaced = token(0, "twice", "");
        String revoked = token(0, "twice", "");
        assertGetsNothing(replaced);
        change("revoke-tokens", 0, "twice");
        assertGetsNothing(revoked);
        ThreeControllers.await(
                () -> !cluster.get("/v1/enrolment?machine=late").body().contains("late"));
        assertGetsNothing(expired);
    }

    @Test
    void anAlteredTokenGetsNoOtherSiteOrRole() {
        String text = token(2, "standby", "");
        token(3, "standby", "");
        JoinToken.Builder wider = JoinTokens.parse(text).toBuilder();
        wider.getMachineBuilder().clearRoles().addRoles(SiteMachine.Node.FORWARDER);

        assertGetsNothing(
                JoinTokens.toText(JoinTokens.parse(text).toBuilder().setSite(3).build()));
        assertThatThrownBy(() -> join("a", JoinTokens.toText(wider.build())))
                .hasMessageContaining("a role that its token did not give");
        for (int length = 0; length < text.length(); length++) {
            String part = text.substring(0, length);
            assertThatThrownBy(() -> join("a", part)).hasMessageContaining("not a whole enrolment token");
        }
    }

    @Test
    void aMachinesPublicKeyAloneRenewsNothing() {
        join("a", token(0, "known", ""));
        ByteString claim = MachineClaim.newBuilder().setMachine("known").build().toByteString();
        CertificateRequest forged = CertificateRequest.newBuilder()
                .setClaim(claim)
                .setMachineKey(JsonFiles.read(home.resolve("a/enrolment.json"), MachineFile.newBuilder())
                        .getPublicKey())
                .setSignature(
                        ByteString.copyFrom(KeyPairs.sign(KeyPairs.generate().getPrivate(), claim.toByteArray())))
                .build();

        try (OperatorClient client = new OperatorClient(cluster.profile())) {
            assertThatThrownBy(() -> client.call(EnrolmentEndpoints.CERTIFICATES, forged))
                    .hasMessageContaining("not signed with the machine's key");
        }
    }

    @Test
    void anAlteredReceiptEnrolsNobody() throws Exception {
        MachineKeys keys = join("a", token(0, "liar", ""));
        Path path = home.resolve("a/enrolment.json");
        MachineFile.Builder file =
                JsonFiles.read(path, MachineFile.newBuilder()).setSite(1);
        MachineRecord moved = MachineRecord.parseFrom(file.getReceipt().getRecord()).toBuilder()
                .setSite(1)
                .build();
        file.getReceiptBuilder().setRecord(moved.toByteString());
        JsonFiles.write(path, file.build());

        assertThatThrownBy(keys::refresh).hasMessageContaining("not enrolled as site-1-liar");
    }

    @Test
    void anotherUsersKeysAreLeftAloneAndTheTokenIsNotSpent() throws Exception {
        Path file = Files.createDirectory(home.resolve("a")).resolve("enrolment.json");
        if (Files.getAttribute(home, "unix:uid").equals(0)) {
            Files.setAttribute(Files.createFile(file), "unix:uid", 65_534);
        } else {
            Files.createSymbolicLink(file, home.getRoot());
        }
        String token = token(0, "owned", "");

        assertThatThrownBy(() -> join("a", token)).hasMessageContaining("run this as that user");
        assertThat(join("b", token).machine()).isEqualTo("owned");
    }

    @Test
    void aMachineWhoseControllersAreAllGoneRenewsAtOneThatItsAgentHeardOf() throws Exception {
        MachineKeys keys = join("a", token(0, "left", ""));
        Path enrolment = home.resolve("a/enrolment.json");
        MachineFile.Builder file = JsonFiles.read(enrolment, MachineFile.newBuilder());
        ControllerAddresses heard = file.getControllers(0);
        file.clearControllers().addControllers(heard.toBuilder().setId(9).setApi(heard.getSites()));
        JsonFiles.write(enrolment, file.build());
        Files.writeString(keys.folderOf(Role.AGENT).resolve("controllers.txt"), "0 damaged text\n");
        assertThatThrownBy(keys::refresh).isInstanceOf(OperationFailedException.class);

        Topology.Builder topology = Topology.newBuilder();
        topology.addControllersBuilder()
                .setId(heard.getId())
                .setSiteAddress(heard.getSites())
                .setApiAddress(heard.getApi());
        new HeardControllers(keys.folderOf(Role.AGENT)).note(topology.build());

        keys.refresh();
        assertThat(keys.sitePorts()).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aStoppedMachineGetsNothingUntilItIsResumed() throws Exception {
        MachineKeys keys = join("a", token(0, "paused", ""));
        Path key = keys.folderOf(Role.AGENT).resolve(Credentials.KEY);
        Files.delete(key);

        assertThat(change("stop", 0, "paused")).contains("stopped");
        assertThatThrownBy(keys::refresh).hasMessageContaining("has stopped the renewals of site-0-paused");
        assertThat(key).doesNotExist();

        change("resume", 0, "paused");
        assertThat(keys.refresh()).isTrue();
        assertThat(agentOf(keys).name()).isEqualTo("site-0-paused-agent");
        assertThat(cluster.get("/v1/audit").body()).contains("enrolment stop", "enrolment resume");
    }

    @Test
    void noRenewalEscapesARevocationAndANewTokenDoes() throws Exception {
        MachineKeys stolen = join("a", token(0, "stolen", ""));
        Identity first = agentOf(stolen);
        Revocation revocation =
                cluster.keys.revokeEnrolled(first.name(), first.issued().plusSeconds(1));
        String next = token(0, "stolen", "");
        Thread.sleep(1_100);
        Files.delete(stolen.folderOf(Role.AGENT).resolve(Credentials.KEY));
        assertThat(stolen.refresh()).isTrue();

        revoke(revocation);
        assertThat(revocation.covers(agentOf(stolen))).isTrue();
        assertThatThrownBy(stolen::refresh).hasMessageContaining("are revoked");

        assertThat(revocation.covers(agentOf(join("b", next)))).isFalse();
        assertThatThrownBy(stolen::refresh).hasMessageContaining("another has taken its place");
    }

    @Test
    void aLostAnswerIsRepeatedAfterAFailoverButOnlyToItsOwner() throws Exception {
        try (ThreeControllers own = new ThreeControllers(home)) {
            cluster = own;
            JoinToken token = JoinTokens.parse(token(0, "main", ""));
            Path obstacle =
                    Files.createFile(Files.createDirectory(home.resolve("a")).resolve("relay"));
            String viaSecond = JoinTokens.toText(token.toBuilder()
                    .removeApiAddresses(0)
                    .removeApiAddresses(2)
                    .build());
            assertThatThrownBy(() -> join("a", viaSecond)).hasMessageContaining("relay");
            Files.delete(obstacle);
            own.stop(1);

            assertGetsNothing(JoinTokens.toText(token));
            Identity agent = agentOf(join("a", JoinTokens.toText(token)));

            own.stop(0);
            assertThat(agentOf(join("a", JoinTokens.toText(token) + "\r\n")))
                    .as("with no quorum")
                    .isEqualTo(agent);
        }
    }

    @Test
    void sitesLeaveAControllersEarlierOrRevokedIssuer() throws Exception {
        try (ThreeControllers own = new ThreeControllers(home)) {
            cluster = own;
            MachineKeys keys = join(
                    "a",
                    JoinTokens.toText(JoinTokens.parse(token(0, "main", "")).toBuilder()
                            .removeApiAddresses(0)
                            .removeApiAddresses(1)
                            .build()));
            own.keys.renew("controller-2", 1);
            ThreeControllers.await(keys::refresh);
            assertThat(own.keys
                            .revoke("controller-2", true)
                            .covers(agentOf(keys).issuer()))
                    .isFalse();

            revoke(own.keys.revoke("controller-2", false));
            assertThat(keys.refresh()).isTrue();
            assertThat(agentOf(keys).issuer().controller()).isNotEqualTo("controller-2");
        }
    }

    @Test
    void aRestoreRevivesNoTokenAndMachinesHandBackLaterEnrolments() throws Exception {
        try (ThreeControllers own = new ThreeControllers(home)) {
            cluster = own;
            MachineKeys earlier = join("a", token(0, "main", ""));
            String token = token(0, "standby", "");
            Path file = Files.writeString(
                    home.resolve("backup.json"), own.get("/v1/backup").body());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            MachineKeys later = join("b", token);
            MachineKeys replacement = join("c", token(0, "main", ""));

            own.start(
                    home.resolve("restored"),
                    (id, data) -> ClusterInit.restore(own.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));

            assertGetsNothing(token);
            assertThat(earlier.refresh()).isFalse();
            assertThat(later.refresh()).isFalse();
            try (RealPlatform agent = RealPlatform.start(Credentials.load(replacement.folderOf(Role.AGENT)))) {
                Loop loop = agent.newLoop("agent");
                own.members.forEach(member -> agent.network().dial(member.siteAddress(), loop, new Silent()));
                ThreeControllers.await(() -> IntStream.range(0, 3)
                        .noneMatch(id ->
                                own.guardOf(id).peersNamed("site-0-main-agent").isEmpty()));
                assertThatThrownBy(earlier::refresh).hasMessageContaining("another has taken its place");
                assertThat(replacement.refresh()).isFalse();
            }
            assertThatThrownBy(earlier::refresh).hasMessageContaining("another has taken its place");
            assertThat(own.get("/v1/enrolment").json().findValuesAsText("state"))
                    .containsExactly("enrolled", "enrolled");
        }
    }

    @Test
    void aStopAfterARestoreReachesTheMachinesThatAreHandedBackLater() throws Exception {
        try (ThreeControllers own = new ThreeControllers(home)) {
            cluster = own;
            join("a", token(0, "main", ""));
            Path file = Files.writeString(
                    home.resolve("backup.json"), own.get("/v1/backup").body());
            Backup backup = JsonFiles.read(file, Backup.newBuilder()).build();
            MachineKeys standby = join("b", token(0, "standby", ""));
            MachineKeys resumed = join("c", token(0, "spare", ""));
            MachineKeys alone = join("d", token(1, "main", ""));
            MachineKeys elsewhere = join("e", token(2, "main", ""));
            own.start(
                    home.resolve("restored"),
                    (id, data) -> ClusterInit.restore(own.keys.controllerKeys(id), data, backup, RestoreChoices.NONE));

            own.call("POST", "/v1/enrolment/stop", "{'sites': '0'}");
            change("resume", 0, "spare");
            change("stop", 1, "main");

            assertThatThrownBy(standby::refresh).hasMessageContaining("stopped the renewals");
            assertThatThrownBy(alone::refresh).hasMessageContaining("stopped the renewals");
            assertThat(resumed.refresh()).isFalse();
            assertThat(elsewhere.refresh()).isFalse();
        }
    }

    @Test
    void oneRevocationCoversEveryNodeOfAMachineAndNoOther() {
        MachineKeys main = join("a", token(3, "main", ""));
        Identity other = agentOf(join("b", token(3, "main2", "")));
        Revocation revocation =
                cluster.keys.revokeEnrolled("site-3-main", other.issued().plusSeconds(2));

        revoke(revocation);

        assertThat(main.roles())
                .allMatch(role ->
                        revocation.covers(Credentials.load(main.folderOf(role)).identity()));
        assertThat(revocation.covers(other)).isFalse();
        assertThatThrownBy(main::refresh).hasMessageContaining("are revoked");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            tokens | {}                                                    | give 'sites'
            tokens | {'sites': '0-9'}                                      | there is no site 4
            tokens | {'sites': '0', 'machines': [{'name': '../x'}]}        | a machine's name is
            tokens | {'sites': '0', 'machines': [{'name': 'router'}]}      | needs roles
            tokens | {'sites': '0', 'expires_in_s': 9999999}               | to 30 days
            tokens | {'sites': '0', 'certificates_last_s': 1}              | from 20 s to 90 days
            stop   | {}                                                    | give 'sites'
            stop   | {'sites': '0', 'machine': 'nobody'}                   | no machine 'nobody' at sites 0
            """)
    void aWrongCallNamesItsCause(String call, String body, String cause) {
        assertThat(cluster.call("POST", "/v1/enrolment/" + call, body)
                        .json()
                        .path("error")
                        .asText())
                .contains(cause);
    }

    private String token(int site, String machine, String more) {
        String roles = machine.matches("main|standby") ? "" : ", 'roles': ['agent']";
        String body = "{'sites': '%d', 'machines': [{'name': '%s'%s}]%s}".formatted(site, machine, roles, more);
        return cluster.call("POST", "/v1/enrolment/tokens", body)
                .json()
                .at("/tokens/0/token")
                .asText();
    }

    private String change(String verb, int site, String machine) {
        return cluster.call(
                        "POST", "/v1/enrolment/" + verb, "{'sites': '%d', 'machine': '%s'}".formatted(site, machine))
                .body();
    }

    private void revoke(Revocation revocation) {
        assertThat(cluster.call("POST", "/v1/revocations", "{'revocation': '" + revocation.toText() + "'}")
                        .status())
                .isEqualTo(200);
    }

    private MachineKeys join(String folder, String token) {
        return MachineKeys.join(home.resolve(folder), token);
    }

    private void assertGetsNothing(String token) {
        assertThatThrownBy(() -> join("stranger", token))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("has been used, has expired");
        assertThat(home.resolve("stranger/agent")).doesNotExist();
    }

    private static Identity agentOf(MachineKeys keys) {
        return Credentials.load(keys.folderOf(Role.AGENT)).identity();
    }

    private static final class Silent implements LinkHandler {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, byte[] frame) {}

        @Override
        public void onClose(Link link) {}
    }
}
