package tv.tiercast.forwarder;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.relay.RelayBeat;
import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.relay.RelayProcess;
import tv.tiercast.protocol.relay.SavedRelayNotes;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Link;

/**
 * A site's relays. It lets one of them serve, and hands that one's notes to the next. It makes the boxes' tickets, so
 * that a relay, which reads whatever subscribers send, has no key and can speak only for the rows of the ports table.
 */
final class SiteRelays {
    private static final Logger LOG = LoggerFactory.getLogger(SiteRelays.class);
    private static final String ALARM = "relay";

    /** Six beats, and with a decoder's restart still well under the 1.5 s that a picture may stand still. */
    private static final long SILENT_US = 600_000;

    /** A relay that served under the last forwarder has dialled again by now. */
    private static final long RETURN_US = 1_000_000;

    /** A relay that was only held up closes its connections by itself. An HLS player has 6 s of pictures. */
    private static final long HUNG_US = 3_000_000;

    private static final long ALARM_AFTER_US = 5_000_000;
    private static final int MAX_NOTE_BYTES = 8 << 20;
    private static final int MAX_FAULT_CHARS = 2_000;

    private static final class KnownRelay {
        Link link;
        long heardUs;
        String version = "";
        /** Since when it has been heard without a gap. A gap may have been our own, and so says nothing of the others. */
        long steadySinceUs;

        @Nullable
        BoxList told;

        ChannelGuide toldGuide = ChannelGuide.getDefaultInstance();

        @Nullable
        ByteString toldNotes;

        /** While it may have phones' connections. */
        @Nullable
        RelayProcess holder;

        KnownRelay(Link link) {
            this.link = link;
        }
    }

    private final int site;
    private final Supplier<List<BoxScreen>> table;
    private final Supplier<ChannelGuide> guide;
    private final Supplier<List<String>> agents;
    private final BoxTickets tickets;
    private final SitesFile<SavedRelayNotes> saved;
    private final BooleanSupplier diskHasFailed;
    private final Map<Long, KnownRelay> byRun = new HashMap<>();
    private final long openedUs;
    private @Nullable KnownRelay serving;
    /** It served phones under the last forwarder, and has not dialled this one. */
    private @Nullable RelayProcess earlierHolder;
    /** As the last relay that served has said. */
    private boolean takesPhones;

    private long servedUs;
    private long backedUs;
    private ByteString notes;
    private String faults = "";
    private List<Long> darkViewers = List.of();

    /** @param agentsNote it holds the site's ticket keys */
    SiteRelays(
            int site,
            Supplier<List<BoxScreen>> table,
            Supplier<ChannelGuide> guide,
            Supplier<ByteString> agentsNote,
            Supplier<List<String>> agents,
            SitesFile<SavedRelayNotes> saved,
            BooleanSupplier diskHasFailed,
            long nowUs) {
        this.saved = saved;
        this.diskHasFailed = diskHasFailed;
        earlierHolder = saved.of(site)
                .map(SavedRelayNotes::getHolder)
                .filter(holder -> holder.getId() != 0)
                .orElse(null);
        notes = saved.of(site).map(SavedRelayNotes::getNotes).orElse(ByteString.EMPTY);
        this.site = site;
        this.table = table;
        this.guide = guide;
        this.agents = agents;
        tickets = new BoxTickets(site, table, agentsNote);
        openedUs = nowUs;
        servedUs = nowUs;
        backedUs = nowUs;
    }

    RelayOrders onBeat(Link link, RelayBeat beat, long nowUs) {
        KnownRelay relay = byRun.computeIfAbsent(beat.getRun(), run -> new KnownRelay(link));
        byRun.values().removeIf(other -> other.link.equals(link) && !other.equals(relay));
        relay.told = relay.link.equals(link) ? relay.told : null;
        relay.toldGuide = relay.link.equals(link) ? relay.toldGuide : ChannelGuide.getDefaultInstance();
        relay.toldNotes = relay.link.equals(link) ? relay.toldNotes : null;
        relay.link = link;
        relay.steadySinceUs = nowUs - relay.heardUs > SILENT_US / 2 ? nowUs : relay.steadySinceUs;
        relay.heardUs = nowUs;
        relay.version = beat.getVersion().isEmpty() ? relay.version : beat.getVersion();
        if (!relay.equals(serving) && mayTakeOver(relay, beat, nowUs)) {
            LOG.info("Site {}: relay {} serves the boxes", site, link.peer().name());
            serving = relay;
        }
        RelayOrders.Builder orders = RelayOrders.newBuilder()
                .setServe(relay.equals(serving))
                .setBeat(beat.getNumber())
                .addAllAgents(agents.get());
        if (!orders.getServe()) {
            backedUs = nowUs;
        } else if (beat.getServing()) {
            servedUs = nowUs;
            takesPhones = beat.getTakesPhones();
            darkViewers =
                    beat.getDarkViewersList().stream().limit(Concerns.MOST_DARK).toList();
            faults = Ascii.truncate(String.join("; ", beat.getFaultsList()), MAX_FAULT_CHARS, "...");
            ByteString next = (beat.hasNotes() ? beat.getNotes() : notes).concat(beat.getMoreNotes());
            notes = next.size() <= MAX_NOTE_BYTES ? next : notes;
            if (beat.hasLastingNotes() && beat.getLastingNotes().size() <= MAX_NOTE_BYTES) {
                saved.save(SavedRelayNotes.newBuilder()
                        .setSite(site)
                        .setNotes(beat.getLastingNotes())
                        .setHolder(beat.getProcess())
                        .setRun(beat.getRun())
                        .setRequestsNoted(beat.getRequestsNoted())
                        .build());
            }
            // Without a disk the forwarder goes on from memory, for phones as for all others.
            (diskHasFailed.getAsBoolean() ? saved.of(site) : saved.writtenOf(site))
                    .filter(last -> last.getRun() == beat.getRun())
                    .ifPresent(last -> orders.setRequestsSaved(last.getRequestsNoted()));
        } else {
            orders.setNotes(notes);
        }
        if (beat.hasProcess()) {
            earlierHolder = Objects.equals(beat.getProcess(), earlierHolder) ? null : earlierHolder;
            relay.holder = orders.getServe() || beat.getServing() ? beat.getProcess() : null;
        }
        if (orders.getServe()) {
            nameHung(relay, orders, nowUs);
        }
        BoxList boxes = tickets.current().orElse(null);
        if (boxes != null && !Objects.equals(boxes, relay.told)) {
            relay.told = boxes;
            orders.setBoxes(boxes);
        }
        if (!guide.get().equals(relay.toldGuide)) {
            relay.toldGuide = guide.get();
            orders.setGuide(relay.toldGuide);
        }
        return orders.build();
    }

