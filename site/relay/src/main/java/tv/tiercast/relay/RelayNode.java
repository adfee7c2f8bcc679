package tv.tiercast.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ListMultimap;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.relay.PhoneNote;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.relay.RelayNotes;
import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.relay.StreamNote;
import tv.tiercast.relay.box.BoxLines;
import tv.tiercast.relay.box.IgmpRecord;
import tv.tiercast.relay.box.LinePorts;
import tv.tiercast.relay.phone.PhoneDoor;
import tv.tiercast.relay.phone.PhoneNotes;
import tv.tiercast.relay.phone.Phones;
import tv.tiercast.relay.play.ChannelSlates;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StallGuard;
import tv.tiercast.relay.play.UplinkTiers;
import tv.tiercast.relay.start.KeyFrameFetcher;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.Release;

/**
 * One of a site's relays. It always caches the uplink's tiers, and serves the boxes and phones while its {@link RelaySuccession}
 * says so.
 */
public final class RelayNode implements LinkHandler, PhoneNotes {
    private static final Logger LOG = LoggerFactory.getLogger(RelayNode.class);
    private static final long BEAT_MS = 100;
    private static final int BEATS_PER_NOTE = 5;
    private static final long SILENCE_MS = 30_000;
    private static final long BEHIND_FOR_MS = 60_000;

    /** Completes with its first orders. */
    public final CompletableFuture<Void> ready = new CompletableFuture<>();

    private final Platform platform;
    private final RelaySettings settings;
    private final LinePorts ports;
    private final @Nullable PhoneDoor door;
    private final Loop loop;
    private final @Nullable KeyFrameFetcher fetcher;
    private final UplinkTiers tiers;
    private final Showings showings;
    private final ViewerPort agent;
    private final StallGuard stalls;
    private final HeldRequests held = new HeldRequests();
    private final long run;
    private final RelaySuccession succession;
    private @Nullable Link forwarder;

    /** Null while it stands by. */
    private @Nullable BoxLines lines;

    /** Also null if it has no door for them. */
    private @Nullable Phones phones;

    private ChannelGuide guide = ChannelGuide.getDefaultInstance();
    private BoxList boxes = BoxList.getDefaultInstance();
    /** What it would stand in with. */
    private RelayNotes lastingNotes = RelayNotes.getDefaultInstance();

    private List<StreamNote> lastingStreams = List.of();

    private List<String> faults = List.of();
    private List<Long> darkViewers = List.of();
    private long beats;
    /** The disk is asked for at most one write between two beats. */
    private boolean savedSinceBeat;

    private long skips;
    private long behindUntilMs = Long.MIN_VALUE;

    public RelayNode(
            Platform platform, RelaySettings settings, LinePorts ports, RelaySigns signs, @Nullable PhoneDoor door) {
        this.door = door;
        this.platform = platform;
        this.settings = settings;
        this.ports = ports;
        loop = platform.newLoop("relay");
        run = platform.randomLong();
        succession = new RelaySuccession(signs, run);
        fetcher =
                settings.keyFrameServers().isEmpty() ? null : new KeyFrameFetcher(platform, settings.keyFrameServers());
        tiers = new UplinkTiers(loop::nowMs, settings.cacheBytes(), fetcher);
        showings = new Showings(
                platform, loop, ports.senders(), tiers, new ChannelSlates(settings.slate(), () -> guide, tiers));
        agent = new ViewerPort(platform, loop, settings.agent(), settings.standby());
        stalls = new StallGuard(loop);
        ports.tapUplink(tiers);
        ports.listen((port, records) -> loop.execute(() -> onReport(port, records)));
        new Redialer(platform.network(), settings.forwarder(), loop, SILENCE_MS, this);
        loop.every(BEAT_MS, MILLISECONDS, this::beat);
    }

