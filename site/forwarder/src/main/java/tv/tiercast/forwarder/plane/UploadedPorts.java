package tv.tiercast.forwarder.plane;

import java.util.List;
import tv.tiercast.protocol.ports.PortRow;

/** Whatever gives a forwarder's data planes the ports tables that come from the controllers. Calls come one at a time, on any thread. */
public interface UploadedPorts {
    /** Throws {@link tv.tiercast.runtime.BadInputException}, and keeps the site's earlier table, if it cannot use this one. */
    void take(int site, List<PortRow> rows);

    /** It has had the tables that were on the disk, and no plane is open yet. It may throw to stop the start. */
    default void onLoaded() {}
}
