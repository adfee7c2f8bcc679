package tv.tiercast.core.plan;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import tv.tiercast.core.Seeds;

/** Plays a range of the fuzzer's seeds on all cores. It needs no test framework, so a long campaign can run anywhere. */
final class FuzzCampaign {
    private FuzzCampaign() {}

    /** Takes the first seed, how many to play and perhaps a {@link FuzzMix} or "evening". One seed comes with its whole story. */
    public static void main(String[] args) {
        long seeds = Long.parseLong(args[1]);
        String mix = args.length > 2 ? args[2].toUpperCase(Locale.ROOT) : "DEFAULT";
        StringBuilder story = seeds == 1 ? new StringBuilder() : null;
        LongAdder records = new LongAdder();
        Map<Long, String> findings = Seeds.findings(
                Long.parseLong(args[0]),
                seeds,
                seed -> records.add(
                        mix.equals("EVENING")
                                ? new FuzzedEvening(seed, story).play()
                                : new FuzzedSite(FuzzMix.valueOf(mix), seed, false, story)
                                        .play()
                                        .size()));
        System.out.print(story == null ? "" : story);
        findings.forEach((seed, finding) -> System.out.println(seed + " " + finding));
        System.out.printf("%,d records judged, %d findings%n", records.sum(), findings.size());
        System.exit(findings.isEmpty() ? 0 : 1);
    }
}
