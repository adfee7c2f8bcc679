package tv.tiercast.cli.operate;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.TicketKeyId;
import tv.tiercast.api.model.TicketKeyList;
import tv.tiercast.api.model.Token;
import tv.tiercast.api.model.TokenList;
import tv.tiercast.api.model.TokenName;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.SecretFiles;

@Command(
        name = "access",
        description = "Manages API tokens, revoked certificates and the keys behind viewers' tickets.",
        subcommands = {
            AccessCommand.Show.class,
            AccessCommand.Grant.class,
            AccessCommand.Revoke.class,
            RevokeCertificateCommand.class,
            RevokeCertificateCommand.Listing.class,
            AccessCommand.Rotate.class,
            AccessCommand.Retire.class,
            AccessCommand.TrustRetired.class
        })
public final class AccessCommand {
    private AccessCommand() {}

    @Command(name = "tokens", description = "Lists the API's tokens.")
    static final class Show extends ClientCommand {
        @Override
        int run(OperatorClient client) {
            return show(client.call(Endpoints.TOKENS), AccessCommand::printTokens);
        }
    }

    /** At most one of these. */
    static final class Powers {
        @Option(names = "--operator", description = "Let it do anything.")
        private boolean operator;

        @Option(names = "--poller", description = "Let it push link readings, and nothing else.")
        private boolean poller;

        @Option(
                names = "--subscriber-system",
                description = "Let it issue tickets and set viewers' priorities, and nothing else.")
        private boolean subscriberSystem;

        @Option(names = "--viewing-history", description = "Let it also read what single viewers have watched.")
        private boolean viewingHistory;

        Role role() {
            if (viewingHistory) {
                return Role.VIEWING_HISTORY;
            }
            if (poller || subscriberSystem) {
                return poller ? Role.POLLER : Role.SUBSCRIBER_SYSTEM;
            }
            return operator ? Role.OPERATOR : Role.READ_ONLY;
        }
    }

    @Command(name = "grant", description = "Makes an API token, read-only by default. It is shown this once.")
    static final class Grant extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "Who will hold it. The audit trail shows this name.")
        private String name;

        @ArgGroup
        private Powers powers = new Powers();

        @Option(
                names = "--profile",
                paramLabel = "FILE",
                description = "Write a cluster profile with the token, and do not print it.")
        private @Nullable Path profile;

        @Override
        int run(OperatorClient client) {
            Token request =
                    Token.newBuilder().setName(name).setRole(powers.role()).build();
            if (profile == null) {
                return show(
                        client.call(Endpoints.TOKEN_ADD, request), (token, screen) -> screen.line(token.getToken()));
            }
            SecretFiles.requireWritable(profile);
            ClientProfile own = ClientProfile.load(cluster.file()).distrusting(client.call(Endpoints.REVOCATIONS));
            Token made = client.call(Endpoints.TOKEN_ADD, request);
            try {
                own.withToken(made.getToken()).save(profile);
            } catch (UncheckedIOException e) {
                throw new OperationFailedException(
                        "the token was made, but is lost; revoke it with 'tiercast access revoke " + name + "'. "
                                + profile + " cannot be written: " + e.getMessage(),
                        e);
            }
            return show(request, (token, screen) -> screen.line("Wrote " + profile));
        }
    }

    @Command(name = "revoke", description = "Revokes an API token.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        int run(OperatorClient client) {
            return show(
                    client.call(
                            Endpoints.TOKEN_REVOKE,
                            TokenName.newBuilder().setName(name).build()),
                    (left, screen) -> {
                        printTokens(left, screen);
                        if (left.getUnheardCount() > 0) {
                            screen.gap()
                                    .line("Controllers " + left.getUnheardList()
                                            + " have not heard of it. They refuse the token"
                                            + " too, unless their key folders have it.");
                        }
                    });
        }
    }

    @Command(
            name = "rotate-ticket-key",
            description = "Makes a new key for tickets. Earlier tickets stay valid until their key is retired.")
    static final class Rotate extends ClientCommand {
        @Override
        int run(OperatorClient client) {
            return show(client.call(Endpoints.TICKET_KEY_ADD), AccessCommand::printKeys);
        }
    }

    @Command(name = "retire-ticket-key", description = "Stops accepting the tickets of an earlier key.")
    static final class Retire extends ClientCommand {
        @Parameters(paramLabel = "KEY", description = "The key's number.")
        private Integer id;

        @Override
        int run(OperatorClient client) {
            return show(
                    client.call(
                            Endpoints.TICKET_KEY_RETIRE,
                            TicketKeyId.newBuilder().setId(id).build()),
                    AccessCommand::printKeys);
        }
    }

    @Command(
            name = "trust-retired-keys",
            description = {
                "Believes for a minute what sites hand back under retired ticket keys.",
                "Run it if 'agent_refused' asks for it after a restore or a recovery. First revoke the certificate"
                        + " of any agent that was stolen. Tickets of retired keys stay void."
            })
    static final class TrustRetired extends ClientCommand {
        @Override
        int run(OperatorClient client) {
            return show(
                    client.call(Endpoints.RETIRED_KEYS_TRUST),
                    (keys, screen) -> screen.line("Sites that report in the next minute are believed under retired"
                            + " keys too. Run this again if another is refused later."));
        }
    }

    private static void printTokens(TokenList list, Screen screen) {
        screen.table(
                "NAME|ROLE", list.getTokensList(), token -> List.of(token.getName(), Screen.words(token.getRole())));
    }

    private static void printKeys(TicketKeyList keys, Screen screen) {
        screen.line("New tickets come from key " + keys.getIds(keys.getIdsCount() - 1) + ". Tickets of keys "
                + keys.getIdsList() + " are accepted.");
    }
}
