package tv.tiercast.cli.operate;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;

@Command(
        name = "ticket",
        description = {
            "Issues a viewer's ticket.",
            "",
            "Prints the ticket alone, so that scripts can take it; the agent's address goes to standard error."
        })
public final class TicketCommand extends ClientCommand {
    /** The protocol's priorities, without the constants that protobuf adds. */
    enum Rank {
        CRITICAL,
        PREMIUM,
        STANDARD,
        BASIC
    }

    @Parameters(paramLabel = "VIEWER", description = "The viewer's number, from 1 to 2^53 - 1.")
    private Long viewer;

    @Option(names = "--site", required = true, paramLabel = "ID", description = "Its site's number or name.")
    private String site;

    @Option(
            names = "--priority",
            paramLabel = "P",
            defaultValue = "standard",
            description = "critical, premium, standard or basic.")
    private Rank priority;

    @Option(
            names = "--for",
            paramLabel = "TIME",
            description = "Expire after this long, such as 12h or 30d. Default: when its key is retired.")
    private @Nullable String lasts;

    @Option(
            names = "--port",
            paramLabel = "NAME",
            description = "Its port, such as pon3/home17. Screens with the same one share a line.")
    private @Nullable String port;

    @Override
    int run(OperatorClient client) {
        TicketRequest request = TicketRequest.newBuilder()
                .setViewer(viewer)
                .setSite(site)
                .setPort(port == null ? "" : port)
                .setPriority(Priority.valueOf(priority.name()))
                .setExpiresInS(Durations.seconds(lasts))
                .build();
        return show(client.call(Endpoints.TICKET, request), (issued, screen) -> {
            progress(
                    issued.getAgent().isEmpty()
                            ? "No agent is known for the site."
                            : "The site's agent is at " + issued.getAgent());
            if (!issued.getStandby().isEmpty()) {
                spec.commandLine().getErr().println("Its standby is at " + issued.getStandby());
            }
            if (Priorities.isValid(issued.getPriority()) && issued.getPriority() != request.getPriority()) {
                progress("An override makes this viewer " + Screen.words(issued.getPriority())
                        + "; see 'tiercast priority'.");
            }
            screen.line(issued.getTicket());
        });
    }
}
