package tv.tiercast.relay.phone;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.protocol.relay.ChannelGuide;
import tv.tiercast.protocol.relay.PhoneNote;
import tv.tiercast.protocol.relay.RelayNotes;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.relay.RelaySettings;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StallGuard;
import tv.tiercast.runtime.Loop;

/** A site's phones, for as long as one relay serves them. Only the relay's loop may use it. */
public final class Phones {
    static final String REPLACED = "another player has begun to watch as this viewer";

    private static final int MOST = 1_000;
    private static final long FULL_SHOWN_MS = 60_000;

    private final Loop loop;
    private final ViewerPort agent;
    private final StallGuard stalls;
    private final Showings showings;
    private final RelaySettings settings;
    private final Supplier<ChannelGuide> guide;
    private final LongPredicate isBox;
    private final PhoneNotes forNextRelay;
    private final LongSupplier wallMs;
    private final TicketChecks checks;
    private final Map<Long, Phone> byViewer = new LinkedHashMap<>();
    private long fullUntilMs = Long.MIN_VALUE;
    private boolean closed;

    public Phones(
            Loop loop,
            ViewerPort agent,
            StallGuard stalls,
            Showings showings,
            RelaySettings settings,
            Supplier<ChannelGuide> guide,
            LongPredicate isBox,
            PhoneNotes forNextRelay,
            LongSupplier wallMs) {
        this.wallMs = wallMs;
        this.forNextRelay = forNextRelay;
        this.loop = loop;
        this.agent = agent;
        this.stalls = stalls;
        this.showings = showings;
        this.settings = settings;
        this.guide = guide;
        this.isBox = isBox;
        checks = new TicketChecks(agent, loop);
    }

    public void onCall(PhoneCall call) {
        Ticket ticket = call.ticket();
        Phone known = byViewer.get(ticket.viewer());
        if (ticket.site() != settings.site()) {
            call.refuse(
                    HTTP_FORBIDDEN,
                    "the ticket is for site " + ticket.site() + ", and this is site " + settings.site());
        } else if (known != null && known.viewer.holds(ticket)) {
            serve(call);
        } else if (known != null && known.goesOnWith(call)) {
            serve(call);
            checks.recheck(call, known::forgetStreamsTicket);
        } else {
            checks.check(call, lapsed -> {
                if (lapsed) {
                    call.refuse(HTTP_FORBIDDEN, "the ticket has expired or is revoked");
                } else {
                    serve(call);
                }
            });
        }
    }

    /** Goes on with the last relay's phones, whose tickets that relay has checked. */
    public void resume(List<PhoneNote> notes) {
        Map<Long, PhoneNote> last = new LinkedHashMap<>();
        notes.forEach(note -> last.put(Ticket.parse(note.getTicket()).viewer(), note));
        last.values()
                .forEach(note -> phoneOf(Ticket.parse(note.getTicket()), note.getDevice())
                        .resume(note, wallMs));
    }

    public List<PhoneNote> notes() {
        return byViewer.values().stream().flatMap(each -> each.note().stream()).toList();
    }

    /** Their sessions without their streams, which changes only with a request or a ticket. */
    public static RelayNotes lastingPartOf(List<PhoneNote> notes) {
        RelayNotes.Builder lasting = RelayNotes.newBuilder();
        notes.forEach(note -> lasting.addPhones(note.toBuilder()
                .clearChannel()
                .clearAssignment()
                .clearPosition()
                .clearTimeLine()
                .clearNextSegment()));
        return lasting.build();
    }

    /** Whether it has turned a phone away for lack of room in the last minute. */
    public boolean wasFull() {
        return loop.nowMs() < fullUntilMs;
    }

    /** Call it ten times a second. */
    public void tend() {
        long affordedMs = affordedMs(0, null);
        for (Phone phone : List.copyOf(byViewer.values())) {
            phone.tend();
            Optional.ofNullable(phone.hls()).ifPresent(hls -> hls.keepAtMost(affordedMs));
            if (phone.hasGone() || isBox.test(phone.viewer.number())) {
                byViewer.remove(phone.viewer.number());
                phone.close();
            }
        }
    }

    /** Stops sending, and leaves the sessions to the next relay. */
    public void close() {
        closed = true;
        byViewer.values().forEach(Phone::close);
    }

    private void serve(PhoneCall call) {
        long viewer = call.ticket().viewer();
        if (closed) {
            call.connection().close();
        } else if (isBox.test(viewer)) {
            call.refuse(HTTP_CONFLICT, "viewer " + viewer + " is a set-top box in the ports table");
        } else if (!byViewer.containsKey(viewer) && byViewer.size() >= MOST) {
            refuseAsFull(call, "a relay serves at most " + MOST + " phones");
        } else if (guide.get().getChannelsCount() == 0) {
            call.refuse(HTTP_UNAVAILABLE, "the site has not heard of any channel yet");
        } else {
            Phone phone = phoneOf(call.ticket(), call.device());
            if (phone.hear(call)) {
                answer(call, phone);
            }
        }
    }

