package tv.tiercast.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.runtime.Disk;

/** Names a log's files. The format's version is in the name, where no torn write can alter it. */
record SegmentNames(String log) {
    private static final int FORMAT = 1;

    String of(long number) {
        return String.format(Locale.ROOT, "%s-v%d-%012d.log", log, FORMAT, number);
    }

    /** The numbers of the segments on a disk, rising. */
    List<Long> list(Disk disk) throws IOException {
        Pattern pattern = Pattern.compile(Pattern.quote(log) + "-v(\\d{1,9})-(.*)\\.log");
        List<Long> numbers = new ArrayList<>();
        for (String file : disk.list()) {
            Matcher name = pattern.matcher(file);
            if (!name.matches()) {
                continue;
            }
            if (Integer.parseInt(name.group(1)) != FORMAT) {
                throw new UnknownFormatException(
                        file + " is in log format " + name.group(1) + "; this release reads format " + FORMAT);
            }
            if (name.group(2).matches("\\d{12}")) {
                numbers.add(Long.parseLong(name.group(2)));
            }
        }
        return numbers;
    }
}
