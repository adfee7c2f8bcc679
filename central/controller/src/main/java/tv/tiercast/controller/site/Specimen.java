package tv.tiercast.controller.site;

import com.google.protobuf.ByteString;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerImage;
import tv.tiercast.protocol.site.Digest;

/** A copy of a live site, which any thread may use. */
public record Specimen(ClusterView fleet, LedgerImage ledger, Digest links) {
    /** Call it on the site's loop. */
    public static Specimen of(ReplicatedSite site) {
        Ledger ledger = site.ledger();
        Digest.Builder links = Digest.newBuilder().setFull(true).setSurveyedVersion(ledger.version());
        for (int slot = 0; slot < ledger.size(); slot++) {
            links.addViewer(ledger.viewer(slot)).addLink(site.measurements().link(ledger.viewer(slot)));
        }
        return new Specimen(site.host.node().fleet().only(site.id()), ledger.capture(), links.build());
    }

    /** The ledger, as a chunk of a shard's snapshot. */
    public ByteString chunk() {
        return SiteImage.newBuilder()
                .setFormat(Formats.VERSION)
                .setLedger(ledger.toSnapshot())
                .build()
                .toByteString();
    }
}
