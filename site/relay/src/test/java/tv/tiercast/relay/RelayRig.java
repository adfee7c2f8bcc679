package tv.tiercast.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.receive.PacedPlayer;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.client.receive.TierCache;
import tv.tiercast.client.receive.TsProgram;
import tv.tiercast.forwarder.plane.Uplink;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.relay.RelayProcess;
import tv.tiercast.protocol.relay.RelaySign;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.relay.box.IgmpRecord;
import tv.tiercast.relay.box.LinePorts;
import tv.tiercast.relay.phone.PhoneCall;
import tv.tiercast.relay.phone.PhoneDoor;
import tv.tiercast.relay.play.Senders;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/**
 * Relays in a simulated world, with a scripted forwarder and agent, lines whose boxes answer queries, and a head-end.
 * Boxes join group N for channel N. The head-end marks each channel's stream with a table that has its number.
 */
final class RelayRig {
    static final int SLATE = 0;
    static final int CHANNELS = 30;

    /** A relay has the memory for one HLS stream of it. */
    static final int HUGE_CHANNEL = 4;
    /** It is off the air at first. The others are in H.264 and AAC. */
    static final int MPEG2_CHANNEL = 30;

    private static final Address FORWARDER = Address.loopback(7600);
    private static final int ON_AIR = 4;
    private static final int MARK_PID = 0x14;

    final World world = new World(1);
    final ScriptedAgent agent = new ScriptedAgent(world);
    final BoxList.Builder rows = BoxList.newBuilder();
    final ChannelGuide.Builder guide = ChannelGuide.newBuilder();
    /** The channels that the head-end does not send at present. */
    final Set<Integer> offAir = new HashSet<>(Set.of(MPEG2_CHANNEL));

    final Set<String> flooding = new HashSet<>();
    final Set<String> unplugged = new HashSet<>();

    /** What each line's boxes answer to a query. */
    final SetMultimap<String, IgmpRecord> joined = LinkedHashMultimap.create();

    /** By channel: changes each packet that the head-end sends. */
    final Map<Integer, ObjIntConsumer<byte[]>> damage = new HashMap<>();

    Address agentFlag = ScriptedAgent.ADDRESS;
    String serving = "first";
    boolean answersBeats = true;
    boolean diskHangs;
    List<String> faults = List.of();
    List<Long> dark = List.of();
    String sendFailure;
    int streamsOpened;
    int queries;
    int evictions;
    /** Of the boxes that join from now on. One of version 2 ignores later queries, and one of version 1 takes 9 s to answer. */
    int igmpVersion = 3;
    /** One for each time that a stream has sent. */
    final List<Integer> rtpNumbersSent = new ArrayList<>();

    /** That of the relay which has opened it last. */
    Consumer<PhoneCall> door;

    private final Map<Integer, BoxAddress> addresses = new HashMap<>();
    private final List<BiConsumer<String, List<IgmpRecord>>> hearers = new ArrayList<>();
    private final List<Uplink.Tap> taps = new ArrayList<>();
    private final List<List<RelaySign>> unreadSigns = new ArrayList<>();
    private final List<WatchedSink> sinks = new ArrayList<>();

    private final Map<Long, Long> requestsSaved = new HashMap<>();
    private ByteString notes = ByteString.EMPTY;
    private ByteString lastingNotes = ByteString.EMPTY;

    RelayRig() {
        for (int channel = 1; channel <= CHANNELS; channel++) {
            addresses.put(channel, new BoxAddress(channel, "", new GroupAddress((long) channel << 16, 0), false));
            guide.putChannels(
                    channel,
                    ChannelGuide.Entry.newBuilder()
                            .setName("\"Télé\"\n" + channel)
                            .addAddresses(channel)
                            .setTopKbps(channel == HUGE_CHANNEL ? 500_000 : 1_000)
                            .build());
        }
        Platform forwarder = machine(Identity.Role.FORWARDER, "forwarder").boot();
        Loop loop = forwarder.newLoop("forwarder");
        forwarder.network().listen(FORWARDER, () -> loop, new ScriptedForwarder());
        IntStream.rangeClosed(1, ON_AIR).forEach(channel -> broadcast(channel, loop));
        broadcast(MPEG2_CHANNEL, loop);
    }

    Machine startRelay(String name) {
        Machine machine = machine(Identity.Role.RELAY, name);
        RelaySettings settings =
                new RelaySettings(0, FORWARDER, agentFlag, null, () -> addresses, Slate::builtIn, 1 << 30, List.of());
        machine.start(platform ->
                new RelayNode(platform, settings, new SimulatedPorts(), new SimulatedSigns(), new SimulatedDoor()));
        run(1_500);
        return machine;
    }

