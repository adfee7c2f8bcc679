package tv.tiercast.lab.video;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;

/**
 * Sends the groups to the upstream switch, each at its tier's rate. One machine cannot send a whole catalog, so a group
 * is idle until some viewer is placed in it, and again some seconds after the last has gone. It has one
 * thread, since packets that two cores pass through one shaper can overtake each other.
 */
final class HeadEnd {
    /** Longer than a forwarder may keep an old group, so that it is the switch that stops it. */
    private static final long LINGER_US = 5_000_000;

    private static final long TURN_NANOS = 500_000;

    private record Demand(ChannelConfig channel, int rung, int change) {}

    private final Clips clips;
    private final List<Clip> byRung;
    private final long startUs;
    private final HeadEndLag.Notes lag;
    private final Queue<Demand> demands = new ConcurrentLinkedQueue<>();
    private final Map<TierConfig, Sender> byTier = new HashMap<>();
    private final List<Sender> senders = new ArrayList<>();
    private final ByteBuffer datagram = ByteBuffer.allocateDirect(PaddedStream.MOST_BYTES);
    private final NetworkInterface feed;

    HeadEnd(Clips clips, Path lagFile) throws IOException {
        this.lag = new HeadEndLag.Notes(lagFile);
        this.clips = clips;
        this.byRung = IntStream.range(0, clips.count())
                .mapToObj(rung -> Clip.read(clips.fileOf(rung)))
                .toList();
        this.feed = Objects.requireNonNull(NetworkInterface.getByName(VideoNetwork.FEED));
        this.startUs = nowUs();
    }

    /** The lab's clock, on the runner's machine. */
    static long nowUs() {
        return System.nanoTime() / 1_000;
    }

    long startUs() {
        return startUs;
    }

    /** A viewer has entered (1) or left (-1) a group. Any thread may call it. */
    void count(ChannelConfig channel, int rung, int change) {
        demands.add(new Demand(channel, rung, change));
    }

    /** Never returns. */
    void play() {
        try {
            PlayClock clock = new PlayClock();
            while (true) {
                long beganUs = nowUs();
                long playedUs = clock.advanceTo(beganUs - startUs);
                turn(playedUs);
                lag.add(beganUs, beganUs - startUs - playedUs);
                LockSupport.parkNanos(TURN_NANOS);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void turn(long playedUs) throws IOException {
        for (Demand demand = demands.poll(); demand != null; demand = demands.poll()) {
            TierConfig tier = demand.channel.getTiers(demand.rung);
            Sender sender = byTier.get(tier);
            if (sender == null) {
                sender = new Sender(tier, byRung.get(demand.rung), clips.aheadUs(demand.channel.getNumber()), playedUs);
                byTier.put(tier, sender);
                senders.add(sender);
            }
            sender.viewers += demand.change;
            sender.changedUs = playedUs;
        }
        for (int i = senders.size() - 1; i >= 0; i--) {
            Sender sender = senders.get(i);
            while (sender.stream.dueUs() <= playedUs + sender.aheadUs) {
                sender.stream.next(datagram.clear());
                sender.socket.write(datagram.flip());
            }
            if (sender.viewers == 0 && playedUs - sender.changedUs > LINGER_US) {
                byTier.remove(senders.remove(i).tier);
                sender.socket.close();
            }
        }
    }

    private final class Sender {
        final TierConfig tier;
        final long aheadUs;
        final PaddedStream stream;
        final DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET);
        int viewers;
        long changedUs;

        Sender(TierConfig tier, Clip clip, long aheadUs, long playedUs) throws IOException {
            this.tier = tier;
            this.aheadUs = aheadUs;
            this.stream = new PaddedStream(clip, tier.getKbps(), (int) ((playedUs + aheadUs) / Clips.FRAME_US) + 1);
            int source = tier.getSource() == 0 ? VideoNetwork.HEAD_END : tier.getSource();
            socket.setOption(StandardSocketOptions.IP_MULTICAST_IF, feed)
                    .setOption(StandardSocketOptions.IP_MULTICAST_LOOP, false)
                    // What waits in a shaper's queue still counts against the socket that sent it.
                    .setOption(StandardSocketOptions.SO_SNDBUF, 4 << 20)
                    .bind(new InetSocketAddress(InetAddresses.fromInteger(source), 0))
                    .connect(new InetSocketAddress(
                            InetAddresses.fromInteger((int) (tier.getAddress() >>> 16)),
                            (int) tier.getAddress() & 0xFFFF))
                    .configureBlocking(false);
        }
    }
}
