package tv.tiercast.cli.operate;

import java.util.List;
import picocli.CommandLine.Command;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;

@Command(name = "audit", description = "Lists who changed what, oldest first.")
public final class AuditCommand extends ClientCommand {
    @Override
    int run(OperatorClient client) {
        return show(client.call(Endpoints.AUDIT), (trail, screen) -> {
            screen.table(
                    "WHEN|WHO|ACTION|DETAIL",
                    trail.getEntriesList(),
                    entry -> List.of(
                            Screen.time(entry.getWallMs()),
                            entry.getWho(),
                            entry.getAction()
                                    + (entry.getConfigVersion() == 0
                                            ? ""
                                            : " (version " + entry.getConfigVersion() + ")"),
                            entry.getDetail()));
            if (trail.getIncomplete()) {
                screen.line("INCOMPLETE: some shards gave no sure answer, so the newest entries may be missing.");
            }
        });
    }
}
