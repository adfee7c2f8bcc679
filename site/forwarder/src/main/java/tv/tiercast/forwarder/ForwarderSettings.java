package tv.tiercast.forwarder;

import java.nio.file.Path;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/**
 * How a forwarder runs.
 *
 * @param loops how many threads share the sites; 0 chooses by the machine's cores
 * @param compactAfterBytes the log is not rewritten before it has grown by this much
 */
public record ForwarderSettings(Address listen, Path folder, SiteSet sites, int loops, long compactAfterBytes) {
    public static final long COMPACT_AFTER_BYTES = 16 << 20;

    public ForwarderSettings {
        if (loops < 0 || loops > 64) {
            throw new BadInputException("a forwarder takes 1 to 64 threads, not " + loops);
        }
    }

    public ForwarderSettings(Address listen, Path folder, SiteSet sites) {
        this(listen, folder, sites, 0, COMPACT_AFTER_BYTES);
    }
}
