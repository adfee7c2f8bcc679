package tv.tiercast.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("linux")
class OtherSwitchesIT {
    @Test
    void aTrialChangesNothingAndReportsWhatItWouldHaveDone(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "switches.py", "observe"))
                .contains("The bridge is as it was", "observing: the forwarder of site 0", ",3000,2000,2100,");
    }

    @Test
    void openVswitchKeepsItsVlansAndACutWaitsForTheUpstreamSwitch(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "switches.py", "vlans")).contains("keep their effect", "the upper had stopped");
    }

    @Test
    void nothingIsConfirmedThatOpenVswitchHasNotDone(@TempDir Path home) throws Exception {
        assertThat(BoxesIT.run(home, "switches.py", "ovs"))
                .contains(
                        "no_port",
                        "the cut is pending",
                        "did not answer within 10 s",
                        "it has ended",
                        "lost its rules");
    }
}
