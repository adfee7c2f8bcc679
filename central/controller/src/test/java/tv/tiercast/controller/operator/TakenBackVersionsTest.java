package tv.tiercast.controller.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakenBackVersionsTest {
    private static final long GENERATION = 1_000;

    /** The backup is of version 3, and a site has handed back the catalog of version 6. */
    @Test
    void everyVersionSinceTheBackupCountsAsLost() {
        Settings.Builder settings =
                Settings.newBuilder().setGeneration(GENERATION).setRestoredFrom(6);
        settings.getConfigBuilder().setVersion(GENERATION + 1);
        LongStream.of(GENERATION, 2, 1)
                .forEach(version -> settings.addEarlierConfigsBuilder().setVersion(version));

        assertThat(SettingsEdits.firstTakenBack(settings.build())).isEqualTo(4);
    }
}
