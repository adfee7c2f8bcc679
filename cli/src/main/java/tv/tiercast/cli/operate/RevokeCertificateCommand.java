package tv.tiercast.cli.operate;

import com.google.common.primitives.Ints;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ListedMachine;
import tv.tiercast.api.model.MachineChoice;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.SignedRevocation;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Revocation;

@Command(
        name = "revoke-certificate",
        description = {
            "Revokes every certificate that a node has had, and closes its links. It cannot be undone.",
            "",
            "The node is out until 'keys renew' gives it another. To keep it running, renew it first, copy the new"
                    + " keys to it, and revoke with --keep-newest."
        })
final class RevokeCertificateCommand extends ClientCommand {
    private static final String ROTATE =
            "A thief of any key but a monitor's can have read ticket keys: rotate those too.";

    /** A node's name stands for its machine, which could otherwise get that node a new certificate. */
    private static final Pattern MACHINE =
            Pattern.compile("site-(\\d{1,5})-([a-z0-9]+)(-(agent|forwarder|monitor|relay))?");

    @Parameters(
            paramLabel = "NAME",
            description = "The node, as 'keys list' names it, or a whole machine of 'enrolment list'.")
    private String name;

    @Option(
            names = "--keys",
            paramLabel = "DIR",
            description = "The folder that 'keys create' made. Default: the profile's folder.")
    private @Nullable Path keys;

    @Option(
            names = "--keep-newest",
            description = "Spare the certificate that is in that folder now, or a machine's present enrolment.")
    private boolean keepNewest;

    @Option(names = "--unlisted", description = "NAME is a machine that 'enrolment list' has lost, as after a restore.")
    private boolean unlisted;

    /** A controller that is shut out could not answer. */
    @Override
    OperatorClient connect() {
        ClientProfile all = ClientProfile.load(cluster.file());
        Integer controller =
                name.startsWith("controller-") ? Ints.tryParse(name.replaceAll("controller-|/", "")) : null;
        return new OperatorClient(
                controller == null || all.contents().getControllersCount() == 1 ? all : all.without(controller));
    }

    @Override
    int run(OperatorClient client) {
        Path folder = keys != null ? keys : cluster.file().toAbsolutePath().resolveSibling("");
        ClusterKeys clusterKeys = ClusterKeys.open(folder);
        Matcher machine = MACHINE.matcher(name);
        if (machine.matches() && !Files.isDirectory(folder.resolve(name))) {
            return revokeMachine(client, clusterKeys, Integer.parseInt(machine.group(1)), machine.group(2));
        }
        Revocation revocation = clusterKeys.revoke(name, keepNewest);
        RevocationList revoked = send(client, revocation);
        clusterKeys.profiles().forEach(file -> noteIn(file, revoked));
        noteIn(cluster.file(), revoked);
        return show(revoked, (all, screen) -> {
            screen.line("Revoked the certificates of " + name + " issued before " + revocation.issuedBefore() + ".");
            if (!keepNewest) {
                screen.line("To bring it back: tiercast keys renew " + folder + " " + name);
            }
            screen.line(ROTATE);
            if (revocation.name().startsWith("controller-")) {
                screen.line(
                        "This profile and those in " + folder + " send it no more tokens. Replace all other profiles"
                                + " with 'tiercast access grant NAME --profile FILE', and revoke the old tokens.");
            }
        });
    }

    private int revokeMachine(OperatorClient client, ClusterKeys clusterKeys, int site, String machine) {
        String fullName = SiteMachines.fullName(site, machine);
        long enrolledMs = client
                .call(
                        EnrolmentEndpoints.LIST,
                        MachineChoice.newBuilder().setMachine(machine).build())
                .getMachinesList()
                .stream()
                .filter(each -> each.getSite() == site)
                .mapToLong(ListedMachine::getEnrolledWallMs)
                .findFirst()
                .orElse(0);
        if (enrolledMs == 0 && (keepNewest || !unlisted)) {
            throw new BadInputException("neither 'keys list' nor 'enrolment list' has '" + name
                    + "' as enrolled. If the cluster has lost its enrolment,"
                    + " give --unlisted, without --keep-newest");
        }
        // A restored cluster may not know of the last enrolment.
        long beforeMs = keepNewest ? enrolledMs : Math.max(enrolledMs, System.currentTimeMillis()) + 1000;
        Instant before = Instant.ofEpochSecond(beforeMs / 1000);
        RevocationList revoked = send(client, clusterKeys.revokeEnrolled(fullName, before));
        return show(
                revoked,
                (all, screen) -> screen.line("Revoked the certificates of every node of " + fullName
                                + (keepNewest
                                        ? " from before its present enrolment."
                                        : ". A new token from 'tiercast enrolment tokens' brings it back."))
                        .line(ROTATE));
    }

    private static RevocationList send(OperatorClient client, Revocation revocation) {
        return client.call(
                Endpoints.REVOCATION_ADD,
                SignedRevocation.newBuilder().setRevocation(revocation.toText()).build());
    }

    private static void noteIn(Path file, RevocationList revoked) {
        ClientProfile profile = ClientProfile.load(file);
        ClientProfile warned = profile.distrusting(revoked);
        try {
            if (!warned.equals(profile)) {
                warned.save(file);
            }
        } catch (UncheckedIOException e) {
            throw new OperationFailedException(
                    "the certificates are revoked, but " + file + " still trusts them, as it cannot be written: "
                            + e.getMessage(),
                    e);
        }
    }

    @Command(name = "revocations", description = "Lists the nodes whose earlier certificates are revoked.")
    static final class Listing extends ClientCommand {
        @Override
        int run(OperatorClient client) {
            return show(
                    client.call(Endpoints.REVOCATIONS),
                    (list, screen) -> screen.table(
                            "NAME|REVOKED IF ISSUED BEFORE",
                            list.getRevokedList(),
                            each -> List.of(each.getName(), Instant.ofEpochMilli(each.getIssuedBeforeWallMs()))));
        }
    }
}
