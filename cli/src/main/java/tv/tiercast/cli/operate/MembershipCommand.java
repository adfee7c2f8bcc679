package tv.tiercast.cli.operate;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ControllerId;
import tv.tiercast.api.model.ControllerStatus;
import tv.tiercast.api.model.DrainRequest;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.service.MembershipCalls;
import tv.tiercast.api.setup.ClusterKeys;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.api.wire.Staleness;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Replica;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** The steps that {@code cluster} commands are made of. Each ends by updating the profile's list of controllers. */
abstract class MembershipCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration ASK_OF_HISTORY_EVERY = Duration.ofSeconds(2);

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            defaultValue = "10m",
            description = "How long to wait for each step.")
    private String patience;

    /** A controller that is not yet a member. */
    static final class Newcomer {
        @Parameters(paramLabel = "HOST:PORT", description = "The new controller's addresses, as in 'keys create'.")
        private String addresses;

        @Option(
                names = "--keys",
                paramLabel = "DIR",
                description = "The folder that 'keys create' made. Default: the profile's folder.")
        private @Nullable Path keys;
    }

    abstract void change(OperatorClient client);

    /** The controller that will stop, and so must not be the one that is asked. */
    int leaving() {
        return Replica.NOBODY;
    }

    @Override
    OperatorClient connect() {
        ClientProfile others = ClientProfile.load(cluster.file()).without(leaving());
        if (others.contents().getControllersCount() == 0) {
            throw new BadInputException("the profile lists no other controller to ask");
        }
        return new OperatorClient(others);
    }

    @Override
    final int run(OperatorClient client) {
        Durations.seconds(patience);
        change(client);
        return show(updateProfile(client), StatusCommand::printControllers);
    }

    /** Returns the new controller's number. */
    int add(OperatorClient client, Newcomer newcomer) {
        ClusterKeys keys = ClusterKeys.open(
                newcomer.keys != null
                        ? newcomer.keys
                        : cluster.file().toAbsolutePath().resolveSibling(""));
        Status status = client.call(Endpoints.STATUS);
        List<Member> members = members(status);
        List<Member> living = members.stream()
                .filter(listed -> !controller(status, listed.id()).getGone())
                .toList();
        Member member = living.stream()
                .filter(listed -> listed.equals(MemberAddresses.parse(listed.id(), newcomer.addresses)))
                .findFirst()
                .orElseGet(() -> MemberAddresses.parse(keys.unusedId(members), newcomer.addresses));
        if (!members.contains(member)) {
            client.call(Endpoints.CONTROLLER_ADD, MemberAddresses.toMessage(member));
        }
        Path folder = keys.enrolController(member);
        keys.listInProfiles(members(updateProfile(client)));
        String peers = living.stream()
                .filter(other -> !other.equals(member))
                .map(other -> other.peerAddress().toString())
                .collect(Collectors.joining(","));
        progress("Controller " + member.id() + " is listed. Copy " + folder + " to "
                + member.peerAddress().host() + " and run there:");
        progress("  tiercast controller --keys " + folder + " --data EMPTY_DIR --peer " + peers);
        status.getControllersList().stream()
                .filter(founder -> status.getControllersList().stream()
                        .allMatch(other -> other.equals(founder) == (other.getShardsHeld() > 0)))
                .forEach(founder -> progress("Once it runs, restart controller " + founder.getId() + " with --peer "
                        + member.peerAddress() + ", and keep that option. No shard moves while it has no such peer."));
        return member.id();
    }

    void gone(OperatorClient client, int id) {
        if (controller(client.call(Endpoints.STATUS), id).getReachable()) {
            throw new OperationFailedException(
                    "controller " + id + " is running; use 'cluster add' and 'cluster remove' for one that is");
        }
        client.call(
                Endpoints.CONTROLLER_GONE, ControllerId.newBuilder().setId(id).build());
        awaitServing(client);
    }

    void awaitServing(OperatorClient client) {
        await(
                client,
                status -> status.getShardsList().stream()
                        .filter(shard -> !shard.getServed())
                        .map(shard -> "Waiting for the shards to serve again. They wait for " + shard.getWaitingFor())
                        .findFirst()
                        .orElse(null));
    }

    void drain(OperatorClient client, int id) {
        client.call(
                Endpoints.CONTROLLER_DRAIN, DrainRequest.newBuilder().setId(id).build());
        await(client, status -> {
            int held = controller(status, id).getShardsHeld();
            return held == 0 ? null : "Controller " + id + " still holds " + held + " shards";
        });
    }

    void remove(OperatorClient client, int id) {
        Status before = client.call(Endpoints.STATUS);
        if (isSurelyAbsent(before, id)) {
            progress("The cluster has no controller " + id + ", so there is nothing to remove.");
            return;
        }
        if (controller(before, id).getShardsHeld() > 0) {
            drain(client, id);
        }
        await(client, status -> {
            try {
                client.call(
                        Endpoints.CONTROLLER_REMOVE,
                        ControllerId.newBuilder().setId(id).build());
                return null;
            } catch (OperationFailedException e) {
                if (!String.valueOf(e.getMessage()).contains(MembershipCalls.BEING_COPIED)) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(ASK_OF_HISTORY_EVERY);
                return "Waiting, since " + e.getMessage();
            }
        });
        progress("Controller " + id + " is removed. If it was running, it stops by itself.");
    }

    /** Polls until {@code outstanding}, which says what is still awaited, gives null. */
    void await(OperatorClient client, Function<Status, @Nullable String> outstanding) {
        Instant deadline = Instant.now().plusSeconds(Durations.seconds(patience));
        String said = "";
        for (String now; (now = outstanding.apply(client.call(Endpoints.STATUS))) != null; said = now) {
            if (Instant.now().isAfter(deadline)) {
                throw new OperationFailedException(
                        now + " after " + patience + ". The cluster carries on; repeat this command to wait again");
            }
            if (!now.equals(said)) {
                progress(now);
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    static boolean isSurelyAbsent(Status status, int id) {
        return !Staleness.isMarked(status)
                && status.getControllersList().stream().noneMatch(controller -> controller.getId() == id);
    }

    /** Whether a replacement has been carried through: the one is listed, and the other is not. */
    static boolean hasReplaced(Status status, Newcomer newcomer, int id) {
        return isSurelyAbsent(status, id)
                && members(status).stream()
                        .anyMatch(listed -> listed.equals(MemberAddresses.parse(listed.id(), newcomer.addresses)));
    }

    static ControllerStatus controller(Status status, int id) {
        return status.getControllersList().stream()
                .filter(controller -> controller.getId() == id)
                .findFirst()
                .orElseThrow(() -> new BadInputException("the cluster has no controller " + id));
    }

    private Status updateProfile(OperatorClient client) {
        Status status = client.call(Endpoints.STATUS);
        ClientProfile.load(cluster.file()).withControllers(members(status)).save(cluster.file());
        return status;
    }

    private static List<Member> members(Status status) {
        return status.getControllersList().stream()
                .map(controller -> MemberAddresses.of(controller.getAddresses()))
                .toList();
    }
}
