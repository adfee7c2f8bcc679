package tv.tiercast.relay.phone;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.relay.PhoneNote;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showing;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.runtime.Allowance;
import tv.tiercast.runtime.Loop;

/** One viewer that has shown a genuine ticket. It has one stream at a time, which outlasts its connections for a while. */
final class Phone {
    static final int MOST_CONNECTIONS = 6;

    /** Within this time a player that comes back has its place still, even at a site that is full or cut off. */
    private static final long LINGER_MS = 15_000;

    /** An open stream is heard at each beat, and HLS at each call and while it takes the answer. */
    private static final long PRESENT_MS = 300;

    /** A player's choice of channel may be older, and its viewer may have gone to another player since. */
    private static final long FRESH_NANOS = 2_000_000_000;

    private static final int CALLS_PER_S = 10;
    private static final long CALLS_BURST_MS = 3_000;

    /** Asking again would not help, so these end the stream. Any other refusal brings the slate. */
    private static final Map<Reason, Integer> FINAL_REFUSALS = Map.of(
            Reason.TICKET_EXPIRED, HTTP_FORBIDDEN,
            Reason.NOT_ENTITLED, HTTP_FORBIDDEN,
            Reason.STOPPED, HTTP_FORBIDDEN,
            Reason.UNPLAYABLE, HTTP_FORBIDDEN,
            Reason.UNKNOWN_CHANNEL, HTTP_NOT_FOUND);

    final ProxyViewer viewer;

    private final Showings showings;
    private final Loop loop;
    private final LongSupplier awakeMs;
    private final TcpGauge gauge;
    private final Allowance calls = new Allowance(CALLS_PER_S, CALLS_BURST_MS);
    /** The last of each connection. */
    private final List<PhoneCall> lastCalls = new ArrayList<>();

    private final long createdMs;
    private @Nullable Playing playing;
    /** The one with which its player has begun the stream. The viewer may have shown a newer one since. */
    private @Nullable Ticket streamsTicket;

    /** When its stream was last read or called for, by {@link #awakeMs}. */
    private long heardMs;
    /** The same for any stream, even one that it is refused. */
    private long calledMs;

    /** When the call came that last chose its channel. */
    private long chosenNanos = Long.MIN_VALUE;

    private final class Playing implements StreamSink {
        final int channel;
        final PhoneOutlet outlet;
        final Segmenter segmenter;
        final Showing showing;

        Playing(int channel, PhoneOutlet outlet) {
            this.channel = channel;
            this.outlet = outlet;
            segmenter = new Segmenter(outlet, outlet instanceof HlsOutlet hls && hls.isNew());
            showing = showings.open(channel, this);
            showing.setViewer(viewer);
        }

        @Override
        public void send(byte[] packets, int length) {
            if (finalRefusal() == null) {
                segmenter.take(packets, length);
                outlet.sendDue(loop.nowMs());
            }
        }

        /** A viewer that has the channel already may watch on, whatever becomes of its request. */
        @Nullable
        Reason finalRefusal() {
            Reason refusal = viewer.refusal();
            return refusal != null
                            && FINAL_REFUSALS.containsKey(refusal)
                            && viewer.assignment().getChannel() != channel
                    ? refusal
                    : null;
        }

        @Override
        public Measurement measure() {
            return gauge.take(viewer.assignment().getKbps(), loop.nowMs());
        }

        @Override
        public boolean stallsOnStills() {
            return outlet instanceof HlsOutlet;
        }

        @Override
        public void close() {}
    }

    Phone(ProxyViewer viewer, Showings showings, Loop loop, LongSupplier awakeMs, PhoneNotes notes) {
        this.viewer = viewer;
        viewer.expectOtherPlayers(() -> notes.save(note().orElseThrow()), this::isPresent);
        this.showings = showings;
        this.loop = loop;
        createdMs = loop.nowMs();
        this.awakeMs = awakeMs;
        heardMs = awakeMs.getAsLong();
        calledMs = heardMs;
        gauge = new TcpGauge(createdMs);
    }

    /** Returns false, and refuses the call, if it is one too many. */
    boolean hear(PhoneCall call) {
        if (call.channel() != 0 && !call.connection().wantsOnlyHead()) {
            calledMs = awakeMs.getAsLong();
            heardMs = call.channel() == channel() ? calledMs : heardMs;
        }
        lastCalls.removeIf(
                each -> !each.connection().isOpen() || each.connection().equals(call.connection()));
        lastCalls.add(call);
        if (lastCalls.size() > MOST_CONNECTIONS) {
            lastCalls.remove(0).connection().close();
        }
        call.connection().belongTo(gauge);
        // The check has shown it to the agent, which will honour only the newest ticket once the others have ended.
        if (call.ticket().claims().getIssuedUs() >= viewer.ticket().claims().getIssuedUs()) {
            viewer.renew(call.ticket(), viewer.device());
        }
        if (!calls.draw(1, loop.nowMs() - createdMs)) {
            call.refuse(PhoneConnection.TOO_MANY_REQUESTS, "a viewer may make " + CALLS_PER_S + " requests a second");
            return false;
        }
        return true;
    }

    /**
     * Takes a call that chooses a channel, unless it has the player make it again. TCP can deliver a call long after its
     * player has given it up, and nothing dates it but how long its connection has been idle.
     */
    boolean takeChoice(PhoneCall call) {
        PhoneConnection from = call.connection();
        if (from.idleSinceNanos() < chosenNanos || from.calledNanos() - from.idleSinceNanos() > FRESH_NANOS) {
            from.askAgain();
            return false;
        }
        chosenNanos = from.calledNanos();
        return true;
    }

