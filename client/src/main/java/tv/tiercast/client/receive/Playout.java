package tv.tiercast.client.receive;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.OutputPids.Change;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.client.receive.StreamPiece.Cue;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.protocol.ts.VideoSyntax;

/** Writes the pieces of one group after another as one program, on the output's own PIDs and time line. */
final class Playout {
    /** DVB wants them twice a second. They also come before each key frame. */
    private static final long TABLES_EVERY_MS = 400;

    private final Outlet outlet;
    private final Muxer muxer;
    private final TimeLine time = new TimeLine();
    private final OutputPids pids = new OutputPids();
    private final KeyMessages keyMessages = new KeyMessages();
    private @Nullable TsProgram program;
    private @Nullable TsProgram lastProgram;
    private Change nextChange = Change.CHANNEL;
    private int channel = -1;
    private int streamId;
    private int programNumber;
    private long tablesMs;
    private long soundMs;
    private ServiceInformation information = new ServiceInformation(0, 0);
    private boolean hasEntered;
    private boolean prefersSoundAlone;
    private boolean omitsPictures;
    private @Nullable H264Restart restart;

    /** The sound has led so far, and the picture has just begun. */
    private boolean awaitsKey;

    /** The frame at which a group was entered, until it has been played. */
    private @Nullable MediaFrame entry;

    /** How far the sender's clock, on the output's time line, is ahead of the times of arrival. */
    private long senderAheadTicks;

    Playout(Outlet outlet) {
        this.outlet = outlet;
        this.muxer = new Muxer(outlet);
    }

    /** Call it before anything is played. Pictures still set the times, but are not written where there is sound. */
    void preferSoundAlone() {
        prefersSoundAlone = true;
    }

    /** As its sender has it. Null if nothing has been played. */
    @Nullable
    TsProgram lastProgram() {
        return lastProgram;
    }

    long pictureMs() {
        return time.shownMs();
    }

    long soundMs() {
        return soundMs;
    }

    /** Whether this frame of another tier comes just after what has been played. */
    boolean isNext(MediaFrame frame) {
        return time.isNext(frame);
    }

    PlayPosition.Builder position() {
        return muxer.tables();
    }

    /** Takes over another playout's {@link #position}, before anything is played. */
    void resume(PlayPosition position, int itsChannel) {
        streamId = Sections.subjectOf(position.getAssociation().toByteArray());
        lastProgram = requireNonNull(TsProgram.parse(streamId, position.getMap().toByteArray()));
        programNumber = lastProgram.number();
        channel = itsChannel;
        hasEntered = true;
        nextChange = Change.TIER;
        pids.adopt(lastProgram, Change.CHANNEL);
        muxer.resume(position);
    }

    /** As {@link #enterGroupAt}, for a slate that has taken on the tracks of the last program. */
    void enterSlateAt(MediaFrame key) {
        nextChange = hasEntered ? Change.TIER : Change.CHANNEL;
        program = null;
        enterAt(key);
    }

    /** Call with a group's first key frame, before any of its pieces is played. */
    void enterGroupAt(MediaFrame key, int itsChannel) {
        nextChange = itsChannel == channel ? Change.TIER : Change.CHANNEL;
        channel = itsChannel;
        program = null;
        keyMessages.onMove();
        enterAt(key);
    }

    void play(StreamPiece piece) {
        // Sound that came during a first key frame is played ahead of it, and its tables must still be sent first.
        setSpan(entry == null ? piece.beganMs() : entry.beganMs());
        if (!piece.program().equals(program)) {
            adopt(piece.program());
            tablesMs = piece.arrivedMs();
        }
        boolean startsPicture = piece instanceof MediaFrame frame && frame.key && frame.track.isVideo();
        if (startsPicture || piece.arrivedMs() - tablesMs >= TABLES_EVERY_MS) {
            muxer.repeatTables();
            tablesMs = piece.arrivedMs();
        }
        if (piece instanceof MediaFrame frame) {
            playFrame(frame.withOwnStamps());
        } else if (piece instanceof ClockReading reading) {
            long ticks = time.place(reading);
            if (ticks != TsPackets.NO_TIME) {
                muxer.writeClock(pids.of(reading.program().lead().pid()), ticks);
            }
        } else if (piece instanceof Cue cue) {
            muxer.writeSection(pids.of(cue.pid()), cue.shifted(time.shift()));
        } else if (piece instanceof Opaque opaque && keyMessages.includes(opaque)) {
            if (entry == null || entry.keyMessages.isEmpty()) {
                playKeyMessage(opaque);
            }
        } else if (piece instanceof Opaque opaque && pids.of(opaque.pid()) >= 0) {
            if (information.mustRename(opaque)) {
                information.rename(opaque).forEach(section -> muxer.writeSection(pids.of(opaque.pid()), section));
            } else {
                muxer.writePackets(pids.of(opaque.pid()), opaque.packet());
            }
        }
    }

