package tv.tiercast.checker.rules;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.LinkSample;
import tv.tiercast.checker.replay.LinkSample.Lack;
import tv.tiercast.checker.replay.LinkSample.Want;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.RunFacts;
import tv.tiercast.checker.replay.Violation;
import tv.tiercast.protocol.config.LinkConfig;

/**
 * A calm link keeps nothing from a viewer for two reviews that it could give: a broadcast that fits by itself, a picture that fits
 * beside the other pictures, or a better tier that lower priorities at any site could pay for.
 */
final class LinkPriorityRule {
    private final LinkConfig link;
    private final RunFacts run;
    private final Findings findings;
    private Map<Want, Long> owedSinceUs = Map.of();

    LinkPriorityRule(LinkConfig link, RunFacts run, Findings findings) {
        this.link = link;
        this.run = run;
        this.findings = findings;
    }

    /** @param calmBudgetKbps the least that the link's budget can have been at a time, if all its sites were calm */
    void check(LongFunction<OptionalLong> calmBudgetKbps) {
        findings.linkSamples().stream()
                .filter(sample -> link.getSitesList().contains(sample.site()))
                .collect(groupingBy(LinkSample::atUs, TreeMap::new, toList()))
                .forEach((atUs, sites) -> {
                    OptionalLong budgetKbps = calmBudgetKbps.apply(atUs);
                    owedSinceUs = sites.size() == link.getSitesCount() && budgetKbps.isPresent()
                            ? judge(sites, budgetKbps.getAsLong())
                            : Map.of();
                });
    }

    private Map<Want, Long> judge(List<LinkSample> sites, long budgetKbps) {
        Int2IntMap floors = new Int2IntOpenHashMap();
        Long2IntMap priorities = new Long2IntOpenHashMap();
        for (LinkSample site : sites) {
            floors.putAll(site.floorKbpsByChannel());
            site.priorityByGroup().forEach((group, priority) -> priorities.mergeInt(group, priority, Math::min));
        }
        long floorsKbps = floors.values().intStream().asLongStream().sum();
        long surchargeKbps = sites.stream().mapToLong(LinkSample::surchargeKbps).sum();
        Map<Want, Long> owed = new HashMap<>();
        for (LinkSample site : sites) {
            for (Want want : site.wants()) {
                findings.judge(Check.WAIT_FOR_A_LINK);
                long roomKbps = switch (want.lack()) {
                    case BROADCAST -> budgetKbps;
                    case PICTURE -> budgetKbps - floorsKbps + floors.get(want.channel());
                    case BETTER_TIER ->
                        priorities
                                .keySet()
                                .longStream()
                                .filter(group -> priorities.get(group) > want.priority())
                                .map(group -> (int) group)
                                .sum();
                };
                if (want.costKbps() + surchargeKbps <= roomKbps) {
                    long sinceUs = owedSinceUs.getOrDefault(want, site.atUs());
                    if (site.atUs() - sinceUs > SharedLinkRule.REVIEWED_US) {
                        report(site, want, roomKbps);
                        return Map.of();
                    }
                    owed.put(want, sinceUs);
                }
            }
        }
        return owed;
    }

    private void report(LinkSample site, Want want, long roomKbps) {
        Promise promise = want.lack() == Lack.BETTER_TIER ? Promise.PRIORITY : Promise.NEVER_DROPPED;
        String what = "at priority " + want.priority() + " it has long lacked " + want.costKbps()
                + " kbit/s of channel " + want.channel() + ", though the shared link " + link.getName()
                + " could have given it " + roomKbps;
        findings.add(
                promise,
                () -> new Violation(promise, site.site(), want.viewer(), run.seconds(site.atUs()), what, List.of()));
    }
}