    /** Gives the status that {@link #answer} would, as far as that is known without starting a stream. */
    private void foretell(PhoneCall call, Phone phone, @Nullable HlsOutlet running) {
        ChannelGuide.Entry entry = guide.get().getChannelsMap().get(call.channel());
        if (call.kind() == PhoneCall.Kind.HLS_PLAYLIST && running == null && isTaken(phone)) {
            call.refuse(HTTP_CONFLICT, REPLACED);
        } else if (entry == null) {
            call.refuse(HTTP_NOT_FOUND, "there is no such channel");
        } else if (phone.channel() != call.channel() && !call.mayWatch(entry)) {
            call.refuse(HTTP_FORBIDDEN, "the ticket does not allow it");
        } else {
            call.answer(ByteString.EMPTY);
        }
    }

    /** A player that was left running must not take the stream back. One that was paused may start it again. */
    private static boolean isTaken(Phone phone) {
        return phone.channel() != 0 || phone.viewer.isReplaced();
    }

    private void answer(PhoneCall call, Phone phone) {
        HlsOutlet running = phone.channel() == call.channel() ? phone.hls() : null;
        if (call.connection().wantsOnlyHead() && call.channel() != 0 && call.kind() != PhoneCall.Kind.HLS_SEGMENT) {
            foretell(call, phone, running);
            return;
        }
        boolean chooses = call.kind() == PhoneCall.Kind.TS
                || call.kind() == PhoneCall.Kind.HLS_START
                || (call.kind() == PhoneCall.Kind.HLS_PLAYLIST && phone.channel() == 0);
        if (chooses && !phone.takeChoice(call)) {
            return;
        }
        switch (call.kind()) {
            case LIST_OF_TS, LIST_OF_HLS -> ChannelM3u.send(call, guide.get());
            case TS -> start(call, phone, new TsOutlet(call.connection()));
            case HLS_START -> {
                if (running != null || start(call, phone, newHls())) {
                    phone.viewer.renew(call.ticket(), call.device());
                    HlsOutlet.sendMaster(call, topKbps(call.channel()));
                }
            }
            case HLS_PLAYLIST -> {
                HlsOutlet outlet = running != null ? running : newHls();
                if (running == null && isTaken(phone)) {
                    call.refuse(HTTP_CONFLICT, REPLACED);
                } else if (running != null || start(call, phone, outlet)) {
                    outlet.sendPlaylist(call);
                }
            }
            case HLS_SEGMENT -> {
                if (running != null) {
                    running.sendSegment(call);
                } else {
                    call.refuse(HTTP_NOT_FOUND, "that stream has ended");
                }
            }
        }
    }

    /** The numbers rise faster than segments can, so that a player which comes back after a pause sees later ones. */
    private HlsOutlet newHls() {
        return new HlsOutlet(Math.floorMod(loop.nowMs() / Segmenter.SHORTEST_MS, 1 << 30), wallMs);
    }

    /** Returns false if it has refused the call. */
    private boolean start(PhoneCall call, Phone phone, PhoneOutlet outlet) {
        if (!guide.get().containsChannels(call.channel())) {
            call.refuse(HTTP_NOT_FOUND, "there is no channel " + call.channel());
            return false;
        }
        if (outlet instanceof HlsOutlet && affordedMs(topKbps(call.channel()), phone) < HlsOutlet.LEAST_KEPT_MS) {
            refuseAsFull(call, "the relay has no memory for another HLS stream; ask for the channel as TS");
            return false;
        }
        phone.viewer.renew(call.ticket(), call.device());
        phone.play(call.channel(), call.ticket(), outlet);
        phone.note().ifPresent(forNextRelay::note);
        return true;
    }

    /** How much each HLS stream can keep, with one more in the asker's place. Any may come to have its top tier. */
    private long affordedMs(int moreKbps, @Nullable Phone asker) {
        long kbps = moreKbps;
        for (Phone other : byViewer.values()) {
            kbps += other.hls() == null || other.equals(asker) ? 0 : topKbps(other.channel());
        }
        return settings.cacheBytes() * 8 / Math.max(1, kbps) - Segmenter.LONGEST_MS;
    }

    private int topKbps(int channel) {
        return guide.get()
                .getChannelsOrDefault(channel, ChannelGuide.Entry.getDefaultInstance())
                .getTopKbps();
    }

    private void refuseAsFull(PhoneCall call, String why) {
        fullUntilMs = loop.nowMs() + FULL_SHOWN_MS;
        call.refuse(HTTP_UNAVAILABLE, why);
    }

    private Phone phoneOf(Ticket ticket, String device) {
        return byViewer.computeIfAbsent(
                ticket.viewer(),
                viewer -> new Phone(
                        new ProxyViewer(agent, stalls, loop, ticket, device),
                        showings,
                        loop,
                        stalls::awakeMs,
                        forNextRelay));
    }
}
