package tv.tiercast.client.receive;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * What a program map table says.
 *
 * @param streamId the number of the transport stream, by which programme information names it along with {@code number}
 * @param clockPid where the sender's clock is
 * @param lead the track that decides where to splice: the picture, or else the sound
 */
public record TsProgram(
        int streamId, int number, int clockPid, ByteBuffer descriptors, List<ProgramTrack> tracks, ProgramTrack lead) {
    static final int ASSOCIATION_TABLE = 0;
    static final int MAP_TABLE = 2;
    private static final int ACCESS_TAG = 0x09;

    /** Null if the map names no track. */
    static @Nullable TsProgram parse(int streamId, byte[] map) {
        ByteBuffer body = Sections.bodyOf(map);
        if (body.remaining() < 4) {
            return null;
        }
        int clockPid = body.getShort() & 0x1FFF;
        ByteBuffer descriptors = readDescriptors(body);
        List<ProgramTrack> tracks = new ArrayList<>();
        while (body.remaining() >= 5) {
            ProgramTrack track = new ProgramTrack(body.get() & 0xFF, body.getShort() & 0x1FFF, readDescriptors(body));
            if (tracks.stream().noneMatch(other -> other.pid() == track.pid())) {
                tracks.add(track);
            }
        }
        if (tracks.isEmpty()) {
            return null;
        }
        ProgramTrack lead = Collections.min(
                tracks,
                Comparator.comparing((ProgramTrack track) -> !track.isVideo())
                        .thenComparing(track -> !track.isSound())
                        .thenComparing(track -> track.type() != ProgramTrack.PRIVATE_FRAMES));
        return new TsProgram(streamId, Sections.subjectOf(map), clockPid, descriptors, List.copyOf(tracks), lead);
    }

    public boolean hasPictures() {
        return lead.isVideo();
    }

    /** Whether a tier that has these codecs in the catalog could be such a program. */
    public boolean mayBeIn(String... codecs) {
        return Stream.of(codecs)
                .flatMap(codec -> ProgramTrack.inCodec(codec, 0).stream())
                .allMatch(named ->
                        tracks.stream().anyMatch(track -> track.coding().equals(named.coding())));
    }

    /** Itself if it has no sound. */
    TsProgram withoutPictures() {
        List<ProgramTrack> others =
                tracks.stream().filter(track -> !track.isVideo()).toList();
        return others.stream()
                .filter(ProgramTrack::isSound)
                .findFirst()
                .map(sound -> new TsProgram(streamId, number, clockPid, descriptors, others, sound))
                .orElse(this);
    }

    TsProgram ledBy(ProgramTrack other) {
        return new TsProgram(streamId, number, clockPid, descriptors, tracks, other);
    }

    /** The body of a map that has these tracks on other PIDs, and the clock on the lead's. */
    byte[] mapBody(IntUnaryOperator pids) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(entry(lead.pid(), descriptors, pids));
        for (ProgramTrack track : tracks) {
            body.write(track.type());
            body.writeBytes(entry(track.pid(), track.descriptors(), pids));
        }
        return body.toByteArray();
    }

    @Nullable
    ProgramTrack trackOn(int pid) {
        for (ProgramTrack track : tracks) {
            if (track.pid() == pid) {
                return track;
            }
        }
        return null;
    }

    private static byte[] entry(int pid, ByteBuffer descriptors, IntUnaryOperator pids) {
        ByteBuffer entry = ByteBuffer.allocate(4 + descriptors.remaining())
                .putShort((short) (0xE000 | pids.applyAsInt(pid)))
                .putShort((short) (0xF000 | descriptors.remaining()))
                .put(descriptors.duplicate());
        for (int at : keyPidFields(descriptors)) {
            int field = descriptors.getShort(at);
            entry.putShort(4 + at, (short) ((field & 0xE000) | (pids.applyAsInt(field & 0x1FFF) & 0x1FFF)));
        }
        return entry.array();
    }

    boolean namesAccessSystem() {
        return statedKeyPids().findAny().isPresent();
    }

    /** Where its ECMs are. A system with fixed keys has none. */
    List<Integer> keyPids() {
        return statedKeyPids()
                .filter(pid -> pid != TsPackets.NULL_PID && trackOn(pid) == null)
                .distinct()
                .toList();
    }

    private Stream<Integer> statedKeyPids() {
        return Stream.concat(Stream.of(descriptors), tracks.stream().map(ProgramTrack::descriptors))
                .flatMap(all -> keyPidFields(all).stream().map(at -> all.getShort(at) & 0x1FFF));
    }

    /** The index of the PID in each descriptor of conditional access. */
    private static List<Integer> keyPidFields(ByteBuffer descriptors) {
        List<Integer> fields = new ArrayList<>();
        for (int at = 0; at + 6 <= descriptors.limit(); at += 2 + (descriptors.get(at + 1) & 0xFF)) {
            if (descriptors.get(at) == ACCESS_TAG && (descriptors.get(at + 1) & 0xFF) >= 4) {
                fields.add(at + 4);
            }
        }
        return fields;
    }

    private static ByteBuffer readDescriptors(ByteBuffer body) {
        int length = Math.min(body.getShort() & 0xFFF, body.remaining());
        ByteBuffer descriptors = body.slice(body.position(), length);
        body.position(body.position() + length);
        return descriptors;
    }
}
