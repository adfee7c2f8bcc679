package tv.tiercast.cli.operate;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.IssuedTickets;
import tv.tiercast.api.model.TicketBatch;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.service.TicketCalls;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.config.table.TicketTable;
import tv.tiercast.config.table.TicketTable.Holder;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "ticket",
        description = {
            "Issues a viewer's ticket, or a table of them.",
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

    @Parameters(arity = "0..1", paramLabel = "VIEWER", description = "The viewer's number, from 1 to 2^53 - 1.")
    private @Nullable Long viewer;

    @Option(names = "--site", paramLabel = "ID", description = "Its site's number or name.")
    private @Nullable String site;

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

    @Option(
            names = "--packages",
            paramLabel = "NAMES",
            description = "The packages that it may watch, such as basic,sport. Default: every channel.")
    private @Nullable List<String> packages;

    @Option(
            names = "--table",
            paramLabel = "FILE",
            description =
                    "In place of VIEWER: a table with the column viewer, and any of site, priority, port and packages."
                            + " The flags fill what it leaves empty. Prints CSV.")
    private @Nullable Path table;

    @Override
    int run(OperatorClient client) {
        if ((viewer == null) == (table == null) || (table == null && site == null)) {
            throw new BadInputException("give a VIEWER and its --site, or else --table");
        }
        Holder usual = new Holder(
                requireNonNullElse(viewer, 0L),
                nullToEmpty(site),
                Priority.valueOf(priority.name()),
                nullToEmpty(port),
                packages == null ? List.of() : PackageNames.in(String.join(",", packages)));
        return table == null
                ? issue(client, requestFor(usual))
                : issueAll(client, TicketTable.read(table, usual, this::progress));
    }

    private TicketRequest requestFor(Holder holder) {
        return TicketRequest.newBuilder()
                .setViewer(holder.viewer())
                .setSite(holder.site())
                .setPort(holder.port())
                .setPriority(holder.priority())
                .addAllPackages(holder.packages())
                .setExpiresInS(Durations.seconds(lasts))
                .build();
    }

    /** Prints nothing unless all are issued. */
    private int issueAll(OperatorClient client, List<Holder> holders) {
        IssuedTickets.Builder all = IssuedTickets.newBuilder();
        for (List<Holder> batch : Lists.partition(holders, TicketCalls.MAX_BATCH)) {
            all.mergeFrom(client.call(
                    Endpoints.TICKET_BATCH,
                    TicketBatch.newBuilder()
                            .addAllTickets(Lists.transform(batch, this::requestFor))
                            .build()));
        }
        return show(all.build(), (issued, screen) -> {
            screen.line("viewer,site,ticket");
            issued.getTicketsList()
                    .forEach(each -> screen.line(each.getViewer() + "," + each.getSite() + "," + each.getTicket()));
        });
    }

    private int issue(OperatorClient client, TicketRequest request) {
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
