package tv.tiercast.cli.operate;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.PortsOutcome;
import tv.tiercast.api.model.PortsState;
import tv.tiercast.api.model.PortsStates;
import tv.tiercast.api.model.PortsUpload;
import tv.tiercast.api.model.PortsUploaded;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.wire.PortsEndpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.config.table.PortsReader;
import tv.tiercast.config.table.Table;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ports.PortRows;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;

@Command(
        name = "ports",
        description = {
            "Uploads the table of viewers' ports, for one site or for many.",
            "",
            "It replaces the tables of the sites that it names, and exits with 1 unless all are stored and no forwarder refuses its own."
                    + " Without a file, it lists the sites' tables, or shows one."
        })
public final class PortsCommand extends ClientCommand {
    private static final int MAX_MIB = 256;

    /** A site that is in touch has reported on its forwarder by then. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final Duration POLL = Duration.ofMillis(250);

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A table with the columns site, viewer and port.")
    private @Nullable Path file;

    @Option(
            names = "--site",
            paramLabel = "ID",
            description = "Only this site, by number or name. The table then needs no column site.")
    private @Nullable String site;

    @Option(names = "--allow-removal", description = "Even if over half of a site's viewers lose their ports.")
    private boolean allowRemoval;

    @Option(names = "--dry-run", description = "Check the table and count the changes, but store nothing.")
    private boolean dryRun;

    @Override
    int run(OperatorClient client) {
        if (site != null && site.isEmpty()) {
            throw new BadInputException("--site cannot be empty");
        }
        if (file != null) {
            return upload(client, file);
        }
        if (allowRemoval || dryRun) {
            throw new BadInputException("--allow-removal and --dry-run need a file");
        }
        return site == null
                ? show(client.call(PortsEndpoints.LIST), PortsCommand::printSites)
                : show(
                        client.call(
                                PortsEndpoints.ONE,
                                SiteRequest.newBuilder().setSite(site).build()),
                        PortsCommand::printRows);
    }

    /** The table is read here, so that a fleet's millions of rows never fill a controller's heap. */
    private int upload(OperatorClient client, Path table) {
        String text = Table.text(table, MAX_MIB);
        Map<Integer, String> sites = client.call(PortsEndpoints.LIST).getSitesList().stream()
                .collect(Collectors.toMap(PortsState::getSite, PortsState::getName));
        PortsUpload.Builder upload =
                PortsUpload.newBuilder().setAllowRemoval(allowRemoval).setDryRun(dryRun);
        PortsReader.pack(table, text, sites, Strings.nullToEmpty(site), this::progress)
                .forEach((number, rows) ->
                        upload.addPackedBuilder().setSite(number).setRows(rows));
        PortsUpload request = upload.build();
        if (request.getSerializedSize() > PortsEndpoints.UPLOAD.kind().maxBodyBytes) {
            throw new BadInputException(table + " takes over " + (PortsEndpoints.UPLOAD.kind().maxBodyBytes >> 20)
                    + " MiB even when it is compressed; send some of the sites in another upload");
        }
        PortsUploaded answer = client.call(PortsEndpoints.UPLOAD, request);
        answer.getNotesList().forEach(note -> progress("warning: " + note));
        Map<Integer, PortsState.State> fates = awaitSites(client, answer);
        show(answer, (uploaded, screen) -> printOutcomes(uploaded.getSitesList(), fates, screen));
        return answer.getSitesList().stream().anyMatch(PortsOutcome::hasError)
                        || fates.containsValue(PortsState.State.REFUSED)
                ? 1
                : 0;
    }

    /** What has become of the tables that the controllers have. */
    private Map<Integer, PortsState.State> awaitSites(OperatorClient client, PortsUploaded answer) {
        Set<Integer> stored = sitesThatAre(PortsOutcome.State.STORED, answer);
        Set<Integer> kept = Sets.union(stored, sitesThatAre(PortsOutcome.State.UNCHANGED, answer));
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        Map<Integer, PortsState.State> fates = Map.of();
        try {
            while (!kept.isEmpty()) {
                fates = client.call(PortsEndpoints.LIST).getSitesList().stream()
                        .filter(each -> kept.contains(each.getSite()))
                        .collect(Collectors.toMap(PortsState::getSite, PortsState::getState));
                if (stored.stream().map(fates::get).noneMatch(PortsState.State.PENDING::equals)
                        || System.nanoTime() - deadlineNanos > 0) {
                    break;
                }
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
        } catch (OperationFailedException e) {
            progress("warning: cannot tell whether the sites have their tables: " + e.getMessage());
        }
        return fates;
    }

    private static Set<Integer> sitesThatAre(PortsOutcome.State state, PortsUploaded answer) {
        return answer.getSitesList().stream()
                .filter(each -> each.getState() == state)
                .map(PortsOutcome::getSite)
                .collect(Collectors.toSet());
    }

    private static void printOutcomes(
            List<PortsOutcome> outcomes, Map<Integer, PortsState.State> fates, Screen screen) {
        screen.line("Viewers: " + sum(outcomes, PortsOutcome::getViewers) + " in the table, "
                + sum(outcomes, PortsOutcome::getAdded) + " added, " + sum(outcomes, PortsOutcome::getChanged)
                + " changed and " + sum(outcomes, PortsOutcome::getRemoved) + " removed");
        outcomes.stream()
                .collect(Collectors.groupingBy(
                        each -> words(each, fates.get(each.getSite())), TreeMap::new, Collectors.toList()))
                .forEach((words, alike) -> screen.line((alike.size() == 1 ? "Site " : "Sites ")
                        + SiteSet.of(alike.stream().mapToInt(PortsOutcome::getSite)) + ": " + words));
    }

    private static String words(PortsOutcome outcome, PortsState.@Nullable State fate) {
        String state =
                outcome.getState() == PortsOutcome.State.CHECKED ? "would be stored" : Screen.words(outcome.getState());
        return state + (outcome.hasError() ? "; " + outcome.getError() : fate == null ? "" : "; " + words(fate));
    }

    private static String words(PortsState.State state) {
        return switch (state) {
            case PENDING -> "pending until the forwarder is heard to have it";
            case UNUSED -> "unused, since the forwarder has --ports or steers no switch";
            case REFUSED -> "REFUSED by the forwarder; see file_refused in the status";
            default -> Screen.words(state);
        };
    }

    private static String sum(List<PortsOutcome> outcomes, ToLongFunction<PortsOutcome> count) {
        return Screen.count(outcomes.stream().mapToLong(count).sum());
    }

    private static void printSites(PortsStates list, Screen screen) {
        screen.table(
                "SITE|NAME|>VIEWERS|TABLE",
                list.getSitesList(),
                each -> List.of(
                        Integer.toString(each.getSite()),
                        each.getName(),
                        Screen.count(each.getViewers()),
                        words(each.getState())));
    }

    private static void printRows(PortRows table, Screen screen) {
        screen.table(
                "VIEWER|PORT|IGMP DEVICE|PRIORITY|>LINE MBIT/S|PACKAGES",
                table.getRowsList(),
                row -> List.of(
                        Long.toString(row.getViewer()),
                        row.getPort(),
                        row.getIgmpDevice()
                                + (row.getIgmpAddress() == 0
                                        ? ""
                                        : " at " + GroupAddress.formatSource(row.getIgmpAddress())),
                        row.getIgmpDevice().isEmpty() ? "" : Screen.words(row.getPriority()),
                        row.getLineKbps() == 0 ? "" : Screen.mbps(row.getLineKbps()),
                        String.join(" ", row.getLinePackagesList())));
    }
}
