package tv.tiercast.cli.operate;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.cli.Screen;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

@Command(
        name = "budget",
        description = {
            "Declares or withdraws the uplink budget of sites or a region.",
            "",
            "Each source has one declaration per site, and the lowest of all sources holds. 'in force' means that the"
                    + " site has applied it. 'pending' means that it is committed, and that the site, which is cut"
                    + " off, applies it on its return. 'due' means that it is committed with a start."
                    + " Any other outcome exits with 1, and so does a"
                    + " withdrawal that finds nothing to withdraw. A budget above the site's uplink is refused."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tiercast budget 3 250",
            "  tiercast budget 3 40 --link east",
            "  tiercast budget --region north 30%% --for 2h",
            "  tiercast budget 7 50%% --from 02:00 --for 2h -m 'new line card' --maintenance",
            "  tiercast budget 3 --withdraw"
        })
public final class BudgetCommand extends ClientCommand {
    private static final int SHOWN_SITES = 20;

    @Mixin
    private BudgetFigure figure;

    @Option(
            names = "--withdraw",
            description = "Withdraw this source's declaration and link reading, in place of MBPS.")
    private boolean withdraw;

    @Option(names = "--for", paramLabel = "TIME", description = "Withdraw it after this long, such as 90s, 15m or 2h.")
    private @Nullable String lasts;

    @Option(
            names = "--from",
            paramLabel = "WHEN",
            description =
                    "Start it later, such as 02:00, 'sunday 02:00' or 'in 90m'. It then stands beside this source's other budgets.")
    private @Nullable String from;

    @Option(
            names = {"-m", "--note"},
            paramLabel = "TEXT",
            description = "Say why, in up to 200 characters.")
    private String note = "";

    @Option(names = "--maintenance", description = "The sites page nobody while it stands. It needs --for.")
    private boolean maintenance;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            defaultValue = "operator",
            description = "Who or what declares it.")
    private String source;

    @Option(
            names = "--sequence",
            paramLabel = "N",
            description =
                    "For a source that numbers its declarations itself. By default the call follows its newest, and takes no number.")
    private @Nullable Long sequence;

    @Override
    int run(OperatorClient client) {
        if (withdraw == figure.hasFigure()) {
            throw new BadInputException("give either a budget in Mbit/s or --withdraw");
        }
        long startMs = ClusterTime.comingWallMs(from, client);
        BudgetAnswer answer = OperatorClient.await(client.declare(BudgetRequest.newBuilder()
                .setSource(source)
                .setSequence(sequence == null ? 0 : sequence)
                .setExpiresInS(Durations.seconds(lasts))
                .setStartsWallMs(startMs)
                .setNote(note)
                .setMaintenance(maintenance)
                .setLink(figure.link())
                .addBudgets(figure.entry())
                .build()));
        show(answer, (shown, screen) -> {
            print(shown, screen);
            printReplaced(shown, screen);
            if (shown.getSitesList().stream().anyMatch(site -> site.getState() == State.DUE)) {
                screen.line(
                        "It starts at " + BudgetsCommand.time(startMs) + ". To cancel it: tiercast budgets --cancel "
                                + shown.getSource() + (figure.link().isEmpty() ? "" : " --link " + figure.link()));
            }
            int[] aboveNormal = shown.getSitesList().stream()
                    .filter(site -> site.getNormalKbps() > 0 && site.getBudgetKbps() > site.getNormalKbps())
                    .mapToInt(BudgetOutcome::getSite)
                    .toArray();
            if (aboveNormal.length > 0) {
                screen.line(ImpactReport.aboveNormal(
                        "is", SiteSet.of(Arrays.stream(aboveNormal)).toString()));
            }
        });
        return exitStatus(answer);
    }

    static int exitStatus(BudgetAnswer answer) {
        boolean committed = answer.getSitesList().stream()
                .allMatch(site -> site.getState() == State.IN_FORCE
                        || site.getState() == State.PENDING
                        || site.getState() == State.DUE);
        return committed && !answer.getSitesList().stream().allMatch(BudgetOutcome::getNothingToWithdraw) ? 0 : 1;
    }

    static void print(BudgetAnswer answer, Screen screen) {
        if (answer.getSitesCount() <= SHOWN_SITES) {
            answer.getSitesList()
                    .forEach(site ->
                            screen.line("site " + site.getSite() + (site.hasLink() ? ", link " + site.getLink() : "")
                                    + ": " + outcome(answer.getSource(), site)));
            return;
        }
        answer.getSitesList().stream()
                .collect(Collectors.groupingBy(
                        site -> site.getNothingToWithdraw() ? "nothing to withdraw" : Screen.words(site.getState()),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((state, sites) -> screen.line(state + " at " + Screen.count(sites.size())
                        + " sites: " + SiteSet.of(sites.stream().mapToInt(BudgetOutcome::getSite))
                        + (sites.get(0).getError().isEmpty()
                                ? ""
                                : " (site " + sites.get(0).getSite() + ": "
                                        + sites.get(0).getError() + ")")));
    }

    /** One line for each earlier call, with the figure of its first site. */
    private static void printReplaced(BudgetAnswer answer, Screen screen) {
        answer.getSitesList().stream()
                .filter(BudgetOutcome::hasReplaced)
                .collect(Collectors.groupingBy(
                        site -> site.getReplaced().getCall(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(sites -> {
                    Declaration old = sites.get(0).getReplaced();
                    screen.line("It replaced " + Screen.mbps(old.getKbps()) + " Mbit/s"
                            + (old.getWho().isEmpty() ? "" : ", declared by " + old.getWho())
                            + (old.getExpiresWallMs() == 0 ? "" : " until " + Screen.time(old.getExpiresWallMs()))
                            + ", at site " + sites.get(0).getSite()
                            + (sites.size() == 1 ? "" : ", and its like at " + (sites.size() - 1) + " more")
                            + ". To keep both, give each its own --source.");
                });
    }

    private static String outcome(String source, BudgetOutcome site) {
        String figures = "budget " + Screen.mbps(site.getBudgetKbps()) + " Mbit/s, "
                + Screen.mbps(site.getCommittedKbps()) + " committed";
        if (site.getNothingToWithdraw()) {
            return "nothing to withdraw: source '" + source + "' has no declaration or reading there; " + figures;
        }
        return switch (site.getState()) {
            case IN_FORCE -> "in force; " + figures;
            case PENDING -> "pending until the site is back in touch; " + figures;
            case DUE -> "due; for now, " + figures;
            case SUPERSEDED ->
                "no effect: this source has made a newer declaration; 'site ID --json' shows its sequence";
            case REFUSED -> "refused: " + site.getError();
            default ->
                "unknown: " + (site.getError().isEmpty() ? "its shard has no quorum" : site.getError())
                        + ". It may yet take effect, and is safe to repeat";
        };
    }
}
