package tv.tiercast.cli.operate;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.ConfigPreview;
import tv.tiercast.api.model.ConfigVersion;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Screen;

/** What {@code config diff}, {@code apply} and {@code rollback} share: a preview, and then perhaps the change. */
abstract class ConfigChangeCommand extends ClientCommand {
    private static final int SHOWN_CHANGES = 40;

    @Option(names = "--every-site", hidden = true)
    @SuppressWarnings("unused") // scripts may still give it
    private boolean everySite;

    ConfigPreview preview(OperatorClient client, ConfigChange.Builder change) {
        return client.call(Endpoints.CONFIG_PREVIEW, change.build());
    }

    static void print(ConfigPreview preview, Screen screen) {
        if (preview.getChangesCount() == 0) {
            screen.line("No difference from version " + preview.getBaseVersion() + ".");
            return;
        }
        screen.line("Against version " + preview.getBaseVersion() + ":");
        preview.getChangesList().stream().limit(SHOWN_CHANGES).forEach(line -> screen.line("  " + line));
        if (preview.getChangesCount() > SHOWN_CHANGES) {
            screen.line("  and " + (preview.getChangesCount() - SHOWN_CHANGES)
                    + " more; 'config diff --json' lists them all");
        }
        ImpactReport.print(preview.getImpact(), screen.gap());
    }

    /** Shows the preview and applies the change. */
    abstract static class Applying extends ConfigChangeCommand {
        @Option(
                names = "--allow-parking",
                description = "Go ahead even if viewers would be parked, or may be at a site that has not reported.")
        private boolean allowParking;

        @Option(
                names = "--give-up-unreported",
                description =
                        "After a restore or a recovery, do not wait for the sites. This network replaces any later"
                                + " one that they hold, which may park their viewers.")
        private boolean giveUpUnreported;

        @Option(
                names = {"-m", "--comment"},
                paramLabel = "TEXT",
                description = "For the audit trail.")
        private @Nullable String comment;

        abstract ConfigChange.Builder change(OperatorClient client);

        @Override
        final int run(OperatorClient client) {
            ConfigChange.Builder change = change(client)
                    .setComment(comment == null ? "" : comment)
                    .setAllowParking(allowParking)
                    .setGiveUpUnreported(giveUpUnreported);
            ConfigPreview preview = preview(client, change);
            if (!json) {
                show(preview, ConfigChangeCommand::print);
            }
            ConfigVersion version = client.call(
                    Endpoints.CONFIG_APPLY,
                    change.setBaseVersion(preview.getBaseVersion()).build());
            return show(version, (applied, screen) -> {
                if (applied.getVersion() != preview.getBaseVersion()) {
                    screen.gap()
                            .line("Applied as version " + applied.getVersion()
                                    + ". To undo it: tiercast config rollback " + preview.getBaseVersion());
                }
            });
        }
    }
}
