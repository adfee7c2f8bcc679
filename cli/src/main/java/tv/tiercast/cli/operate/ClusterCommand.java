package tv.tiercast.cli.operate;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.DrainRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.runtime.BadInputException;

@Command(
        name = "cluster",
        description = {
            "Adds, drains, removes and replaces controllers while the cluster serves, and says what is safe to restart.",
            "",
            "The cluster carries a change on by itself, so these commands are safe to interrupt and to repeat."
        },
        subcommands = {
            ClusterCommand.Add.class,
            ClusterCommand.Zone.class,
            ClusterCommand.Drain.class,
            ClusterCommand.Remove.class,
            ClusterCommand.Gone.class,
            ClusterCommand.Replace.class,
            RecoverCommand.class,
            SafeToRestartCommand.class
        })
public final class ClusterCommand {
    private static final String ID = "The controller's number.";

    private ClusterCommand() {}

    @Command(name = "add", description = "Makes a new controller's keys and lists it. Shards move to it once it runs.")
    static final class Add extends MembershipCommand {
        @Mixin
        private Newcomer newcomer;

        @Override
        void change(OperatorClient client) {
            add(client, newcomer);
        }
    }

    @Command(
            name = "zone",
            description = "Names a controller's data centre. Shards then move until their replicas share none.")
    static final class Zone extends MembershipCommand {
        @Parameters(index = "0", paramLabel = "ID", description = ID)
        private Integer id;

        @Parameters(index = "1", paramLabel = "ZONE", description = "Up to 32 small letters, digits and hyphens.")
        private String zone;

        @Override
        void change(OperatorClient client) {
            if (zone.isEmpty()) {
                throw new BadInputException("a zone needs a name; give a controller that stands alone one of its own");
            }
            ControllerAddresses listed =
                    controller(client.call(Endpoints.STATUS), id).getAddresses();
            client.call(
                    Endpoints.CONTROLLER_ADD, listed.toBuilder().setZone(zone).build());
        }
    }

    @Command(name = "drain", description = "Moves a controller's shards to the others, and waits until that is done.")
    static final class Drain extends MembershipCommand {
        @Parameters(paramLabel = "ID", description = ID)
        private Integer id;

        @Option(names = "--undo", description = "Let it hold shards again.")
        private boolean undo;

        @Override
        void change(OperatorClient client) {
            if (undo) {
                client.call(
                        Endpoints.CONTROLLER_DRAIN,
                        DrainRequest.newBuilder().setId(id).setUndo(true).build());
            } else {
                drain(client, id);
            }
        }
    }

    @Command(name = "remove", description = "Drains a controller, running or not, and then forgets it.")
    static final class Remove extends MembershipCommand {
        @Parameters(paramLabel = "ID", description = ID)
        private Integer id;

        @Override
        void change(OperatorClient client) {
            remove(client, id);
        }

        @Override
        int leaving() {
            return id;
        }
    }

    @Command(
            name = "gone",
            description = {
                "Declares a controller lost for good. It works without a quorum.",
                "",
                "A restarted controller waits to hear from all the others. This lets it go on without that one,"
                        + " and trusts the disks of those that are left. The lost one can never come back; replace it next."
            })
    static final class Gone extends MembershipCommand {
        @Parameters(paramLabel = "ID", description = ID)
        private Integer id;

        @Override
        void change(OperatorClient client) {
            gone(client, id);
        }

        @Override
        int leaving() {
            return id;
        }
    }

    @Command(
            name = "replace",
            description =
                    "Declares a controller gone, adds another, waits for you to start it, then removes the first.")
    static final class Replace extends MembershipCommand {
        @Mixin
        private Newcomer newcomer;

        @Option(names = "--gone", required = true, paramLabel = "ID", description = "The controller to replace.")
        private Integer id;

        @Override
        void change(OperatorClient client) {
            if (hasReplaced(client.call(Endpoints.STATUS), newcomer, id)) {
                progress("The new controller is listed and controller " + id + " is not, so there is nothing to do.");
                return;
            }
            gone(client, id);
            int added = add(client, newcomer);
            await(
                    client,
                    status -> controller(status, added).getReachable()
                            ? null
                            : "Waiting for controller " + added + " to start");
            remove(client, id);
        }

        @Override
        int leaving() {
            return id;
        }
    }
}
