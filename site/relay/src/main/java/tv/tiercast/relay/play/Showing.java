package tv.tiercast.relay.play;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.client.receive.TsProgram;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.Loop;

/** A stream of one channel, for one device or for all the boxes behind an access node. It has its viewers' tier, or the slate while there is none that gives a picture. */
public final class Showing {
    /** Longer than a first key frame can take. */
    private static final long FIRST_PICTURE_MS = 3_000;

    /** Longer than a move can take that waits for the upstream switch, and then for a key frame. */
    private static final long STILL_MS = 5_500;

    private final int channel;
    private final StreamSink sink;
    private final UplinkTiers tiers;
    private final ChannelSlates slates;
    private final Loop loop;
    private PacedPlayer player;
    private @Nullable ProxyViewer viewer;
    private List<ProxyViewer> sharers = List.of();
    private Assignment followed = Assignment.getDefaultInstance();
    private @Nullable TierCache tier;
    private long followedMs;
    private long pictureMs;
    private long soundMs;
    private long slateAtMs;

    Showing(int channel, StreamSink sink, UplinkTiers tiers, ChannelSlates slates, Loop loop) {
        this.loop = loop;
        this.channel = channel;
        this.sink = sink;
        this.tiers = tiers;
        this.slates = slates;
        this.player = suited(new PacedPlayer(channel));
        this.slateAtMs = loop.nowMs() + FIRST_PICTURE_MS;
    }

    /** Has this viewer ask for the channel, and follows its assignments. With null it gives its viewer up. */
    public void setViewer(@Nullable ProxyViewer next) {
        if (viewer != null) {
            viewer.wantNothing();
        }
        viewer = next;
        if (next != null) {
            next.want(channel, sink::measure);
        }
    }

    public @Nullable ProxyViewer viewer() {
        return viewer;
    }

    /** Follows these viewers in place of one of its own. The caller has them ask for the channel, and may change the list. */
    public void shareAmong(List<ProxyViewer> viewers) {
        sharers = viewers;
    }

    Stream<ProxyViewer> viewers() {
        return Stream.concat(Stream.ofNullable(viewer), sharers.stream());
    }

    public boolean showsSlate() {
        return player.showsSlate();
    }

    public boolean isScrambled() {
        return tier != null && tier.isScrambled();
    }

    /** Null until something has been sent. */
    public @Nullable PlayPosition position() {
        return player.position();
    }

    /** Goes on from another relay's {@link #position}. Call it before anything is sent. */
    public void resume(PlayPosition position) {
        player = suited(new PacedPlayer(channel, position, loop.nowMs()));
    }

    /** Why its tier gives no picture though it arrives, if that is so. */
    Optional<String> obstacle(long nowMs) {
        return player.showsSlate() && tier != null && nowMs - followedMs > STILL_MS
                ? Optional.of("channel " + channel + " at " + followed.getKbps() + " kbit/s, as " + tier.obstacle())
                : Optional.empty();
    }

    Optional<String> fault() {
        return sink.fault();
    }

    boolean isThreadSafe() {
        return sink.isThreadSafe();
    }

    /** It only reads what other streams use too, so many may be sent at once while the loop waits. */
    void sendDue(byte[] scratch, long nowMs) {
        follow(nowMs);
        for (int length = scratch.length; length == scratch.length; ) {
            length = player.take(scratch, nowMs);
            if (length > 0) {
                sink.send(scratch, length);
            }
        }
        if (player.pictureMs() != pictureMs || (player.soundMs() != soundMs && slates.isRadio(channel))) {
            pictureMs = player.pictureMs();
            soundMs = player.soundMs();
            slateAtMs = nowMs + STILL_MS;
        }
    }

    /** Forgets what has been played, after the stream has made it fail. */
    void restart() {
        player = suited(new PacedPlayer(channel));
        tier = null;
    }

    void close() {
        setViewer(null);
        sink.close();
    }

    private PacedPlayer suited(PacedPlayer fresh) {
        if (sink.stallsOnStills() && slates.isRadio(channel)) {
            fresh.preferSoundAlone();
        }
        return fresh;
    }

    /** Of several, the one with the lowest tier, which every link on their ways has room for. Failing that, one that has had an answer. */
    private @Nullable ProxyViewer leader() {
        ProxyViewer leader = viewer;
        int lowestKbps = Integer.MAX_VALUE;
        for (int i = 0; i < sharers.size(); i++) {
            ProxyViewer sharer = sharers.get(i);
            boolean admitted = sharer.assignment().getChannel() == channel;
            int kbps = admitted ? sharer.assignment().getKbps() : 0;
            if (kbps > 0 ? kbps < lowestKbps : leader == null && (admitted || sharer.refusal() != null)) {
                leader = sharer;
                lowestKbps = kbps > 0 ? kbps : lowestKbps;
            }
        }
        return leader;
    }

    private void follow(long nowMs) {
        ProxyViewer leader = leader();
        boolean admitted = leader != null && leader.assignment().getChannel() == channel;
        Assignment place = leader != null && admitted ? leader.assignment() : Assignment.getDefaultInstance();
        boolean hadTier = followed.getKbps() > 0;
        if (place.getKbps() != followed.getKbps()
                || place.getAddress() != followed.getAddress()
                || place.getSource() != followed.getSource()) {
            followed = place;
            followedMs = nowMs;
            tier = null;
            player.awaitNothing();
            if (place.getKbps() > 0 && !player.hasTier()) {
                tiers.hasten(place, nowMs);
            }
        }
        boolean denied = place.getKbps() == 0 && (admitted || hadTier || (leader != null && leader.refusal() != null));
        if ((denied || nowMs >= slateAtMs) && !player.showsSlate()) {
            TsProgram own = tier == null ? null : tier.program();
            player.showSlate(slates.loop(), own != null ? own : slates.likelyProgram(channel), nowMs);
            tier = null;
        }
        if (place.getKbps() > 0 && (tier == null || nowMs - tier.heardMs() >= UplinkTiers.GONE_MS)) {
            tier = tiers.find(place, nowMs);
            if (tier != null) {
                player.play(tier, followedMs, nowMs);
            }
        }
    }
}
