package tv.tiercast.history.ask;

import java.util.Map;
import java.util.stream.Stream;

/**
 * A channel's audience over many minutes.
 *
 * @param peakMs the last minute that had the peak
 */
public record AudienceTotal(long viewerMinutes, long peakViewers, long peakMs) {
    public static final AudienceTotal NONE = new AudienceTotal(0, 0, 0);

    AudienceTotal plus(Map<Long, Long> viewersByMinuteMs) {
        Map.Entry<Long, Long> peak = Stream.concat(
                        Stream.of(Map.entry(peakMs, peakViewers)), viewersByMinuteMs.entrySet().stream())
                .max(Map.Entry.<Long, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .orElseThrow();
        return new AudienceTotal(
                viewerMinutes
                        + viewersByMinuteMs.values().stream()
                                .mapToLong(viewers -> viewers)
                                .sum(),
                peak.getValue(),
                peak.getKey());
    }
}
