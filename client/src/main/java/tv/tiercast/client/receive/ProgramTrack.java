package tv.tiercast.client.receive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.VideoSyntax;

/** One entry of a program map: pictures, sound, subtitles or data, by its stream type. */
record ProgramTrack(int type, int pid, ByteBuffer descriptors) {
    static final int CUES = 0x86;

    /** Only the descriptors say what is in it. */
    static final int PRIVATE_FRAMES = 0x06;

    /** MPEG-1, MPEG-2, MPEG-4, H.264, HEVC, VVC, AVS, AVS2 and VC-1. */
    private static final Set<Integer> VIDEO_TYPES = Set.of(0x01, 0x02, 0x10, 0x1B, 0x24, 0x33, 0x42, 0xD2, 0xEA);

    /** MPEG-1, MPEG-2, three framings of AAC, MPEG-H, AC-3 and E-AC-3. */
    private static final Set<Integer> SOUND_TYPES = Set.of(0x03, 0x04, 0x0F, 0x11, 0x1C, 0x2D, 0x81, 0x87);

    /** DVB's descriptors of AC-3, E-AC-3, DTS and AAC. */
    private static final List<Integer> SOUND_TAGS = List.of(0x6A, 0x7A, 0x7B, 0x7C);

    private static final int REGISTRATION = 0x05;
    private static final int LANGUAGE = 0x0A;
    private static final int TELETEXT = 0x56;
    private static final int SUBTITLES = 0x59;

    private static final Map<String, Integer> TYPES_BY_NAME = Map.of(
            "h264", 0x1B, "hevc", 0x24, "mpeg2", 0x02, "aac", 0x0F, "he-aac", 0x0F, "mp2", 0x03, "mp3", 0x03, "ac3",
            0x81, "eac3", 0x87);

    /** By the catalog's name for a codec. Empty if the slate has no such codec. */
    static Optional<ProgramTrack> inCodec(String name, int pid) {
        return Optional.ofNullable(TYPES_BY_NAME.get(name))
                .map(type -> new ProgramTrack(type, pid, ByteBuffer.allocate(0)));
    }

    boolean isVideo() {
        return VIDEO_TYPES.contains(type) || (type == PRIVATE_FRAMES && "AV01".equals(startOf(REGISTRATION)));
    }

    boolean isSound() {
        return SOUND_TYPES.contains(type)
                || (type == PRIVATE_FRAMES && SOUND_TAGS.stream().anyMatch(tag -> startOf(tag) != null));
    }

    @Nullable
    VideoSyntax syntax() {
        return VideoSyntax.ofStreamType(type);
    }

    /** Equal for tracks that one decoder plays. */
    String codec() {
        if (type != PRIVATE_FRAMES) {
            // MPEG-2's decoders play MPEG-1, and a lower sampling rate alone makes sound MPEG-2.
            return "type " + (type == 0x01 || type == 0x03 ? type + 1 : type);
        }
        return Stream.concat(SOUND_TAGS.stream(), Stream.of(TELETEXT, SUBTITLES))
                .filter(tag -> startOf(tag) != null)
                .findFirst()
                .map(tag -> "descriptor " + tag)
                .orElse("registered " + startOf(REGISTRATION));
    }

    /** Equal for tracks whose frames can stand in for each other. DVB and ATSC list the same AC-3 in different ways. */
    String coding() {
        return type == 0x81 ? "descriptor " + 0x6A : type == 0x87 ? "descriptor " + 0x7A : codec();
    }

    /** With the byte that says whom it is for, such as the hard of hearing. Empty if it is not stated. */
    String language() {
        return Stream.of(LANGUAGE, SUBTITLES, TELETEXT)
                .map(this::startOf)
                .filter(stated -> stated != null && !isVideo() && !stated.equals("und\0"))
                .findFirst()
                .orElse("")
                .toLowerCase(Locale.ROOT);
    }

    /** Up to four bytes of the first descriptor with this tag. */
    private @Nullable String startOf(int tag) {
        for (int at = 0; at + 2 <= descriptors.limit(); at += 2 + (descriptors.get(at + 1) & 0xFF)) {
            if ((descriptors.get(at) & 0xFF) == tag) {
                int length = Math.min(descriptors.get(at + 1) & 0xFF, descriptors.limit() - at - 2);
                return ISO_8859_1
                        .decode(descriptors.slice(at + 2, Math.min(4, length)))
                        .toString();
            }
        }
        return null;
    }
}
