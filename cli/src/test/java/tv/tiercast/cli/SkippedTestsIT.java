package tv.tiercast.cli;

import static org.junit.jupiter.api.Assumptions.abort;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Stands for the tests that this build leaves out, and says what they are. Maven would not mention them. */
class SkippedTestsIT {
    private static final Map<String, String> BY_TAG = Map.of(
            "browser", "the console and the web players, which need chromium and chromedriver",
            "linux", "real multicast, video and link monitors, which need Linux, iproute2, nftables, ffmpeg and snmpd");

    @Test
    void testsThatNeedOtherPrograms() {
        List<String> skipped = BY_TAG.keySet().stream()
                .sorted()
                .filter(System.getProperty("tiercast.skipped")::contains)
                .map(tag -> "Skipped the tests of " + BY_TAG.get(tag) + ". Run them with -Pall, or through .ci/run.")
                .toList();
        skipped.forEach(System.out::println);
        if (!skipped.isEmpty()) {
            abort(String.join("\n", skipped));
        }
    }
}
