package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Line-ups with no channels, or with nothing to lower a viewer to. */
class BareLineUpTest extends NetworkFolder {
    private static final String SD = "{kbps: 1500, height: 576, fps: 25, codec: h264}";
    private static final String HD = "{kbps: 6000, height: 1080, fps: 25, codec: h264}";

    @Test
    void aNewClusterHasNoChannelsButASiteNeedsOne() {
        assertThat(NetworkFile.empty().getChannelsList()).isEmpty();
        NetworkCheck.check(NetworkFile.empty());
        refused(SITE, "at least one channel");
    }

    @Test
    void oneTierForEachChannelDrawsOneWarning() {
        read(lineUp(SD, HD));
        assertThat(warnings).singleElement().asString().contains("each of the 2 channels has only one tier");
    }

    @Test
    void aChannelWithOneTierAmongLaddersDoesNot() {
        read(lineUp(SD, SD + ", " + HD));
        assertThat(warnings).isEmpty();
    }

    private static String lineUp(String first, String second) {
        return channel("tiers: [" + first + "]") + "- {number: 2, name: b, tiers: [" + second + "]}\n";
    }
}
