package tv.tiercast.cli.operate;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.RestartRequest;
import tv.tiercast.api.model.RestartVerdict;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "safe-to-restart",
        description = {
            "Says whether the other nodes would carry a restart of this one now.",
            "",
            "Exits with 1 if they would not."
        })
final class SafeToRestartCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(index = "0", paramLabel = "ROLE", description = "controller, agent or forwarder.")
    private String role;

    @Parameters(
            index = "1",
            paramLabel = "WHICH",
            description = "A controller's number. For the others, the node's sites: a name, 3,10-19 or all.")
    private String which;

    @Option(names = "--wait", paramLabel = "TIME", description = "Wait this long for it to become safe.")
    private @Nullable String patience;

    @Override
    int run(OperatorClient client) {
        Instant deadline = Instant.now().plusSeconds(patience == null ? 0 : Durations.seconds(patience));
        RestartRequest request =
                RestartRequest.newBuilder().setRole(role).setWhich(which).build();
        while (true) {
            boolean last = !Instant.now().isBefore(deadline);
            try {
                RestartVerdict verdict = client.call(Endpoints.SAFE_TO_RESTART, request);
                if (verdict.getSafe() || last) {
                    show(verdict, SafeToRestartCommand::print);
                    return verdict.getSafe() ? 0 : 1;
                }
            } catch (OperationFailedException e) {
                // The only controller that knows the call may be the one that is still starting.
                if (last) {
                    throw e;
                }
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private static void print(RestartVerdict verdict, Screen screen) {
        screen.line(verdict.getSafe() ? "Safe to restart. " + verdict.getCost() : "NOT SAFE to restart:");
        verdict.getObstaclesList().forEach(obstacle -> screen.line("  " + obstacle));
    }
}