    void addRow(long viewer, String port, Priority priority) {
        Ticket ticket = ScriptedAgent.KEY.issue(viewer, priority, TicketTerm.getDefaultInstance(), port);
        rows.addRowsBuilder().setTicket(ticket.toText()).setDevice("tv").setLineKbps(20_000);
    }

    void join(String port, int host, int channel) {
        joined.put(port, new IgmpRecord(host, channel, true, igmpVersion));
        say(port, new IgmpRecord(host, channel, true, igmpVersion));
    }

    void leave(String port, int host, int channel) {
        joined.remove(port, new IgmpRecord(host, channel, true, igmpVersion));
        say(port, new IgmpRecord(host, channel, false, igmpVersion));
    }

    void scramble(int channel) {
        damage.put(channel, (data, at) -> data[at + 3] |= (byte) (TsPackets.pid(data, at) >> 8 == 1 ? 0x80 : 0));
    }

    /** As a forwarder does that restarts. */
    void forgetNotes() {
        run(10);
        notes = lastingNotes;
    }

    void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }

    /** The channel, or {@link #SLATE}, of each stream that has just brought the line a picture. */
    List<Integer> seenOn(String port) {
        return sinks.stream()
                .filter(sink -> sink.port.equals(port) && world.nowMs() - sink.frameMs < 100)
                .map(sink -> world.nowMs() - sink.markMs < 100 ? sink.mark : SLATE)
                .toList();
    }

    /** As a decoder reads it from the stream that was opened last. */
    TsProgram lastProgram() {
        return sinks.get(sinks.size() - 1).decoder.program();
    }

    /** The channel that a piece of a stream shows last, or {@link #SLATE}. */
    static int markIn(byte[] packets) {
        int mark = SLATE;
        for (int at = 0; at < packets.length; at += TsPackets.BYTES) {
            mark = TsPackets.pid(packets, at) == MARK_PID ? packets[at + 4] : mark;
        }
        return mark;
    }

    private Machine machine(Identity.Role role, String name) {
        return world.machine(name, new Identity(role, name, SiteSet.parse("0")));
    }

    private void say(String port, IgmpRecord record) {
        if (!flooding.contains(port)) {
            hearers.forEach(hearer -> hearer.accept(port, List.of(record)));
        }
    }

    /** The slate's loop serves as an endless programme. */
    private void broadcast(int channel, Loop loop) {
        PacedPlayer encoder = new PacedPlayer(channel);
        encoder.showSlate(
                Slate.builtIn(),
                channel == MPEG2_CHANNEL ? Slate.builtIn().programIn("mpeg2", "") : null,
                world.nowMs());
        byte[] data = new byte[100 * TsPackets.BYTES];
        loop.every(10, MILLISECONDS, () -> {
            int length = encoder.take(data, world.nowMs());
            ByteBuffer.wrap(data)
                    .putInt(length, 0x47400010 | MARK_PID << 8 | (int) (world.nowMs() / 10 % 16))
                    .putInt(length + 4, channel << 24);
            for (int at = 0; at < length && damage.containsKey(channel); at += TsPackets.BYTES) {
                damage.get(channel).accept(data, at);
            }
            if (!offAir.contains(channel)) {
                taps.forEach(tap -> tap.onDatagram(channel, 1, data, length + TsPackets.BYTES, true, 0));
            }
        });
    }

    private final class WatchedSink implements StreamSink {
        final String port;
        final IntSupplier lineKbps;
        final IntSupplier rtpNumbers;
        final TierCache decoder = new TierCache(0);
        long frameMs = -1_000;
        long markMs = -1_000;
        int mark;

        WatchedSink(String port, IntSupplier lineKbps, IntSupplier rtpNumbers) {
            this.rtpNumbers = rtpNumbers;
            this.port = port;
            this.lineKbps = lineKbps;
        }

        @Override
        public void send(byte[] packets, int length) {
            rtpNumbersSent.add(rtpNumbers.getAsInt());
            decoder.onDatagram(packets, length, world.nowMs(), 0);
            for (int at = 0; at < length; at += TsPackets.BYTES) {
                if (TsPackets.pid(packets, at) == MARK_PID) {
                    mark = packets[at + 4];
                    markMs = world.nowMs();
                } else if (TsPackets.startsUnit(packets, at) && TsPackets.pid(packets, at) >> 8 == 1) {
                    frameMs = world.nowMs();
                }
            }
        }

        @Override
        public Measurement measure() {
            return Measurement.ofBandwidth(lineKbps.getAsInt());
        }

        @Override
        public boolean isThreadSafe() {
            return true;
        }

        @Override
        public Optional<String> fault() {
            return Optional.ofNullable(sendFailure);
        }

        @Override
        public void close() {}
    }

    private final class SimulatedPorts implements LinePorts {
        private final byte[] scratch = new byte[Showings.SCRATCH_BYTES];

        @Override
        public void listen(BiConsumer<String, List<IgmpRecord>> listener) {
            hearers.add(listener);
        }

        @Override
        public void tapUplink(Uplink.Tap tap) {
            taps.add(tap);
        }

        @Override
        public Senders senders() {
            return new Senders() {
                @Override
                public <T> void share(List<T> items, BiConsumer<T, byte[]> job) {
                    items.forEach(item -> job.accept(item, scratch));
                }
            };
        }

        @Override
        public void setRepairing(boolean on) {}

        @Override
        public void setAccessNodes(Map<String, Integer> boxesByPort) {}

        @Override
        public int indexOf(String port) {
            return unplugged.contains(port) ? 0 : 1;
        }

        @Override
        public void query(String port, int group, int answerWithinMs, int version) {
            queries++;
            for (IgmpRecord record : joined.get(port)) {
                if ((group == 0 || record.group() == group) && (record.version() != 2 || version == 2)) {
                    world.after(Duration.ofMillis(record.version() == 1 ? 9_000 : answerWithinMs), () -> {
                        if (joined.containsEntry(port, record)) {
                            say(port, record);
                        }
                    });
                }
            }
        }

        @Override
        public StreamSink open(String port, BoxAddress address, IntSupplier lineKbps, IntSupplier rtpNumbers) {
            streamsOpened++;
            sinks.add(new WatchedSink(port, lineKbps, rtpNumbers));
            return sinks.get(sinks.size() - 1);
        }

        @Override
        public Set<String> flooding() {
            return flooding;
        }
    }

    private final class SimulatedSigns implements RelaySigns {
        private final List<RelaySign> unread = new ArrayList<>();

        SimulatedSigns() {
            unreadSigns.add(unread);
        }

        @Override
        public void give(RelaySign sign) {
            unreadSigns.forEach(each -> each.add(sign));
        }

        @Override
        public List<RelaySign> take() {
            List<RelaySign> taken = List.copyOf(unread);
            unread.clear();
            return taken;
        }
    }

    private final class SimulatedDoor implements PhoneDoor {
        @Override
        public void open(Consumer<PhoneCall> listener) {
            door = listener;
        }

        @Override
        public RelayProcess holder() {
            return RelayProcess.getDefaultInstance();
        }

        @Override
        public void evict(RelayProcess hung) {
            evictions++;
        }

        @Override
        public void close() {}
    }

    private final class ScriptedForwarder implements LinkHandler {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, byte[] frame) {
            if (!answersBeats) {
                return;
            }
            RelayBeat beat = assertDoesNotThrow(() -> ToForwarder.parseFrom(frame))
                    .getCalls(0)
                    .getRelayBeat();
            serving = beat.getStandsIn() ? link.peer().name() : serving;
            boolean serves = link.peer().name().equals(serving);
            if (serves && beat.hasNotes()) {
                notes = beat.getNotes();
                faults = beat.getFaultsList();
                dark = beat.getDarkViewersList();
            }
            if (serves && beat.hasLastingNotes() && !diskHangs) {
                lastingNotes = beat.getLastingNotes();
                requestsSaved.put(beat.getRun(), beat.getRequestsNoted());
            }
            notes = serves ? notes.concat(beat.getMoreNotes()) : notes;
            RelayOrders.Builder orders = RelayOrders.newBuilder()
                    .setServe(serves)
                    .addAgents(ScriptedAgent.ADDRESS.toString())
                    .setBeat(beat.getNumber())
                    .setRequestsSaved(requestsSaved.getOrDefault(beat.getRun(), 0L))
                    .setBoxes(rows)
                    .setGuide(guide)
                    .setNotes(notes);
            link.send(FromForwarder.newBuilder()
                    .addEvents(ForwarderEvent.newBuilder().setLastingNotes(lastingNotes))
                    .addEvents(ForwarderEvent.newBuilder().setRelayOrders(orders))
                    .build()
                    .toByteArray());
        }

        @Override
        public void onClose(Link link) {}
    }
}
