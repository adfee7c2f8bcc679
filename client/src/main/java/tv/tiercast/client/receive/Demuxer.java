package tv.tiercast.client.receive;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.receive.StreamPiece.ClockReading;
import tv.tiercast.client.receive.StreamPiece.Cue;
import tv.tiercast.client.receive.StreamPiece.Opaque;
import tv.tiercast.protocol.ts.PacketReader;
import tv.tiercast.protocol.ts.TsPackets;

/** Takes one group's datagrams apart into the pieces of one program, and of the tables that belong to no program. */
final class Demuxer implements PieceSource {
    /** A second and a half of 16 Mbit/s. */
    private static final int MAX_EARLY_PACKETS = 16_000;

    private static final int MAX_FRAMED_TRACKS = 64;

    /** A still picture may be unfinished for seconds, and the clock does not wait for that. */
    private static final long HOLD_CLOCK_MS = 100;

    /** In the order that they ended. The caller takes them. */
    final Deque<StreamPiece> pieces = new ArrayDeque<>();

    final LossMeter meter;

    private final PacketReader reader;
    private final ProgramFinder finder = new ProgramFinder();
    private final Map<Integer, FrameAssembler> framesByPid = new TreeMap<>();
    private final Map<Integer, Sections> cuesByPid = new HashMap<>();

    /** PIDs of no program that carry tables. Frames on such a PID are of no use to a player. */
    private final BitSet looseTables = new BitSet();

    /** What came before the program was known. A key frame may be in it. */
    private final Queue<byte[]> early = EvictingQueue.create(MAX_EARLY_PACKETS);

    /** Readings that came inside the lead's unfinished frame. Ahead of it, they would make it look late. */
    private final Deque<ClockReading> heldClocks = new ArrayDeque<>();

    private final Scrambling scrambling = new Scrambling();
    private final ScrambledTracks scrambled = new ScrambledTracks(this::giveScrambled);
    private final Consumer<byte[]> believed = this::onBelieved;

    private @Nullable TsProgram program;
    private @Nullable ClockReading lastClock;
    private long heardMs;

    Demuxer(long nowMs) {
        this.meter = new LossMeter(nowMs);
        this.reader = new PacketReader(meter, this::onPacket);
    }

    void onDatagram(byte[] data, int length, long nowMs) {
        heardMs = nowMs;
        scrambled.tend(nowMs);
        reader.onDatagram(data, length, nowMs);
    }

    void waitForRepairs(long ms) {
        reader.waitForRepairs(ms);
    }

    int takeMalformed() {
        return reader.takeMalformed();
    }

    boolean awaits(int rtpNumber) {
        return reader.awaits(rtpNumber);
    }

    @Override
    public Deque<StreamPiece> pieces() {
        return pieces;
    }

    @Override
    public long heardMs() {
        return heardMs;
    }

    @Override
    public void flush() {
        reader.flush();
        framesByPid.values().forEach(FrameAssembler::flush);
        scrambled.flush();
    }

    /** Call at the end of a file, whose last frames are whole. */
    void finish() {
        framesByPid.values().forEach(FrameAssembler::finish);
    }

    /** Why there is no picture, supposing that datagrams come and there is none. */
    String obstacle() {
        if (program == null) {
            return early.isEmpty() ? "it is not MPEG-TS" : "its tables list no program that it carries";
        }
        return scrambling.isOn(heardMs) && lastClock == null
                ? "it is scrambled, and has no clock"
                : "it has no key frames";
    }

    private void onPacket(byte[] data, int at) {
        if (TsPackets.pid(data, at) == TsPackets.NULL_PID) {
            return;
        }
        finder.onPacket(data, at, heardMs);
        TsProgram stated = finder.program();
        if (stated == null) {
            early.add(Arrays.copyOfRange(data, at, at + TsPackets.BYTES));
            return;
        }
        if (!stated.equals(program)) {
            changeTo(stated);
        }
        while (!early.isEmpty()) {
            route(stated, early.remove(), 0);
        }
        route(stated, data, at);
    }

    private void changeTo(TsProgram next) {
        TsProgram last = program;
        if (last != null) {
            for (ProgramTrack track : last.tracks()) {
                ProgramTrack successor = next.trackOn(track.pid());
                if (successor == null || !successor.codec().equals(track.codec())) {
                    FrameAssembler ended = framesByPid.remove(track.pid());
                    if (ended != null) {
                        ended.flush();
                    }
                    scrambled.end(track.pid());
                    cuesByPid.remove(track.pid());
                }
            }
            releaseClocks(0);
        }
        program = next;
        scrambling.adopt(next);
    }

