package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;

class FatalErrorsTest {
    private final Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
    private final Error error = new OutOfMemoryError("Cannot reserve direct buffer memory");
    private RealPlatform platform;

    @BeforeEach
    void start(@TempDir Path folder) {
        Path keys = folder.resolve("edge");
        Pki.create(folder).issue(new Identity(Identity.Role.AGENT, "edge", SiteSet.ALL), List.of(), 1, keys);
        platform = RealPlatform.startNode(Credentials.load(keys));
    }

    @AfterEach
    void stop() {
        platform.close();
        Thread.setDefaultUncaughtExceptionHandler(before);
    }

    @Test
    void anErrorOnAThreadOfItsOwnStopsTheNode() throws Exception {
        new Thread(this::fail).start();
        assertStopped();
    }

    @Test
    void anErrorWhileASocketIsFlushedStopsTheNode() throws Exception {
        platform.newLoop("lane").afterTurn(this::fail);
        assertStopped();
    }

    @Test
    void anErrorThatNettyHandsToAHandlerStopsTheNode() throws Exception {
        platform.newLoop("lane").netty().execute(() -> FatalErrors.passOn(error));
        assertStopped();
    }

    private void fail() {
        throw error;
    }

    private void assertStopped() throws Exception {
        assertThat(platform.failure().get(60, SECONDS)).hasCause(error);
    }
}