    private void adopt(TsProgram next) {
        pids.adopt(next, nextChange);
        // Programme information names the service by these. To change them within a channel would restart a player.
        if (nextChange == Change.CHANNEL) {
            streamId = next.streamId();
            programNumber = next.number();
        }
        information = new ServiceInformation(streamId, programNumber);
        nextChange = Change.TABLES;
        awaitsKey = program != null
                && (awaitsKey || !program.lead().isVideo())
                && next.lead().isVideo();
        program = next;
        lastProgram = next;
        keyMessages.adopt(next);
        describe(next);
    }

    private void describe(TsProgram next) {
        TsProgram written = prefersSoundAlone ? next.withoutPictures() : next;
        omitsPictures = !written.hasPictures();
        outlet.setClockPid(pids.of(written.lead().pid()));
        muxer.describe(streamId, programNumber, written.mapBody(pids::of));
    }

    private void playKeyMessage(Opaque message) {
        if (keyMessages.wouldBeMissed(message)) {
            muxer.outdateMap();
            describe(requireNonNull(program));
        }
        muxer.writePackets(pids.of(message.pid()), message.packet());
    }

    private void playFrame(MediaFrame frame) {
        awaitsKey &= !(frame.isOfLead() && frame.key);
        if (awaitsKey && frame.isOfLead()) {
            return;
        }
        if (frame.leads() && time.jumpsAt(frame)) {
            enterAt(frame);
            setSpan(frame.beganMs());
            if (frame.scrambled) {
                muxer.repeatTables(); // those that waited may have gone with the old clock
            }
        }
        if (frame.leads()) {
            followSender(frame);
        }
        if (entry != null && frame.leads()) {
            frame.keyMessages.forEach(this::playKeyMessage);
        }
        byte[] bytes = entry != null && frame.leads() && !frame.scrambled ? unlinked(frame) : frame.bytes;
        entry = frame.leads() ? null : entry;
        int pid = pids.of(frame.track.pid());
        if ((!frame.hasPts() || time.place(frame, pid)) && !(omitsPictures && frame.track.isVideo())) {
            soundMs = frame.track.isSound() ? frame.arrivedMs() : soundMs;
            boolean renumbered = frame.isOfLead() && frame.track.syntax() == VideoSyntax.H264;
            outlet.setSpan(ticksAt(frame.beganMs()), ticksAt(frame.arrivedMs()));
            if (frame.scrambled) {
                muxer.writePackets(pid, bytes);
            } else {
                muxer.writeFrame(
                        pid, restart != null && renumbered ? restart.rewrite(bytes) : bytes, frame.key, frame.header);
            }
        }
    }

    private static byte[] unlinked(MediaFrame first) {
        byte[] own = first.bytes.clone();
        VideoSyntax syntax = first.track.syntax();
        if (syntax != null) {
            syntax.breakLink(own);
        }
        return own;
    }

    private void followSender(MediaFrame lead) {
        senderAheadTicks = lead.sentTicks() + time.shift() - lead.arrivedMs() * MediaFrame.TICKS_PER_MS;
    }

    private void setSpan(long instantMs) {
        outlet.setSpan(ticksAt(instantMs), ticksAt(instantMs));
    }

    private long ticksAt(long arrivalMs) {
        return MediaFrame.wrapped(arrivalMs * MediaFrame.TICKS_PER_MS + senderAheadTicks);
    }

    private void enterAt(MediaFrame first) {
        if (first.scrambled) {
            outlet.keepSendersTime(first.beganTicks(), first.beganMs());
        }
        time.enterAt(first, outlet.earliestTicks(first.beganMs()));
        followSender(first);
        entry = first;
        VideoSyntax syntax = first.track.syntax();
        restart = hasEntered && !first.scrambled && syntax == VideoSyntax.H264 ? new H264Restart() : null;
        hasEntered = true;
    }
}
