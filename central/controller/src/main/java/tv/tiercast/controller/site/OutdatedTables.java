package tv.tiercast.controller.site;

import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.TableTerms;

/** A forwarder that a site has left keeps its table and its settings. After a loss of history, they must not pass for the site's. */
public final class OutdatedTables {
    private OutdatedTables() {}

    /** Whether the sender's table is from before this opening, unless it made that itself or is told to take over. */
    public static boolean isBehind(FromSite message, LastOpener last) {
        TableTerms table = message.getTableTerms();
        Owner opener = last.getOwner();
        Attach attach = message.getAttach();
        boolean excused = message.hasAttach()
                && (!attach.getStandby() || attach.getViewerAddress().equals(opener.getViewerAddress()));
        return table.getOpener() != 0
                && opener.getClockId() != 0 // or else the log's version counts another history
                && table.getOpener() != opener.getClockId()
                && table.getVersion() < last.getVersion()
                && !excused;
    }
}
