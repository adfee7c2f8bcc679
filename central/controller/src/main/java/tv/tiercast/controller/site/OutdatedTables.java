package tv.tiercast.controller.site;

import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;

/** A forwarder that a site has left keeps its table and its settings. After a loss of history, they must not pass for the site's. */
public final class OutdatedTables {
    private OutdatedTables() {}

    /** Whether the sender's table is from before this opening, unless it made that itself or is told to take over. */
    public static boolean isBehind(FromSite message, Owner opener) {
        long tableEpoch = message.getTableTerms().getEpoch();
        Attach attach = message.getAttach();
        boolean excused = message.hasAttach()
                && (!attach.getStandby() || attach.getViewerAddress().equals(opener.getViewerAddress()));
        return tableEpoch != 0 && tableEpoch < opener.getEpoch() && !excused;
    }
}
