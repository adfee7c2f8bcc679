package tv.tiercast.lab.video;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Decodes what a screen received, and finds each of its frames among those of the clips, by their pixels alone. */
final class FrameJudge {
    /** In place of a rung: the frame was missing, or differed from a clean decode. */
    static final byte DAMAGED = -1;

    private static final Pattern CHECKSUMS = Pattern.compile("plane_checksum:\\[([^]]*)]");

    private record Origin(int rung, int frame) {}

    private final ListMultimap<String, Origin> clean = ArrayListMultimap.create();
    private final int frames;

    FrameJudge(Clips clips) {
        List<List<String>> byRung = IntStream.range(0, clips.count())
                .parallel()
                .mapToObj(rung -> decode(clips.fileOf(rung)))
                .toList();
        frames = byRung.get(0).size();
        for (int frame = 0; frame < frames; frame++) {
            for (int rung = 0; rung < byRung.size(); rung++) {
                clean.put(byRung.get(rung).get(frame), new Origin(rung, frame));
            }
        }
    }

    int frames() {
        return frames;
    }

    /** For each frame of the clips, the rung from which the screen showed it whole, or {@link #DAMAGED}. */
    byte[] judge(Path recording) {
        byte[] shown = new byte[frames];
        Arrays.fill(shown, DAMAGED);
        int last = -1;
        for (String pixels : recording.toFile().length() == 0 ? List.<String>of() : decode(recording)) {
            // An encoder short of bits repeats a frame. A change of channel may step back.
            List<Origin> origins = clean.get(pixels);
            int after = last;
            Origin origin = origins.stream()
                    .filter(each -> each.frame > after)
                    .findFirst()
                    .orElse(origins.isEmpty() ? null : origins.get(0));
            if (origin != null) {
                shown[origin.frame] = (byte) origin.rung;
                last = origin.frame;
            }
        }
        return shown;
    }

    private static List<String> decode(Path file) {
        String log = Programs.run(List.of(
                "ffmpeg",
                "-nostdin",
                "-nostats",
                "-max_error_rate",
                "1",
                "-threads",
                "1",
                "-i",
                file.toString(),
                "-vf",
                "showinfo",
                "-f",
                "null",
                "-"));
        return CHECKSUMS.matcher(log).results().map(match -> match.group(1)).toList();
    }
}
