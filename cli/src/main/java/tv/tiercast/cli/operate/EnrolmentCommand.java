package tv.tiercast.cli.operate;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.JoinTokenRequest;
import tv.tiercast.api.model.MachineChoice;
import tv.tiercast.api.model.MachineList;
import tv.tiercast.api.model.SiteMachine;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.cli.Screen;

@Command(
        name = "enrolment",
        description = "Lets sites' machines get and renew their own certificates.",
        subcommands = {
            EnrolmentCommand.Tokens.class,
            EnrolmentCommand.Listing.class,
            EnrolmentCommand.RevokeTokens.class,
            EnrolmentCommand.Stop.class,
            EnrolmentCommand.Resume.class
        })
public final class EnrolmentCommand {
    private static final String SITES = "Numbers and ranges such as 0-59, a site's name, or all.";

    private EnrolmentCommand() {}

    @Command(
            name = "tokens",
            description = {
                "Prints a table with a token for each machine, which 'keys join' can use once.",
                "",
                "It replaces the machine's unused token. A machine that has enrolled goes on renewing until the new token is used."
            })
    static final class Tokens extends ClientCommand {
        @Parameters(paramLabel = "SITES", description = SITES)
        private String sites;

        @Option(
                names = "--machine",
                paramLabel = "NAME[=ROLES]",
                defaultValue = SiteMachines.MAIN,
                description =
                        "Once for each machine of a site: main, which has every role; standby, which has an agent; or another, such as router=forwarder+relay.")
        private List<String> machines;

        @Option(names = "--standby", description = "Add the machine standby.")
        private boolean standby;

        @Option(
                names = "--for",
                paramLabel = "TIME",
                description = "How long the tokens last, up to 30d. Default: 24h.")
        private @Nullable String lasts;

        @Option(
                names = "--certificates-last",
                paramLabel = "TIME",
                description = "How long each certificate lasts, up to 90d. It is renewed halfway. Default: 30d.")
        private @Nullable String certificatesLast;

        @Override
        int run(OperatorClient client) {
            JoinTokenRequest.Builder request = JoinTokenRequest.newBuilder()
                    .setSites(sites)
                    .setExpiresInS(Durations.seconds(lasts))
                    .setCertificatesLastS(Durations.seconds(certificatesLast));
            machines.forEach(machine -> request.addMachines(parse(machine)));
            if (standby) {
                request.addMachines(parse(SiteMachines.STANDBY));
            }
            return show(client.call(EnrolmentEndpoints.TOKENS, request.build()), (issued, screen) -> {
                screen.line("site,machine,token");
                issued.getTokensList()
                        .forEach(each -> screen.line(each.getSite() + "," + each.getMachine() + "," + each.getToken()));
            });
        }

        private static SiteMachine parse(String text) {
            List<String> parts = Splitter.onPattern("[=+]").splitToList(text);
            SiteMachine.Builder machine = SiteMachine.newBuilder().setName(parts.get(0));
            parts.stream()
                    .skip(1)
                    .forEach(
                            role -> machine.addRoles(Enums.getIfPresent(SiteMachine.Node.class, Ascii.toUpperCase(role))
                                    .toJavaUtil()
                                    .filter(known -> known != SiteMachine.Node.UNRECOGNIZED)
                                    .orElse(SiteMachine.Node.NODE_UNSPECIFIED)));
            return SiteMachines.checked(machine.build());
        }
    }

    /** A call about some machines, which prints them. */
    abstract static class OfMachines extends ClientCommand {
        @Option(names = "--machine", paramLabel = "NAME", description = "Only this machine of each site.")
        private @Nullable String machine;

        int print(OperatorClient client, Endpoint<MachineChoice, MachineList> call, @Nullable String sites) {
            MachineChoice.Builder choice = MachineChoice.newBuilder();
            if (sites != null) {
                choice.setSites(sites);
            }
            if (machine != null) {
                choice.setMachine(machine);
            }
            return show(
                    client.call(call, choice.build()),
                    (list, screen) -> screen.table(
                            "MACHINE|ROLES|STATE|ENROLLED|UNUSED TOKEN EXPIRES",
                            list.getMachinesList(),
                            each -> List.of(
                                    SiteMachines.fullName(
                                            each.getSite(), each.getMachine().getName()),
                                    each.getMachine().getRolesList().stream()
                                            .map(Screen::words)
                                            .collect(Collectors.joining("+")),
                                    Screen.words(each.getState()),
                                    each.hasEnrolledWallMs() ? Screen.time(each.getEnrolledWallMs()) : "-",
                                    each.hasTokenExpiresWallMs() ? Screen.time(each.getTokenExpiresWallMs()) : "-")));
        }
    }

    @Command(name = "list", description = "Lists the machines that have enrolled, or have a token.")
    static final class Listing extends OfMachines {
        @Parameters(arity = "0..1", paramLabel = "SITES", description = SITES)
        private @Nullable String sites;

        @Override
        int run(OperatorClient client) {
            return print(client, EnrolmentEndpoints.LIST, sites);
        }
    }

    abstract static class Change extends OfMachines {
        private final Endpoint<MachineChoice, MachineList> call;

        @Parameters(paramLabel = "SITES", description = SITES)
        private String sites;

        Change(Endpoint<MachineChoice, MachineList> call) {
            this.call = call;
        }

        @Override
        int run(OperatorClient client) {
            return print(client, call, sites);
        }
    }

    @Command(name = "revoke-tokens", description = "Revokes unused tokens. Machines that have enrolled go on.")
    static final class RevokeTokens extends Change {
        RevokeTokens() {
            super(EnrolmentEndpoints.REVOKE_TOKENS);
        }
    }

    @Command(
            name = "stop",
            description = {
                "Stops machines' renewals, and revokes their unused tokens.",
                "",
                "Their certificates work until they expire. 'access revoke-certificate' shuts a machine out at once."
            })
    static final class Stop extends Change {
        Stop() {
            super(EnrolmentEndpoints.STOP);
        }
    }

    @Command(
            name = "resume",
            description = "Lets stopped machines renew again, even if their certificates have expired.")
    static final class Resume extends Change {
        Resume() {
            super(EnrolmentEndpoints.RESUME);
        }
    }
}
