package tv.tiercast.cli.operate;

import com.google.common.primitives.Ints;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.SignedRevocation;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.Endpoints;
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
    @Parameters(paramLabel = "NAME", description = "The node, as 'keys list' names it.")
    private String name;

    @Option(
            names = "--keys",
            paramLabel = "DIR",
            description = "The folder that 'keys create' made. Default: the profile's folder.")
    private @Nullable Path keys;

    @Option(names = "--keep-newest", description = "Spare the certificate that is in that folder now.")
    private boolean keepNewest;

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
        Revocation revocation = clusterKeys.revoke(name, keepNewest);
        SignedRevocation request =
                SignedRevocation.newBuilder().setRevocation(revocation.toText()).build();
        RevocationList revoked = client.call(Endpoints.REVOCATION_ADD, request);
        clusterKeys.profiles().forEach(file -> noteIn(file, revoked));
        noteIn(cluster.file(), revoked);
        return show(revoked, (all, screen) -> {
            screen.line("Revoked the certificates of " + name + " issued before " + revocation.issuedBefore() + ".");
            if (!keepNewest) {
                screen.line("To bring it back: tiercast keys renew " + folder + " " + name);
            }
            screen.line("A thief of any key but a monitor's can have read ticket keys: rotate those too.");
            if (revocation.name().startsWith("controller-")) {
                screen.line(
                        "This profile and those in " + folder + " send it no more tokens. Replace all other profiles"
                                + " with 'tiercast access grant NAME --profile FILE', and revoke the old tokens.");
            }
        });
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
