package tv.tiercast.lab.video;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How far the head-end ran behind the lab's clock. A crowded machine can put it seconds behind, and damage would then be
 * charged to the wrong incident, and frames that were never sent would count as lost.
 */
final class HeadEndLag {
    private static final long NOTED_CHANGE_US = 5_000;

    /** Gives a file a line whenever the lag has changed. */
    static final class Notes {
        private final Path file;
        private long notedUs;

        Notes(Path file) throws IOException {
            this.file = Files.writeString(file, "");
        }

        void add(long atUs, long lagUs) throws IOException {
            if (Math.abs(lagUs - notedUs) > NOTED_CHANGE_US) {
                Files.writeString(file, atUs + "," + lagUs + "\n", StandardOpenOption.APPEND);
                notedUs = lagUs;
            }
        }
    }

    private final NavigableMap<Long, Long> lagUsSince = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    HeadEndLag(Path file) throws IOException {
        for (String line : Files.readAllLines(file)) {
            List<String> cells = Splitter.on(',').splitToList(line);
            lagUsSince.put(Long.parseLong(cells.get(0)), Long.parseLong(cells.get(1)));
        }
    }

    /** When the frames that it sent at this time had been due. A stall is noted only when it ends. */
    long dueUs(long sentUs) {
        long dueUs = sentUs - lagUsSince.headMap(sentUs, true).lastEntry().getValue();
        Map.Entry<Long, Long> next = lagUsSince.higherEntry(sentUs);
        return next == null ? dueUs : Math.min(dueUs, next.getKey() - next.getValue());
    }

    long worstUs(long fromUs, long untilUs) {
        return lagUsSince.subMap(fromUs, untilUs).values().stream().reduce(untilUs - dueUs(untilUs), Math::max);
    }
}
