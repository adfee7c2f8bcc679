package tv.tiercast.cli.operate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.LostCopies;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;

@Command(
        name = "recover",
        description = {
            "Starts the shards that have lost two of their disks again from the third. It works without a quorum.",
            "",
            "It first says what may be lost, and changes nothing without --accept-loss."
        })
final class RecoverCommand extends MembershipCommand {
    private static final Duration TELL_AGAIN = Duration.ofSeconds(5);
    private static final String SHARD_LOSS =
            "Sites give their assignments and budgets back, and nobody loses the picture. A budget that was declared"
                    + " shortly before, or while the survivor was out of touch, is lost if its site never heard of it.";
    private static final String DIRECTORY_LOSS =
            "Sites also give back the channels, their uplinks and priority overrides, and what was revoked or retired."
                    + " Other changes of that time are lost: new API tokens, changes to the controllers, audit entries,"
                    + " and whatever no site had heard of. Check them afterwards.";

    @Option(names = "--accept-loss", description = "Give up whatever the remaining copies lack.")
    private boolean accepted;

    @Override
    void change(OperatorClient client) {
        Status status = client.call(Endpoints.STATUS);
        List<LostCopies> lost = status.getLostCopiesList();
        if (lost.isEmpty()) {
            progress("No shard has lost too many copies, so there is nothing to recover.");
            awaitServing(client);
            return;
        }
        lost.stream()
                .collect(groupingBy(one -> one.toBuilder().clearShard().build(), LinkedHashMap::new, toList()))
                .forEach((copies, alike) -> progress(describe(copies, alike)));
        if (lost.stream().anyMatch(one -> one.getSurvivorsCount() == 0)) {
            throw new OperationFailedException("no copy is left of some shards; see 'tiercast restore'");
        }
        progress(SHARD_LOSS);
        if (lost.stream().anyMatch(one -> one.getShard() < 0)) {
            progress(DIRECTORY_LOSS);
        }
        if (!accepted) {
            throw new OperationFailedException("nothing was changed. If a lost disk can still be had, start its"
                    + " controller with it. Otherwise repeat this command with --accept-loss");
        }
        client.call(Endpoints.RECOVER, Empty.getDefaultInstance());
        // A controller that was out of touch just then, or has restarted since, must be told again.
        Stopwatch told = Stopwatch.createStarted();
        await(client, now -> {
            if (now.getLostCopiesCount() > 0 && told.elapsed().compareTo(TELL_AGAIN) >= 0) {
                client.call(Endpoints.RECOVER, Empty.getDefaultInstance());
                told.reset().start();
            }
            return now.getLostCopiesCount() > 0 ? "Waiting for the remaining copies to be elected" : null;
        });
        awaitServing(client);
    }

    private static String describe(LostCopies copies, List<LostCopies> alike) {
        SiteSet shards =
                SiteSet.of(alike.stream().mapToInt(LostCopies::getShard).filter(shard -> shard >= 0));
        boolean directory = shards.size() < alike.size();
        String what =
                shards.size() == 0 ? "The directory" : "Shards " + shards + (directory ? " and the directory" : "");
        return what + ": lost at " + names(copies.getEmptyList()) + "; left at "
                + (copies.getSurvivorsCount() == 0 ? "none" : names(copies.getSurvivorsList())) + ".";
    }

    private static String names(List<Integer> controllers) {
        return controllers.stream().map(id -> "controller " + id).collect(joining(" and "));
    }
}
