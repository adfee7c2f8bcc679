package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.cli.Distribution;

/** What the players lose depends on the machine, so the script prints that, and the manual has the figures. */
@Tag("linux")
class BoxesIT {
    @Test
    void unmodifiedPlayersAreAdmittedAndPlayThroughEveryKindOfMove(@TempDir Path home) throws Exception {
        assertThat(run(home, "story.py")).contains("A standard tv on ch1 at 1,500 kbit/s", "the site carries nothing");
    }

    @Test
    void anUploadedPortsTableReachesPlayersAndBoxesAndOutlastsEveryLoss(@TempDir Path home) throws Exception {
        assertThat(run(home, "ports.py")).contains("never lost its group", "once that is allowed");
    }

    @Test
    void aScrambledChannelIsDescrambledThroughEveryKindOfMove(@TempDir Path home) throws Exception {
        assertThat(run(home, "pay_tv.py")).contains("payloads are the head-end's", "the relay's death");
    }

    @Test
    void lostPacketsAreSentAgainToWhoHoldsTheGroup(@TempDir Path home) throws Exception {
        assertThat(run(home, "repair.py")).contains("gets no repair", "under the next relay");
    }

    @Test
    void aChannelThatTheSiteLacksStartsFromAKeyFrameUpstream(@TempDir Path home) throws Exception {
        assertThat(run(home, "first_picture.py")).contains("after the death", "fetches nothing");
    }

    @Test
    void severalThreadsSendWholeStreamsToAThousandBoxesThroughATakeover(@TempDir Path home) throws Exception {
        assertThat(run(home, "crowd.py")).contains("whole streams at first", "whole streams under the next relay");
    }

    @Test
    void aBranchsCutLeavesThePlayersOnAnotherBranchAlone(@TempDir Path home) throws Exception {
        assertThat(run(home, "ring.py")).contains("home 4 keeps its tier", "No cut has harmed");
    }

    /** What a script in {@code tools/boxes} prints. It must succeed. */
    static String run(Path home, String script, String... arguments) throws Exception {
        String program =
                Distribution.ROOT.resolve("tools/boxes").resolve(script).toString();
        try (Distribution shell = new Distribution(home)) {
            return shell.startProgram(Lists.asList(program, arguments)).ends(0).all();
        }
    }
}
