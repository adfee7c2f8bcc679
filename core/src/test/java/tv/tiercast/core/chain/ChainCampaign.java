package tv.tiercast.core.chain;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import tv.tiercast.core.Seeds;
import tv.tiercast.core.chain.ChainJudge.Case;

/** Plays a range of {@link FuzzedChain}'s seeds on all cores. */
final class ChainCampaign {
    private ChainCampaign() {}

    /** Takes the first seed, how many to play and a {@link ChainMix}. One seed comes with its whole story. */
    public static void main(String[] args) {
        long first = Long.parseLong(args[0]);
        long seeds = Long.parseLong(args[1]);
        ChainMix mix = ChainMix.valueOf(args[2].toUpperCase(Locale.ROOT));
        if (seeds == 1) {
            FuzzedChain chain = new FuzzedChain(mix, first);
            chain.site.time.story = new StringBuilder();
            try {
                chain.play();
            } finally {
                System.out.print(chain.site.time.story);
            }
            return;
        }
        Map<Case, Integer> cases = new ConcurrentSkipListMap<>();
        Map<Long, String> findings = findings(mix, first, seeds, cases);
        findings.forEach((seed, finding) -> System.out.println(seed + " " + finding));
        System.out.printf("%s%n%d findings%n", cases, findings.size());
        System.exit(findings.isEmpty() ? 0 : 1);
    }

    /** Adds what was judged to {@code cases}. */
    static Map<Long, String> findings(ChainMix mix, long first, long seeds, Map<Case, Integer> cases) {
        return Seeds.findings(
                first,
                seeds,
                seed -> new FuzzedChain(mix, seed).play().forEach((kind, n) -> cases.merge(kind, n, Integer::sum)));
    }
}
