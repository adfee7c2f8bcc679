package tv.tiercast.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The release that this code belongs to. */
public final class Release {
    /** As in the build's {@code pom.xml}. */
    public static final String VERSION = read();

    /** Why their links are refused. */
    public static final String TOO_OLD =
            "nodes of 0.4.0 and older cannot work with this release; upgrade every node to 0.5.0 first, or stop them all and start this one";

    private Release() {}

    private static String read() {
        try {
            return Resources.toString(Resources.getResource(Release.class, "version.txt"), UTF_8)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