    @Override
    public void onOpen(Link link) {
        if (link.peer().is(Identity.Role.FORWARDER, settings.site())) {
            forwarder = link;
            beat();
        } else {
            refuse("is not the forwarder of site " + settings.site());
        }
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            for (ForwarderEvent event : FromForwarder.parseFrom(frame).getEventsList()) {
                if (event.hasRejected()) {
                    refuse("refuses this relay: " + event.getRejected().getDetail());
                } else if (event.hasRelayOrders() && link.equals(forwarder)) {
                    obey(event.getRelayOrders());
                } else if (event.hasLastingNotes() && link.equals(forwarder)) {
                    lastingNotes = RelayNotes.parseFrom(event.getLastingNotes());
                }
            }
        } catch (InvalidProtocolBufferException e) {
            refuse("sent a malformed frame");
        }
    }

    @Override
    public void onClose(Link link) {
        forwarder = null;
    }

    private void obey(RelayOrders orders) throws InvalidProtocolBufferException {
        stalls.onAnswer(orders.getBeat());
        if (fetcher != null) {
            fetcher.setRoom(orders.getSpareKbps());
        }
        held.onSaved(orders.getRequestsSaved());
        agent.learnOf(orders.getAgentsList().stream().map(Address::parse).toList());
        boxes = orders.hasBoxes() ? orders.getBoxes() : boxes;
        guide = orders.hasGuide() ? orders.getGuide() : guide;
        if (lines != null && orders.hasBoxes()) {
            lines.setRows(boxes);
        }
        succession.onOrders(orders);
        takePart(RelayNotes.parseFrom(orders.getNotes()));
        if (door != null && lines != null) {
            orders.getHungList().forEach(door::evict);
        }
        ready.complete(null);
    }

    /** Begins to serve from these notes, or ends, if the succession has changed. */
    private void takePart(RelayNotes notes) {
        if (succession.serves() && lines == null) {
            if (succession.standsIn()) {
                LOG.warn("Stands in, since neither the forwarder nor the relay that served can be heard");
            }
            skips = tiers.skips(); // no box was harmed by those
            lines = new BoxLines(loop, agent, stalls, ports, showings, settings.addresses());
            ports.setRepairing(true);
            lines.setRows(boxes);
            lines.resume(notes);
            lastingStreams = BoxLines.lastingPartOf(notes);
            openDoor(lines, notes);
            LOG.info(
                    "Serves the boxes and phones, and goes on with {} streams of the last relay",
                    notes.getStreamsCount() + notes.getPhonesCount());
        } else if (!succession.serves() && lines != null) {
            ports.setRepairing(false);
            lines.close();
            lines = null;
            closeDoor();
            LOG.info("Stands by, since another relay serves the site");
        }
    }

    private void openDoor(BoxLines served, RelayNotes notes) {
        if (door != null) {
            Phones opened = new Phones(
                    loop, agent, stalls, showings, settings, () -> guide, served::hasViewer, this, platform::wallMs);
            opened.resume(notes.getPhonesList());
            door.open(call -> loop.execute(() -> opened.onCall(call)));
            phones = opened;
        }
    }

    private void closeDoor() {
        if (door != null && phones != null) {
            door.close();
            phones.close();
            phones = null;
        }
    }

    private void onReport(String port, List<IgmpRecord> records) {
        if (lines != null) {
            lines.onReport(port, records);
        }
    }

    private void beat() {
        long number = stalls.onBeat();
        succession.onBeat(number);
        takePart(lastingNotes);
        RelayBeat.Builder beat = beatOf(number);
        held.tend(forwarder != null, loop.nowMs());
        if (phones != null) {
            phones.tend();
        }
        if (lines != null) {
            lines.tend();
            if (++beats % BEATS_PER_NOTE == 0) {
                RelayNotes ofLines = lines.notes();
                lastingStreams = BoxLines.lastingPartOf(ofLines);
                beat.setNotes(ofLines.toBuilder()
                        .addAllPhones(notesOfPhones())
                        .build()
                        .toByteString());
                reviewFaults();
            }
            savedSinceBeat = false;
            if (beat.hasNotes() || !held.isEmpty()) {
                addLastingNotes(beat);
            }
        }
        send(beat);
    }

    @Override
    public void note(PhoneNote note) {
        send(beatWith(note));
    }

    @Override
    public CompletionStage<Boolean> save(PhoneNote note) {
        CompletionStage<Boolean> saved = held.add(loop.nowMs());
        send(savedSinceBeat ? beatWith(note) : addLastingNotes(beatWith(note)));
        savedSinceBeat = true;
        return saved;
    }

    private RelayBeat.Builder beatWith(PhoneNote note) {
        return beatOf(stalls.onBeat())
                .setMoreNotes(RelayNotes.newBuilder().addPhones(note).build().toByteString());
    }

    private RelayBeat.Builder addLastingNotes(RelayBeat.Builder beat) {
        lastingNotes = Phones.lastingPartOf(notesOfPhones()).toBuilder()
                .addAllStreams(lastingStreams)
                .build();
        return beat.setLastingNotes(lastingNotes.toByteString()).setRequestsNoted(held.count());
    }

    private List<PhoneNote> notesOfPhones() {
        return phones == null ? List.of() : phones.notes();
    }

    private RelayBeat.Builder beatOf(long number) {
        RelayBeat.Builder beat = RelayBeat.newBuilder()
                .setRun(run)
                .setNumber(number)
                .setStandsIn(succession.standsIn())
                .setVersion(Release.VERSION)
                .setServing(lines != null)
                .setTakesPhones(door != null);
        return door == null ? beat : beat.setProcess(door.holder());
    }

    private void send(RelayBeat.Builder beat) {
        if (forwarder != null) {
            ForwarderCall.Builder call = ForwarderCall.newBuilder()
                    .setSite(settings.site())
                    .setRelayBeat(beat.addAllFaults(faults).addAllDarkViewers(darkViewers));
            forwarder.send(ToForwarder.newBuilder().addCalls(call).build().toByteArray());
            forwarder.flush();
        }
    }

    private void reviewFaults() {
        List<String> found = new ArrayList<>(platform.refusedFiles());
        ListMultimap<String, Long> dark = showings.dark();
        darkViewers = Stream.concat(dark.values().stream(), showings.obstructed().stream())
                .distinct()
                .toList();
        dark.keySet().forEach(cause -> found.add("boxes get nothing, since the relay's machine cannot send: " + cause));
        MulticastSwitch.name(found, "boxes get the slate in place of", showings.obstacles());
        MulticastSwitch.name(
                found,
                "lines send too much IGMP, and cannot change channel",
                ports.flooding().stream().sorted().toList());
        if (showings.hasLagged(BEATS_PER_NOTE * BEAT_MS) || tiers.skips() != skips) {
            skips = tiers.skips();
            behindUntilMs = loop.nowMs() + BEHIND_FOR_MS;
        }
        if (loop.nowMs() < behindUntilMs) {
            found.add("the relay could not keep up in the last minute, so boxes may have lost pictures");
        }
        if (phones != null && phones.wasFull()) {
            found.add("the relay has turned phones away in the last minute, since it has all that it can hold");
        }
        found.stream().filter(fault -> !faults.contains(fault)).forEach(LOG::warn);
        faults = found;
    }

    private void refuse(String why) {
        String cause = settings.forwarder() + " " + why;
        platform.fail(cause, new OperationFailedException(cause));
    }
}