    private void route(TsProgram known, byte[] data, int at) {
        int pid = TsPackets.pid(data, at);
        FrameAssembler lead = framesByPid.get(known.lead().pid());
        if (pid == known.lead().pid() && TsPackets.hasContent(data, at)) {
            if (lead != null && TsPackets.startsUnit(data, at)) {
                lead.finish(); // ahead of this packet's clock
            }
            if (scrambled.has(pid) && TsPackets.startsUnit(data, at)) {
                scrambled.finishFrame(pid);
            }
        }
        if (pid == known.clockPid() && TsPackets.clock(data, at) != TsPackets.NO_TIME) {
            lastClock = new ClockReading(known, TsPackets.clock(data, at), heardMs);
            heldClocks.add(lastClock);
        }
        releaseClocks(lead != null && lead.isInsideFrame() ? HOLD_CLOCK_MS : 0);
        if (!TsPackets.hasContent(data, at)) {
            return;
        }
        ProgramTrack track = known.trackOn(pid);
        if (track != null) {
            if (scrambling.admit(data, at, heardMs, believed)) {
                onTrackPacket(known, track, data, at);
            }
        } else if (!TsPackets.isScrambled(data, at) && !finder.hasTablesOn(pid) && !finder.hasTrackOn(pid)) {
            if (TsPackets.startsUnit(data, at)) {
                looseTables.set(pid, !TsPackets.startsFrame(data, at));
            }
            if (looseTables.get(pid)) {
                passOn(known, data, at);
            }
        }
    }

    private void onTrackPacket(TsProgram known, ProgramTrack track, byte[] data, int at) {
        int pid = track.pid();
        if (scrambled.has(pid) && !scrambling.isOn(heardMs) && TsPackets.startsUnit(data, at)) {
            scrambled.end(pid);
        }
        if (scrambled.has(pid) || (scrambling.isOn(heardMs) && track.type() != ProgramTrack.CUES)) {
            onScrambledTrack(track, data, at);
        } else if (framesByPid.containsKey(pid)
                || TsPackets.startsFrame(data, at)
                || track.isVideo()
                || track.isSound()) {
            if (framesByPid.containsKey(pid) || framesByPid.size() < MAX_FRAMED_TRACKS) {
                framesByPid
                        .computeIfAbsent(
                                pid,
                                unused -> new FrameAssembler(
                                        track.isVideo(), (bytes, marked, beganMs) -> give(pid, bytes, marked, beganMs)))
                        .onPacket(data, at, heardMs);
            }
        } else if (track.type() == ProgramTrack.CUES) {
            for (byte[] section :
                    cuesByPid.computeIfAbsent(pid, unused -> new Sections()).onPacket(data, at)) {
                pieces.add(new Cue(known, pid, section, heardMs));
            }
        } else {
            passOn(known, data, at);
        }
    }

    private void onBelieved(byte[] packet) {
        TsProgram known = Objects.requireNonNull(program);
        onTrackPacket(known, Objects.requireNonNull(known.trackOn(TsPackets.pid(packet, 0))), packet, 0);
    }

    private void onScrambledTrack(ProgramTrack track, byte[] data, int at) {
        FrameAssembler clear = framesByPid.remove(track.pid());
        if (clear != null) {
            byte[] begun = clear.takeAsPackets(track.pid());
            for (int from = 0; from < begun.length; from += TsPackets.BYTES) {
                scrambled.onPacket(track, begun, from, heardMs);
            }
        }
        scrambled.onPacket(track, data, at, heardMs);
    }

    private void giveScrambled(int pid, byte[] packets, boolean key, long beganMs, long endedMs) {
        TsProgram known = Objects.requireNonNull(program);
        pieces.add(new MediaFrame(
                known,
                Objects.requireNonNull(known.trackOn(pid)),
                packets,
                key,
                new MediaFrame.Arrival(beganMs, endedMs, clockAt(endedMs)),
                key && pid == known.lead().pid() ? scrambling.keyMessages() : List.of()));
    }

    private long clockAt(long atMs) {
        return lastClock == null
                ? TsPackets.NO_TIME
                : MediaFrame.wrapped(lastClock.ticks() + (atMs - lastClock.arrivedMs()) * MediaFrame.TICKS_PER_MS);
    }

    private void give(int pid, byte[] bytes, boolean marked, long beganMs) {
        TsProgram known = Objects.requireNonNull(program);
        MediaFrame.Arrival arrival = new MediaFrame.Arrival(beganMs, heardMs, clockAt(heardMs));
        pieces.add(new MediaFrame(known, Objects.requireNonNull(known.trackOn(pid)), bytes, marked, arrival));
    }

    private void passOn(TsProgram known, byte[] data, int at) {
        byte[] packet = Arrays.copyOfRange(data, at, at + TsPackets.BYTES);
        Opaque piece = new Opaque(known, TsPackets.pid(data, at), packet, heardMs);
        scrambling.onOpaque(piece);
        pieces.add(piece);
    }

    private void releaseClocks(long leastAgeMs) {
        while (!heldClocks.isEmpty() && heardMs - heldClocks.element().arrivedMs() >= leastAgeMs) {
            pieces.add(heldClocks.remove());
        }
    }
}