    /** Call it after each beat, so that a standby has a phone's note before the serving relay hears that it is saved. */
    void tellStandbys(BiConsumer<Link, ByteString> sendLastingNotes) {
        ByteString lasting = saved.of(site).map(SavedRelayNotes::getNotes).orElse(ByteString.EMPTY);
        for (KnownRelay relay : byRun.values()) {
            if (!relay.equals(serving) && !lasting.equals(relay.toldNotes)) {
                relay.toldNotes = lasting;
                sendLastingNotes.accept(relay.link, lasting);
            }
        }
    }

    /** Returns the link of a relay that is to take over at once, with its orders. */
    Optional<Map.Entry<Link, RelayOrders>> onClose(Link link, long nowUs) {
        byRun.values().removeIf(relay -> relay.link.equals(link));
        if (serving == null || !serving.link.equals(link)) {
            return Optional.empty();
        }
        serving = null;
        return byRun.entrySet().stream()
                .filter(each -> nowUs - each.getValue().heardUs < SILENT_US)
                .findFirst()
                .map(next -> Map.entry(
                        next.getValue().link,
                        onBeat(
                                next.getValue().link,
                                RelayBeat.newBuilder().setRun(next.getKey()).build(),
                                nowUs)));
    }

    List<NodeVitals> releases() {
        return byRun.values().stream()
                .map(relay -> Readouts.attached("relay", relay.version))
                .distinct()
                .toList();
    }

    List<Concern> concerns(long nowUs) {
        Concern.Builder concern = Concern.newBuilder().setName(ALARM);
        if (table.get().isEmpty() && !takesPhones) {
            return List.of();
        } else if (nowUs - servedUs > ALARM_AFTER_US) {
            table.get().stream().limit(Concerns.MOST_DARK).forEach(box -> concern.addDarkViewers(box.viewer()));
            concern.setCritical(true)
                    .setDetail("no relay serves the " + (table.get().isEmpty() ? "phones" : "IGMP boxes")
                            + ": run 'tiercast relay'");
        } else if (table.get().size() > BoxTickets.MOST_BOXES) {
            concern.setCritical(true)
                    .setDetail("the ports table gives the site " + table.get().size() + " boxes, and only "
                            + BoxTickets.MOST_BOXES + " are served");
        } else if (!faults.isEmpty()) {
            concern.setDetail(faults).setCritical(!darkViewers.isEmpty()).addAllDarkViewers(darkViewers);
        } else if (nowUs - backedUs > ALARM_AFTER_US) {
            concern.setAdvice(true).setDetail("no relay stands by: run a second 'tiercast relay'");
        }
        return concern.getDetail().isEmpty() ? List.of() : List.of(concern.build());
    }

    private void nameHung(KnownRelay successor, RelayOrders.Builder orders, long nowUs) {
        if (earlierHolder != null && nowUs - Math.max(openedUs, successor.steadySinceUs) >= HUNG_US) {
            orders.addHung(earlierHolder);
            earlierHolder = null;
        }
        for (KnownRelay other : byRun.values()) {
            if (other.holder != null && silenceUs(other, successor, nowUs) >= HUNG_US) {
                orders.addHung(other.holder);
                other.holder = null;
            }
        }
    }

    private static long silenceUs(KnownRelay silent, KnownRelay witness, long nowUs) {
        return nowUs - Math.max(silent.heardUs, witness.steadySinceUs);
    }

    private boolean mayTakeOver(KnownRelay relay, RelayBeat beat, long nowUs) {
        return serving == null
                ? beat.getServing() || nowUs - openedUs >= RETURN_US
                : beat.getStandsIn() || silenceUs(serving, relay, nowUs) >= SILENT_US;
    }
}
