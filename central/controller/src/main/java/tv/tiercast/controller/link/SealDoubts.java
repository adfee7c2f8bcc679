package tv.tiercast.controller.link;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;

/**
 * The sites for which one link's agent has handed back something that only a retired ticket key has sealed. Believing it
 * might admit a forgery, and serving the site would overwrite it, so they wait for an operator. Any thread may call it.
 */
public final class SealDoubts {
    static final String CAUSE = "only a retired ticket key has sealed what the site hands back. Revoke any stolen"
            + " agent's certificate, and then run 'tiercast access trust-retired-keys'";

    private final Set<Integer> sites = ConcurrentHashMap.newKeySet();
    private final Settings atOpening;
    private volatile boolean all;

    SealDoubts(Settings atOpening) {
        this.atOpening = atOpening;
    }

    public void add(int site) {
        sites.add(site);
    }

    /** The catalog belongs to all of the agent's sites. */
    void addAll() {
        all = true;
    }

    public boolean cover(int site) {
        return all || (!sites.isEmpty() && sites.contains(site));
    }

    /** Whether there are any that these settings might settle. They may have been raised while this controller lagged. */
    boolean areOutdatedBy(Settings now) {
        return (all || !sites.isEmpty())
                && (SettingsEdits.trustsRetiredKeys(now)
                        || !now.getTicketKeysList().equals(atOpening.getTicketKeysList()));
    }
}
