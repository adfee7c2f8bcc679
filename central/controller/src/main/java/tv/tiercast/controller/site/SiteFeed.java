package tv.tiercast.controller.site;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.EncodedRecords;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.replication.Replica;

/** What one replica sends to a site's present owner: committed records, snapshots, keys and questions. */
final class SiteFeed {
    private static final long RELAY_MS = 2000;
    private static final long REPEAT_MS = 400;
    private static final long NEVER_MS = Long.MIN_VALUE / 2;

    private final SiteLog log;
    private final SiteContact contact;
    private final SiteHost host;
    private @Nullable AgentLink link;
    private long sentVersion;
    private long sentKeysVersion;
    private long snapshotAtMs = NEVER_MS;
    private long askedAtMs = NEVER_MS;
    private long relayAskedAtMs = NEVER_MS;
    private long relayedAtMs = NEVER_MS;
    private int relayer = Replica.NOBODY;

    SiteFeed(SiteLog log, SiteContact contact, SiteHost host) {
        this.log = log;
        this.contact = contact;
        this.host = host;
    }

    /** The owner has spoken on this link. */
    void bind(AgentLink newest) {
        if (!newest.equals(link) && newest.isOpen()) {
            link = newest;
            sentVersion = 0;
            sentKeysVersion = 0;
            snapshotAtMs = NEVER_MS;
        }
    }

    /** The owner asks this replica to stand in for a leader that it cannot hear. */
    void startRelaying() {
        relayAskedAtMs = host.nowMs();
    }

    /** Another replica has passed on a message from the owner. */
    void onRelayedBy(int controller) {
        relayer = controller;
        relayedAtMs = host.nowMs();
    }

    boolean isRelayed() {
        return host.nowMs() - relayedAtMs < RELAY_MS;
    }

    /** Whether the owner looks to this replica for all its records. */
    boolean isSource() {
        return host.isLeading() || host.nowMs() - relayAskedAtMs < RELAY_MS;
    }

    void resendKeys() {
        sentKeysVersion = 0;
    }

    /** A snapshot that has just left is not sent again, since the request may have crossed it. */
    void resendRecords() {
        if (host.nowMs() - snapshotAtMs >= REPEAT_MS) {
            sentVersion = 0;
        }
    }

    /** Sends whatever the owner may lack. */
    void push() {
        ClusterView fleet = host.node().fleet();
        if (link == null || !link.isOpen() || log.isUnreported(fleet)) {
            return;
        }
        int site = log.ledger().site();
        if (sentKeysVersion != fleet.keysVersion(site)) {
            sentKeysVersion = fleet.keysVersion(site);
            host.outbox().add(link, ToSite.newBuilder().setSite(site).setKeys(fleet.keysOf(site)));
        }
        long from = Math.max(sentVersion, contact.haveVersion());
        if (from >= log.ledger().version()) {
            return;
        }
        sentVersion = log.ledger().version();
        List<ByteString> records = log.recordsAfter(from);
        if (records != null) {
            EncodedRecords.Builder message = EncodedRecords.newBuilder().setSite(site);
            host.outbox().add(link, message.addAllRecords(records).build().toByteString());
        } else {
            snapshotAtMs = host.nowMs();
            host.node().counters().count(Counter.SNAPSHOTS_SENT);
            host.outbox()
                    .add(
                            link,
                            ToSite.newBuilder()
                                    .setSite(site)
                                    .setSnapshot(log.ledger().snapshot()));
        }
    }

    void askForFullDigest() {
        if (host.nowMs() - askedAtMs < REPEAT_MS) {
            return;
        }
        askedAtMs = host.nowMs();
        ToSite question = ToSite.newBuilder()
                .setSite(log.ledger().site())
                .setWantFullDigest(true)
                .build();
        send(question);
        if (isRelayed()) {
            host.tell(relayer, PeerMessage.newBuilder().setPassBack(question));
        }
    }

    void send(ToSite message) {
        if (link != null) {
            host.outbox().add(link, message.toByteString());
        }
    }
}
