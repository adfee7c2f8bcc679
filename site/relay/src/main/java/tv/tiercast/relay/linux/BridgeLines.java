package tv.tiercast.relay.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.sun.jna.LastErrorException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.BridgeView;
import tv.tiercast.forwarder.linux.PacketRing;
import tv.tiercast.forwarder.linux.QueueDrops;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.relay.box.IgmpRecord;
import tv.tiercast.relay.box.LinePorts;
import tv.tiercast.relay.play.Senders;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.relay.repair.BoxRepair;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** The ports of a Linux bridge that a forwarder steers. It changes nothing in the kernel, and lasts as long as the process. */
public final class BridgeLines implements LinePorts {
    private static final Logger LOG = LoggerFactory.getLogger(BridgeLines.class);
    /** Nothing is sent to it. */
    private static final GroupAddress ANY_GROUP = new GroupAddress(0xEF00_0001_0009L, 0);

    /** A line that has lost a group may get repairs of it for this long. */
    private static final Duration ENTRIES_LAST = Duration.ofMillis(100);

    private final BridgeView view;
    private final PacketRing ring;
    private final IgmpSocket igmp;
    private final RtcpDesk rtcp;
    private final QueueDrops queues = new QueueDrops();
    private final Senders senders = new SendThreads(Runtime.getRuntime().availableProcessors());
    private volatile BridgeView.Indexes indexes;
    private volatile Map<String, Integer> accessNodes = Map.of();
    /** The one that streams are sent from; 0 if there is none. */
    private volatile int ownAddress;

    /** @param surveyor a loop that may be kept busy for milliseconds */
    public BridgeLines(String bridge, String uplink, Loop surveyor) {
        view = new BridgeView(bridge, uplink);
        indexes = view.look();
        if (indexes.uplink() == 0) {
            throw new OperationFailedException("there is no bridge " + bridge + " with a port " + uplink);
        }
        ring = new PacketRing(indexes.uplink());
        igmp = new IgmpSocket(this::boxesAt);
        ownAddress = findOwnAddress();
        BridgeView ownView = new BridgeView(bridge, uplink);
        rtcp = new RtcpDesk(
                index -> indexes.lines().inverse().get(index),
                Suppliers.memoizeWithExpiration(() -> entriesOf(ownView), ENTRIES_LAST),
                this::boxesAt);
        rtcp.addTarget(ownAddress);
        rtcp.start();
        surveyor.every(1, SECONDS, this::survey);
    }

    @Override
    public void listen(BiConsumer<String, List<IgmpRecord>> listener) {
        igmp.listen(new IgmpSocket.Hearer() {
            private final Set<String> toldOfTags = new HashSet<>();

            @Override
            public void onReport(int index, List<IgmpRecord> records) {
                String port = indexes.lines().inverse().get(index);
                if (port != null) {
                    listener.accept(port, records);
                }
            }

            @Override
            public void onTagged(int index) {
                String port = indexes.lines().inverse().get(index);
                if (port != null && toldOfTags.add(port)) {
                    LOG.warn(
                            "{} sends IGMP with a VLAN tag, which is refused. For boxes there, make the VLAN's own interface the bridge's port",
                            port);
                }
            }
        });
    }

    @Override
    public void tapUplink(Uplink.Tap tap) {
        ring.showTo(new Uplink.Tap() {
            @Override
            public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
                if (whole && rtcp.tiers.isWanted()) {
                    rtcp.tiers.onDatagram(address, source, data, length, LineStream.nowMs());
                }
                tap.onDatagram(address, source, data, length, whole, atUs);
            }

            @Override
            public void onSkipped() {
                tap.onSkipped();
            }
        });
    }

    @Override
    public Senders senders() {
        return senders;
    }

    @Override
    public void setRepairing(boolean on) {
        rtcp.setServing(on);
    }

    @Override
    public void setAccessNodes(Map<String, Integer> boxesByPort) {
        accessNodes = boxesByPort;
    }

    private int boxesAt(int index) {
        String port = indexes.lines().inverse().get(index);
        return port == null ? 0 : accessNodes.getOrDefault(port, 0);
    }

    @Override
    public int indexOf(String port) {
        return indexes.lines().getOrDefault(port, 0);
    }

    /**
     * A snooping switch on the line learns where to send joins only from a query that has a sender (RFC 4541, 2.1.1). A box with no
     * route to that sender may drop such a query, so one from 0.0.0.0 follows.
     */
    @Override
    public void query(String port, int group, int answerWithinMs, int igmpVersion) {
        int own = ownAddress;
        if (group == 0 && own != 0) {
            igmp.query(indexOf(port), own, group, answerWithinMs, igmpVersion);
        }
        igmp.query(indexOf(port), 0, group, answerWithinMs, igmpVersion);
    }

    @Override
    public StreamSink open(String port, BoxAddress address, IntSupplier lineKbps, IntSupplier rtpNumbers) {
        int index = indexOf(port);
        if (index == 0) {
            throw new OperationFailedException(
                    "cannot send " + address.address() + " to " + port + ": it has no carrier");
        }
        // The group names the sender, so that every relay is the same one to a box.
        DatagramPacker packer =
                new DatagramPacker(address.rtp(), address.address().group(), rtpNumbers);
        StreamDrops drops = new StreamDrops(index, address.address().group(), () -> queues.dropsAt(index));
        BoxRepair repair = address.rtp()
                ? new BoxRepair(
                        rtcp.repairsOf(index), ThreadLocalRandom.current().nextInt())
                : null;
        LineStream stream = new LineStream(
                () -> new LineSocket(index, address.address()),
                packer,
                lineKbps,
                drops,
                repair,
                accessNodes.containsKey(port));
        if (address.rtp()) {
            rtcp.addTarget(address.address().source());
            stream.whenClosed(rtcp.register(index, address.address().group(), stream));
        }
        return stream;
    }

    @Override
    public Set<String> flooding() {
        Set<Integer> muted = igmp.muted();
        return muted.isEmpty()
                ? Set.of()
                : Maps.filterValues(indexes.lines(), muted::contains).keySet();
    }

    private static Set<Entry> entriesOf(BridgeView view) {
        try {
            return view.entriesOfRecentPorts();
        } catch (OperationFailedException | LastErrorException e) {
            LOG.debug("cannot tell which groups the lines hold, and repairs none", e);
            return Set.of();
        }
    }

    private int findOwnAddress() {
        int anyPort = indexes.lines().values().stream().findFirst().orElse(indexes.uplink());
        try (LineSocket trial = new LineSocket(anyPort, ANY_GROUP)) {
            return trial.ownAddress;
        } catch (OperationFailedException e) {
            return 0; // each stream names the cause
        }
    }

    private void survey() {
        try {
            queues.read();
            indexes = view.look();
            ownAddress = findOwnAddress();
            rtcp.addTarget(ownAddress);
            if (indexes.uplink() != 0) {
                ring.bindTo(indexes.uplink());
            }
        } catch (OperationFailedException | LastErrorException e) {
            LOG.debug("cannot look at the bridge, and keeps what it last saw", e);
        }
    }
}
