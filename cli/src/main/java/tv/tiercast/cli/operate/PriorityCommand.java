package tv.tiercast.cli.operate;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.PriorityOutcome;
import tv.tiercast.api.model.PriorityOverride;
import tv.tiercast.api.model.PriorityOverrideList;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "priority",
        description = {
            "Changes or revokes one viewer's priority, or ends its session.",
            "",
            "It overrides all of the viewer's tickets for the site, old and new, until it is cleared. Without a viewer,"
                    + " it lists the site's overrides."
        })
public final class PriorityCommand extends ClientCommand {
    private static final int MOST_TRIES = 10;

    /** What may be ruled. */
    enum Ruling {
        CRITICAL,
        PREMIUM,
        STANDARD,
        BASIC,
        REVOKE,
        STOP,
        CLEAR
    }

    @Parameters(index = "0", arity = "0..1", paramLabel = "VIEWER", description = "The viewer's number.")
    private @Nullable Long viewer;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "RULING",
            description =
                    "critical, premium, standard or basic; revoke, to let it only watch on, as basic; stop, to end its session"
                            + " and refuse it another; or clear, to let its tickets count again.")
    private @Nullable Ruling ruling;

    @Option(names = "--site", required = true, paramLabel = "ID", description = "The site's number or name.")
    private String site;

    @Override
    int run(OperatorClient client) {
        if (viewer == null) {
            return list(client);
        }
        if (ruling == null) {
            throw new BadInputException(
                    "after the viewer, give critical, premium, standard, basic, revoke, stop or clear");
        }
        if (ruling == Ruling.CLEAR) {
            ViewerRequest.Builder cleared =
                    ViewerRequest.newBuilder().setSite(site).setViewer(viewer);
            return show(
                    inTurn(turn -> client.call(
                            Endpoints.PRIORITY_CLEAR, cleared.setTurn(turn).build())),
                    (outcome, screen) -> screen.line("Cleared: the viewer's tickets count again, old ones too"
                            + (outcome.getState() == PriorityOutcome.State.PENDING
                                    ? ", once the site has applied it."
                                    : ".")));
        }
        PriorityOverride request = PriorityOverride.newBuilder()
                .setSite(site)
                .setViewer(viewer)
                .setRevoked(ruling == Ruling.REVOKE)
                .setStopped(ruling == Ruling.STOP)
                .setPriority(
                        ruling == Ruling.REVOKE || ruling == Ruling.STOP
                                ? Priority.BASIC
                                : Priority.valueOf(ruling.name()))
                .build();
        return show(
                inTurn(turn -> client.call(
                        Endpoints.PRIORITY_SET,
                        request.toBuilder().setTurn(turn).build())),
                (outcome, screen) -> screen.line(words(outcome)));
    }

    /** The first call only learns the site's turn, with which no late copy can undo a later ruling. */
    private static PriorityOutcome inTurn(Function<String, PriorityOutcome> call) {
        PriorityOutcome outcome = call.apply("unknown");
        for (int tries = 0; outcome.hasTurn(); tries++) {
            if (tries == MOST_TRIES) {
                throw new OperationFailedException(
                        "nothing was changed, since others keep changing the site's overrides");
            }
            outcome = call.apply(outcome.getTurn());
        }
        return outcome;
    }

    private int list(OperatorClient client) {
        return show(
                client.call(
                        Endpoints.PRIORITIES,
                        SiteRequest.newBuilder().setSite(site).build()),
                PriorityCommand::print);
    }

    private static void print(PriorityOverrideList list, Screen screen) {
        screen.table(
                "VIEWER|PRIORITY",
                list.getOverridesList(),
                each -> List.of(
                        Long.toString(each.getViewer()),
                        each.getStopped()
                                ? "stopped"
                                : each.getRevoked() ? "revoked" : Screen.words(each.getPriority())));
        if (list.getUnreported()) {
            screen.line("The site has yet to report, and may hold others.");
        }
    }

    private static String words(PriorityOutcome outcome) {
        return switch (outcome.getState()) {
            case IN_FORCE -> "In force.";
            case NOT_WATCHING -> "Saved. The viewer is not watching at this site now.";
            default -> "Saved, and pending: the site applies it as soon as it can.";
        };
    }
}
