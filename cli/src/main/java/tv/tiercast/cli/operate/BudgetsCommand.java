package tv.tiercast.cli.operate;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetList;
import tv.tiercast.api.model.BudgetListRequest;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.ListedBudget;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;

@Command(name = "budgets", description = "Lists the budgets that stand and those that are due, or cancels one.")
public final class BudgetsCommand extends ClientCommand {
    private static final int SITES_WIDTH = 40;

    @Parameters(paramLabel = "ID", arity = "0..1", description = "Only this site, or numbers such as 3,10-19.")
    private String sites = "";

    @Option(names = "--region", paramLabel = "NAME", description = "Only this region's sites.")
    private String region = "";

    @Option(
            names = "--cancel",
            paramLabel = "SOURCE",
            description = "Withdraw what is listed under this source, whether it is due or has started.")
    private @Nullable String cancelled;

    @Option(
            names = "--link",
            paramLabel = "NAME",
            description = "Only this link's. With --cancel, the default is the uplink.")
    private @Nullable String link;

    @Override
    int run(OperatorClient client) {
        BudgetList list = client.call(
                Endpoints.BUDGET_LIST,
                BudgetListRequest.newBuilder().setSites(sites).setRegion(region).build());
        String only = link == null && cancelled != null ? "" : link;
        if (only != null) {
            list = list.toBuilder()
                    .clearBudgets()
                    .addAllBudgets(list.getBudgetsList().stream()
                            .filter(one -> one.getLink().equals(only))
                            .toList())
                    .build();
        }
        return cancelled == null ? show(list, BudgetsCommand::print) : cancel(cancelled, list, client);
    }

    /** To the second. */
    static String time(long wallMs) {
        return Screen.time(wallMs).replaceFirst("\\.\\d+", "");
    }

    /** Sites without a quorum may have it too, so they are asked, and the command fails if they do not answer. */
    private int cancel(String source, BudgetList list, OperatorClient client) {
        SiteSet where = SiteSet.of(Stream.concat(
                        list.getBudgetsList().stream()
                                .filter(one -> one.getSource().equals(source))
                                .map(ListedBudget::getSites),
                        Stream.of(list.getUnknownSites()))
                .filter(some -> !some.isEmpty())
                .flatMapToInt(some -> SiteSet.parse(some).stream()));
        if (where.size() == 0) {
            throw new OperationFailedException("nothing stands or is due under the source '" + source
                    + (link == null ? "'" : "' for the link " + link) + "; 'tiercast budgets' lists the sources");
        }
        BudgetRequest.Builder request =
                BudgetRequest.newBuilder().setSource(source).setLink(Strings.nullToEmpty(link));
        request.addBudgetsBuilder().setSites(where.toString()).setWithdraw(true);
        BudgetAnswer answer = OperatorClient.await(client.declare(request.build()));
        show(answer, BudgetCommand::print);
        return BudgetCommand.exitStatus(answer);
    }

    private static void print(BudgetList list, Screen screen) {
        if (list.getBudgetsCount() > 0) {
            screen.table(
                    "STATE|SOURCE|SITES|>Mbit/s|FROM|UNTIL|BY|NOTE",
                    list.getBudgetsList(),
                    one -> List.of(
                            state(one) + (one.getMaintenance() ? ", maintenance" : ""),
                            one.getSource(),
                            Ascii.truncate(one.getSites(), SITES_WIDTH, "...")
                                    + (one.hasLink() ? ", link " + one.getLink() : ""),
                            Screen.mbps(one.getLeastKbps())
                                    + (one.getLeastKbps() == one.getMostKbps()
                                            ? ""
                                            : " to " + Screen.mbps(one.getMostKbps())),
                            time(one.getStartsWallMs()),
                            one.getExpiresWallMs() == 0 ? "-" : time(one.getExpiresWallMs()),
                            one.getWho(),
                            one.getNote()));
        } else if (list.getUnknownSites().isEmpty()) {
            screen.line("No budget stands or is due.");
        }
        if (!list.getUnknownSites().isEmpty()) {
            screen.line("Sites " + list.getUnknownSites()
                    + " have no quorum or have yet to report, so their budgets may be out of date or missing.");
        }
    }

    private static String state(ListedBudget one) {
        return switch (one.getStage()) {
            case DUE, FITTING -> Screen.words(one.getStage());
            default -> one.getLinkReading() ? "reading" : "stands";
        };
    }
}
