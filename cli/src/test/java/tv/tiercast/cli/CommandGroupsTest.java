package tv.tiercast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CommandGroupsTest {
    private final CommandLine root = Main.commandLine();

    @Test
    void theHelpListsEachCommandUnderItsReader() {
        assertThat(root.getUsageMessage(CommandLine.Help.Ansi.OFF))
                .containsSubsequence(
                        "Trying it:",
                        "  demo ",
                        "Running it",
                        "  status ",
                        "Connecting players:",
                        "  watch ",
                        "Changing it",
                        "  simulate ");
    }

    @Test
    void aCommandStillListsItsOwnSubcommands() {
        CommandLine cluster = root.getCommandSpec().subcommands().getOrDefault("cluster", root);

        assertThat(cluster.getUsageMessage(CommandLine.Help.Ansi.OFF))
                .containsSubsequence("Commands:", "  drain ")
                .doesNotContain("Trying it");
    }
}
