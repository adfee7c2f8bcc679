package tv.tiercast.client.receive;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.OutputPids.Change;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.client.receive.StreamPiece.Cue;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.protocol.ts.VideoSyntax;

/** Writes the pieces of one group after another as one program, on the output's own PIDs and time line. */
final class Playout {
    /** DVB wants them twice a second. They also come before each key frame. */
    private static final long TABLES_EVERY_MS = 400;

    private final Muxer muxer;
    private final TimeLine time = new TimeLine();
    private final OutputPids pids = new OutputPids();
    private @Nullable TsProgram program;
    private Change nextChange = Change.CHANNEL;
    private int channel = -1;
    private int streamId;
    private int programNumber;
    private long tablesMs;
    private ServiceInformation information = new ServiceInformation(0, 0);
    private boolean hasEntered;
    private @Nullable H264Restart restart;

    /** The sound has led so far, and the picture has just begun. */
    private boolean awaitsKey;

    Playout(Consumer<byte[]> sink) {
        this.muxer = new Muxer(sink);
    }

    /** Call with a group's first key frame, before any of its pieces is played. */
    void enterGroupAt(MediaFrame key, int itsChannel) {
        nextChange = itsChannel == channel ? Change.TIER : Change.CHANNEL;
        channel = itsChannel;
        program = null;
        enterAt(key);
    }

    void play(StreamPiece piece) {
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
            playFrame(frame);
        } else if (piece instanceof ClockReading reading) {
            long ticks = time.place(reading);
            if (ticks != TsPackets.NO_TIME) {
                muxer.writeClock(pids.of(reading.program().lead().pid()), ticks);
            }
        } else if (piece instanceof Cue cue) {
            muxer.writeSection(pids.of(cue.pid()), cue.shifted(time.shift()));
        } else if (piece instanceof Opaque opaque && pids.of(opaque.pid()) >= 0) {
            if (information.mustRename(opaque)) {
                information.rename(opaque).forEach(section -> muxer.writeSection(pids.of(opaque.pid()), section));
            } else {
                muxer.writePacket(pids.of(opaque.pid()), opaque.packet());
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
        muxer.describe(streamId, programNumber, next.mapBody(pids::of));
    }

    private void playFrame(MediaFrame frame) {
        awaitsKey &= !(frame.isOfLead() && frame.key);
        if (awaitsKey && frame.isOfLead()) {
            return;
        }
        if (frame.leads() && time.jumpsAt(frame)) {
            enterAt(frame);
        }
        int pid = pids.of(frame.track.pid());
        if (!frame.hasPts() || time.place(frame, pid)) {
            boolean renumbered = frame.isOfLead() && frame.track.syntax() == VideoSyntax.H264;
            muxer.writeUnit(pid, restart != null && renumbered ? restart.rewrite(frame.bytes) : frame.bytes, frame.key);
        }
    }

    private void enterAt(MediaFrame first) {
        time.enterAt(first);
        VideoSyntax syntax = first.track.syntax();
        if (syntax != null) {
            syntax.breakLink(first.bytes);
        }
        restart = hasEntered && syntax == VideoSyntax.H264 ? new H264Restart() : null;
        hasEntered = true;
    }
}
