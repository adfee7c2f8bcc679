package tv.tiercast.agent.link;

import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.site.DatagramKeys;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Network;
import tv.tiercast.runtime.SealedChannel;

/**
 * A lane's sealed datagrams to and from one controller, and whether they pass. The keys outlive the link that brought them.
 */
final class DatagramPath {
    /** A NAT that changes our address with each datagram must not set off an endless exchange of cookies. */
    private static final long COOKIES_EVERY_MS = 50;

    private static final byte[] NO_FRAME = {};

    private record Keys(SealedChannel channel, InetSocketAddress to, Identity peer, long sinceMs) {}

    private final Network network;
    private final DatagramPort port;
    private final SiteClock clock;
    private final ControlLoss loss;
    private final BooleanSupplier allAreLate;
    private @Nullable Keys keys;
    private boolean ofFormerLink;
    private long cookie;
    private long cookieMs;
    private DatagramDoubt doubt;

    DatagramPath(Network network, DatagramPort port, SiteClock clock, ControlLoss loss, BooleanSupplier allAreLate) {
        this.allAreLate = allAreLate;
        this.doubt = new DatagramDoubt(allAreLate);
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
        doubt = new DatagramDoubt(allAreLate);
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

    /** Whether a frame of this size should take the link too. */
    boolean isInDoubt(int bytes) {
        return ofFormerLink || doubt.standsFor(bytes, clock.nowMs());
    }

    /** Whether it passes no datagrams in time, as far as is known. */
    boolean isLate() {
        return doubt.isLate(clock.nowMs());
    }

    /** See {@link ControlLoss#isUnderWay}. */
    boolean isLossy() {
        return loss.isUnderWay();
    }

    void onLinkSpoke(long echoedMs) {
        doubt.onLinkSpoke(echoedMs, clock.nowMs());
    }

    /** Whether only the link reaches the controller in time. */
    boolean isBlocked() {
        return doubt.hasLasted(clock.nowMs());
    }

    /** Without keys, it is lost. */
    void send(byte[] frame) {
        if (hasKeys() && keys != null) {
            port.sendAtOnce(keys.to, keys.channel.seal(cookie, frame));
            doubt.onSent(keys.channel.sent(), frame.length, clock.nowMs());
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
        doubt.onSeen(opened.seen(), opened.seenBits(), clock.nowMs());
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
