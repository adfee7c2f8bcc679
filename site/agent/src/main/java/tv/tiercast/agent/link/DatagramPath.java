package tv.tiercast.agent.link;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.DatagramKeys;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.SealedChannel;

/**
 * A lane's sealed datagrams to and from one controller, and whether they pass. All that is posted gets an answer, so a
 * silence puts the path in doubt. The keys outlive the link that brought them.
 */
final class DatagramPath {
    /** A silence is doubted once it is so much longer than twice the recent longest. That leaves time to renew a lease by the link,
     * and spares a controller that is only slow the copies. */
    private static final long DOUBT_MS = 100;

    private static final long LONGEST_USUAL_WAIT_MS = 1_000;

    /** A NAT that changes our address with each datagram must not set off an endless exchange of cookies. */
    private static final long COOKIES_EVERY_MS = 50;

    /** The link has spoken after so many datagrams in a row that got no answer. */
    private static final int MISSED_IF_BLOCKED = 16;

    private static final long NEVER = Long.MAX_VALUE;
    private static final byte[] NO_FRAME = {};

    private record Keys(SealedChannel channel, InetSocketAddress to, Identity peer, long sinceMs) {}

    private final Network network;
    private final DatagramPort port;
    private final SiteClock clock;
    private final ControlLoss loss;
    private @Nullable Keys keys;
    private boolean ofFormerLink;
    private long cookie;
    private long cookieMs;
    private boolean hasPassed;
    private long unansweredSinceMs = NEVER;
    private long longestWaitMs;
    private boolean sentSinceLinkSpoke;
    private int missed;

    DatagramPath(Network network, DatagramPort port, SiteClock clock, ControlLoss loss) {
        this.network = network;
        this.port = port;
        this.clock = clock;
        this.loss = loss;
    }

    /** Shows our address at once, so that the controller can answer by datagram. The first cookie names the last keys. */
    void onKeys(DatagramKeys issued, InetSocketAddress to, Identity peer) {
        SealedChannel channel = new SealedChannel(
                issued.getId(),
                network.sealer(issued.getToController().toByteArray()),
                network.sealer(issued.getToAgent().toByteArray()));
        long formerId = keys == null ? 0 : keys.channel.id();
        forget();
        cookie = formerId;
        keys = new Keys(channel, to, peer, clock.nowMs());
        ofFormerLink = false;
        send(NO_FRAME);
    }

    void forget() {
        keys = null;
        cookie = 0;
        cookieMs = 0;
        hasPassed = false;
        missed = 0;
        unansweredSinceMs = NEVER;
    }

    /** The keys serve on until the new link has brought its own, which takes long on a congested uplink. */
    void onNewLink() {
        ofFormerLink = true;
    }

    /** Whether what it brings is the word of a link that has closed. */
    boolean isOfFormerLink() {
        return ofFormerLink;
    }

    /** They end with the controller's certificate. And a machine that has slept may be a copy, whose nonces have been used. */
    boolean hasKeys() {
        if (keys != null
                && (clock.sleptUntilMs() > keys.sinceMs || !network.guard().trusts(keys.peer))) {
            forget();
        }
        return keys != null;
    }

    /** Whether what is posted should take the link too. */
    boolean isInDoubt() {
        return !hasPassed || ofFormerLink || silentForMs() > DOUBT_MS + 2 * longestWaitMs;
    }

    /** See {@link ControlLoss#isUnderWay}. */
    boolean isLossy() {
        return loss.isUnderWay();
    }

    void onLinkSpoke() {
        missed += sentSinceLinkSpoke && missed < MISSED_IF_BLOCKED ? 1 : 0;
        sentSinceLinkSpoke = false;
    }

    /** Whether only the link reaches the controller. */
    boolean isBlocked() {
        return missed == MISSED_IF_BLOCKED && silentForMs() > SiteProtocol.CUT_OFF_MS;
    }

    /** Since the first datagram that nothing has followed from the controller. */
    private long silentForMs() {
        return unansweredSinceMs == NEVER ? 0 : clock.nowMs() - unansweredSinceMs;
    }

    /** Without keys, it is lost. */
    void send(byte[] frame) {
        if (hasKeys() && keys != null) {
            unansweredSinceMs = Math.min(unansweredSinceMs, clock.nowMs());
            sentSinceLinkSpoke = true;
            port.sendAtOnce(keys.to, keys.channel.seal(cookie, frame));
        }
    }

    /** Takes any datagram, which may be another controller's. Returns its frame, if it is ours and has one. */
    byte @Nullable [] open(byte[] data, int length) {
        SealedChannel.Opened opened = keys == null ? null : keys.channel.open(data, length);
        if (opened == null || !hasKeys()) {
            return null;
        }
        loss.onDatagram(opened.skipped(), clock.nowMs());
        if (opened.cookie() != 0) {
            onCookie(opened.cookie());
            return null;
        }
        hasPassed = true;
        missed = 0;
        longestWaitMs = Math.max(longestWaitMs * 3 / 4, Math.min(LONGEST_USUAL_WAIT_MS, silentForMs()));
        unansweredSinceMs = NEVER;
        return opened.frame().length == 0 ? null : opened.frame();
    }

    private void onCookie(long sent) {
        cookie = sent;
        if (clock.nowMs() - cookieMs >= COOKIES_EVERY_MS) {
            cookieMs = clock.nowMs();
            send(NO_FRAME);
        }
    }
}
