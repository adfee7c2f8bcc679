package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;
import static tv.tiercast.client.receive.MediaFrame.since;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.runtime.BadInputException;

/** The "back shortly" picture, and its sound: a loop for each codec, since a player keeps the decoders that it has. */
public final class Slate {
    private static final int MAX_MIB = 8;
    private static final long SHORTEST_MS = 200;
    private static final long LONGEST_MS = 60_000;
    private static final Supplier<Slate> BUILT_IN = Suppliers.memoize(Slate::readBuiltIn);

    /** One track's frames, from a key frame on, which repeat after this many ticks. */
    record TrackLoop(List<MediaFrame> frames, long periodTicks) {}

    /** Its picture, and its first sound. */
    final TsProgram ownProgram;

    private final Map<String, TrackLoop> byCodec = new HashMap<>();

    private Slate(byte[] stream) {
        Demuxer demuxer = demux(stream);
        List<MediaFrame> frames = demuxer.pieces.stream()
                .flatMap(piece ->
                        piece instanceof MediaFrame frame && frame.hasPts() ? Stream.of(frame) : Stream.empty())
                .toList();
        List<MediaFrame> pictures = fromKeyFrame(frames, MediaFrame::isOfLead);
        if (pictures.isEmpty()) {
            throw new BadInputException(demuxer.obstacle());
        }
        long periodTicks = periodOf(pictures);
        TsProgram program = pictures.get(0).program();
        List<ProgramTrack> tracks = Stream.concat(
                        Stream.of(program.lead()), program.tracks().stream().filter(ProgramTrack::isSound))
                .distinct()
                .limit(2)
                .toList();
        ownProgram = new TsProgram(
                program.streamId(),
                program.number(),
                program.clockPid(),
                program.descriptors(),
                tracks,
                program.lead());
        for (ProgramTrack track : program.tracks()) {
            List<MediaFrame> own = fromKeyFrame(frames, frame -> frame.track.equals(track));
            if (!own.isEmpty() && (track.isVideo() || track.isSound())) {
                byCodec.putIfAbsent(track.coding(), new TrackLoop(within(periodTicks, own), periodTicks));
            }
        }
    }

    /** In H.264, HEVC and MPEG-2, with silence in AAC, MPEG audio, AC-3 and E-AC-3. {@code tools/slate/make.sh} makes it. */
    public static Slate builtIn() {
        return BUILT_IN.get();
    }

    /** An operator's loop, in MPEG-TS. The built-in one stands in for the codecs that it lacks. */
    public static Slate read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] stream = in.readNBytes(MAX_MIB << 20);
            if (in.read() >= 0) {
                throw new BadInputException("it has more than " + MAX_MIB + " MiB");
            }
            Slate slate = new Slate(stream);
            builtIn().byCodec.forEach(slate.byCodec::putIfAbsent);
            return slate;
        } catch (NoSuchFileException e) {
            throw new BadInputException("there is no file " + file, e);
        } catch (IOException e) {
            throw new BadInputException("cannot read " + file + ": " + e, e);
        } catch (BadInputException e) {
            throw new BadInputException(file + " cannot be the slate: " + e.getMessage(), e);
        }
    }

    /**
     * A guess at the program of a tier of which only the catalog's codecs are known.
     *
     * @param soundCodec empty if it is not stated. MPEG-2 then gets MPEG audio, with which it mostly comes.
     */
    public TsProgram programIn(String codec, String soundCodec) {
        String sound = !soundCodec.isEmpty() ? soundCodec : codec.equals("mpeg2") ? "mp2" : codec;
        List<ProgramTrack> tracks = ownProgram.tracks().stream()
                .map(own -> ProgramTrack.inCodec(own.isSound() ? sound : codec, own.pid())
                        .filter(named -> named.isVideo() == own.isVideo())
                        .orElse(own))
                .toList();
        return new TsProgram(
                ownProgram.streamId(),
                ownProgram.number(),
                ownProgram.clockPid(),
                ownProgram.descriptors(),
                tracks,
                tracks.get(0));
    }

    @Nullable
    TrackLoop loopFor(ProgramTrack track) {
        return byCodec.get(track.coding());
    }

    private static Slate readBuiltIn() {
        try {
            return new Slate(Resources.toByteArray(Resources.getResource(Slate.class, "slate.ts")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As if it arrived by its own clock. */
    private static Demuxer demux(byte[] stream) {
        Demuxer demuxer = new Demuxer(0);
        long first = TsPackets.NO_TIME;
        long atMs = 0;
        for (int at = 0; TsDatagrams.hasPacketAt(stream, stream.length, at); at += TsPackets.BYTES) {
            long clock = TsPackets.clock(stream, at);
            if (clock != TsPackets.NO_TIME) {
                first = first == TsPackets.NO_TIME ? clock : first;
                atMs = since(first, clock) / TICKS_PER_MS;
            }
            demuxer.onDatagram(Arrays.copyOfRange(stream, at, at + TsPackets.BYTES), TsPackets.BYTES, atMs);
        }
        demuxer.finish();
        return demuxer;
    }

    private static List<MediaFrame> fromKeyFrame(List<MediaFrame> frames, Predicate<MediaFrame> ofTrack) {
        return frames.stream().filter(ofTrack).dropWhile(frame -> !frame.key).toList();
    }

    private static List<MediaFrame> within(long ticks, List<MediaFrame> frames) {
        long first = frames.get(0).pts();
        return frames.stream()
                .filter(frame -> since(first, frame.pts()) >= 0 && since(first, frame.pts()) < ticks)
                .toList();
    }

    private static long periodOf(List<MediaFrame> pictures) {
        long[] shown = pictures.stream()
                .mapToLong(frame -> since(pictures.get(0).pts(), frame.pts()))
                .sorted()
                .toArray();
        long ticks = shown.length < 2 ? 0 : 2 * shown[shown.length - 1] - shown[shown.length - 2];
        if (ticks < SHORTEST_MS * TICKS_PER_MS || ticks > LONGEST_MS * TICKS_PER_MS) {
            throw new BadInputException(
                    "it lasts " + ticks / TICKS_PER_MS + " ms from its first key frame, and must last from "
                            + SHORTEST_MS + " ms to " + LONGEST_MS / 1_000 + " s");
        }
        return ticks;
    }
}