    /** 0 if it has no stream. */
    int channel() {
        return playing == null ? 0 : playing.channel;
    }

    /** Its stream, if that is HLS. */
    @Nullable
    HlsOutlet hls() {
        return playing != null && playing.outlet instanceof HlsOutlet hls ? hls : null;
    }

    /** Whether this call only fetches more of the running stream, under the ticket that began it. */
    boolean goesOnWith(PhoneCall call) {
        return (call.kind() == PhoneCall.Kind.HLS_PLAYLIST || call.kind() == PhoneCall.Kind.HLS_SEGMENT)
                && hls() != null
                && call.channel() == channel()
                && streamsTicket != null
                && ProxyViewer.areSame(streamsTicket, call.ticket());
    }

    void forgetStreamsTicket(Ticket ended) {
        streamsTicket = streamsTicket != null && ProxyViewer.areSame(streamsTicket, ended) ? null : streamsTicket;
    }

    /** Ends its last stream. */
    Showing play(int channel, Ticket ticket, PhoneOutlet outlet) {
        stop();
        streamsTicket = ticket;
        heardMs = awakeMs.getAsLong();
        playing = new Playing(channel, outlet);
        return playing.showing;
    }

    /** Goes on with the last relay's stream. One of TS has broken, so only its place is kept. */
    void resume(PhoneNote note, LongSupplier wallMs) {
        streamsTicket = Ticket.parse(note.getStreamTicket().isEmpty() ? note.getTicket() : note.getStreamTicket());
        if (note.getChannel() != 0) {
            Showing showing = play(
                    note.getChannel(),
                    streamsTicket,
                    note.hasNextSegment() ? new HlsOutlet(note, wallMs) : PhoneOutlet.UNREAD);
            if (note.hasPosition()) {
                showing.resume(note.getPosition());
            }
        }
        viewer.recall();
        viewer.inherit(note.getAssignment());
        viewer.inheritRequests(note.getRequestsList());
        if (playing == null) {
            viewer.keepPlaceFor(LINGER_MS);
        }
    }

    Optional<PhoneNote> note() {
        PhoneNote.Builder note = PhoneNote.newBuilder()
                .setTicket(viewer.ticket().toText())
                .setDevice(viewer.device())
                .setChannel(channel())
                .addAllRequests(viewer.requests())
                .setAssignment(viewer.assignment());
        Optional.ofNullable(playing).map(stream -> stream.showing.position()).ifPresent(note::setPosition);
        olderTicket().map(Ticket::toText).ifPresent(note::setStreamTicket);
        Optional.ofNullable(hls()).ifPresent(hls -> hls.describeIn(note));
        return playing == null && note.getRequestsCount() == 0 ? Optional.empty() : Optional.of(note.build());
    }

    /** Call it ten times a second. */
    void tend() {
        if (viewer.isShutOut()) {
            olderTicket().ifPresent(older -> viewer.renew(older, viewer.device())); // it may govern again
        }
        if (viewer.isReplaced()) {
            stop();
            viewer.close();
        }
        if (playing != null) {
            heardMs = playing.outlet.isRead() || takesAnAnswer() ? awakeMs.getAsLong() : heardMs;
            Reason refusal = playing.finalRefusal();
            if (refusal != null) {
                stop(FINAL_REFUSALS.getOrDefault(refusal, HTTP_FORBIDDEN), Reasons.describe(refusal));
                viewer.keepPlaceFor(LINGER_MS);
            } else if (hls() != null && playing.showing.isScrambled()) {
                stop(HTTP_FORBIDDEN, "the channel is scrambled, which HLS cannot carry; ask for it as .ts");
            } else if (viewer.isUnrecognised() && viewer.assignment().getChannel() != playing.channel) {
                stop(HTTP_FORBIDDEN, TicketChecks.UNRECOGNISED);
            } else if (viewer.isShutOut()) {
                stop(HTTP_FORBIDDEN, "the ticket has ended, and the viewer has gone on without it");
                viewer.close();
            } else if (isSilent()) {
                stop();
            }
        } else if (viewer.isShutOut()) {
            viewer.close(); // or it would try to leave for ever
        }
        viewer.tend();
    }

    /** Whether it has left, and can be forgotten. */
    boolean hasGone() {
        return isSilent() && awakeMs.getAsLong() - calledMs >= LINGER_MS && viewer.isIdle();
    }

    /** Leaves its session, if it has one, to the next relay. */
    void close() {
        lastCalls.forEach(call -> call.connection().close());
        stop();
        viewer.close();
    }

    private Optional<Ticket> olderTicket() {
        return Optional.ofNullable(streamsTicket).filter(ticket -> !viewer.holds(ticket));
    }

    /** On a link that has slowed, one segment can take longer than {@link #LINGER_MS}. */
    private boolean takesAnAnswer() {
        return lastCalls.stream()
                .anyMatch(
                        call -> call.channel() == channel() && call.connection().hasTakenMore());
    }

    private boolean isPresent() {
        return !lastCalls.isEmpty() && awakeMs.getAsLong() - heardMs < PRESENT_MS;
    }

    private boolean isSilent() {
        return awakeMs.getAsLong() - heardMs >= LINGER_MS;
    }

    private void stop() {
        stop(HTTP_CONFLICT, Phones.REPLACED);
    }

    private void stop(int status, String why) {
        if (playing != null) {
            playing.outlet.end(status, why);
            showings.close(playing.showing);
            playing = null;
        }
    }
}
