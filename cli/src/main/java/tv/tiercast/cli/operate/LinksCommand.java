package tv.tiercast.cli.operate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.SharedLink;
import tv.tiercast.api.model.SharedLinkRequest;
import tv.tiercast.api.model.SharedLinkSummary;
import tv.tiercast.api.wire.LinkEndpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.protocol.ledger.Declaration;

@Command(name = "links", description = "Lists the links that several sites share, or shows one.")
public final class LinksCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "Show what this link carries and needs.")
    private @Nullable String name;

    @Override
    int run(OperatorClient client) {
        return name == null
                ? show(
                        client.call(LinkEndpoints.LIST, Empty.getDefaultInstance()),
                        (list, screen) -> printTable(list.getLinksList(), screen))
                : show(read(client, name), LinksCommand::print);
    }

    static SharedLink read(OperatorClient client, String link) {
        return client.call(
                LinkEndpoints.ONE, SharedLinkRequest.newBuilder().setLink(link).build());
    }

    static String load(SharedLink link) {
        return "The link now carries " + Screen.mbps(link.getCarriedKbps()) + " of "
                + Screen.mbps(link.getSummary().getBudgetKbps()) + " Mbit/s. All that its sites can use needs "
                + Screen.mbps(link.getNeedKbps()) + ".";
    }

    private static void print(SharedLink link, Screen screen) {
        printTable(List.of(link.getSummary()), screen);
        screen.gap().line(load(link));
        if (!link.getFitted()) {
            screen.line("Its budget is PENDING"
                    + (link.getAwaited().isEmpty() ? "." : ", and waits for sites " + link.getAwaited() + "."));
        }
        for (Declaration declared : link.getDeclarationsList()) {
            screen.line(Screen.mbps(declared.getKbps()) + " Mbit/s from '" + declared.getSource() + "', declared by "
                    + declared.getWho()
                    + (declared.getExpiresWallMs() == 0 ? "" : " until " + Screen.time(declared.getExpiresWallMs())));
        }
    }

    private static void printTable(List<SharedLinkSummary> links, Screen screen) {
        if (links.isEmpty()) {
            screen.line("The network has no shared links.");
            return;
        }
        screen.table(
                "LINK|SITES|>VIEWERS|>LOWERED|>PARKED|>BUDGET Mbit/s|>NORMAL",
                links,
                link -> List.of(
                        link.getName(),
                        link.getSites()
                                + (link.getSitesUnknown() == 0 ? "" : " (" + link.getSitesUnknown() + " unknown)"),
                        Screen.count(link.getViewers()),
                        Screen.count(link.getLowered()),
                        Screen.count(link.getParked()),
                        Screen.mbps(link.getBudgetKbps()),
                        Screen.mbps(link.getNormalKbps())));
    }
}
