package tv.tiercast.controller.site;

import tv.tiercast.controller.node.Fleet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerImage;
import tv.tiercast.protocol.site.Digest;

/** A copy of a live site, which any thread may use. */
public record Specimen(Fleet fleet, LedgerImage ledger, Digest links) {
    /** Call it on the site's loop. */
    public static Specimen of(Site site) {
        Ledger ledger = site.ledger();
        Digest.Builder links = Digest.newBuilder().setFull(true).setSurveyedVersion(ledger.version());
        for (int slot = 0; slot < ledger.size(); slot++) {
            links.addViewer(ledger.viewer(slot)).addLink(site.measurements().link(ledger.viewer(slot)));
        }
        return new Specimen(site.host.node().fleet().only(site.id()), ledger.capture(), links.build());
    }
}
