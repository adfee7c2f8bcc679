package tv.tiercast.core;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Plays a fuzzer's seeds on all cores. */
public final class Seeds {
    private Seeds() {}

    /** What each seed that failed has thrown. */
    public static Map<Long, String> findings(long first, long seeds, LongConsumer play) {
        Map<Long, String> findings = new ConcurrentSkipListMap<>();
        LongStream.range(first, first + seeds).parallel().forEach(seed -> {
            try {
                play.accept(seed);
            } catch (AssertionError | RuntimeException e) {
                findings.put(seed, e instanceof AssertionError ? e.getMessage() : e + " at " + e.getStackTrace()[0]);
            }
        });
        return findings;
    }
}
