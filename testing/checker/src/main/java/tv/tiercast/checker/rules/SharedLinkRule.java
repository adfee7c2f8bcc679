package tv.tiercast.checker.rules;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.Window;
import tv.tiercast.checker.replay.Cap;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.checker.replay.Declarations;
import tv.tiercast.checker.replay.Findings;
import tv.tiercast.checker.replay.LinkUse;
import tv.tiercast.checker.replay.Promise;
import tv.tiercast.checker.replay.ReplayedSite;
import tv.tiercast.checker.replay.RunFacts;
import tv.tiercast.checker.replay.Violation;
import tv.tiercast.protocol.config.LinkConfig;

/**
 * The union of the groups that a link's sites deliver, handoffs included, never exceeds the link's budget. The other rules take a
 * grant at its word, so a link that has long been calm must also have granted all that it can.
 */
public final class SharedLinkRule {
    /** Two of a link's reviews, and time for their steps. */
    static final long REVIEWED_US = 12_000_000;

    /** The same after its longest hold. */
    private static final long HELD_US = 30_000_000 + REVIEWED_US;

    private record Turn(long atUs, int site, LongSet groups, int step) {}

    private final LinkConfig link;
    private final RunFacts run;
    private final Findings findings;
    private final Declarations declared;
    private final List<LinkUse> uses;

    private SharedLinkRule(LinkConfig link, RunFacts run, Findings findings) {
        this.link = link;
        this.run = run;
        this.findings = findings;
        declared = run.linkDeclarations(link.getName());
        uses = findings.linkUses().stream()
                .filter(use -> link.getSitesList().contains(use.site()))
                .toList();
    }

    /** Call it once the findings have every site's. */
    public static void check(History history, RunFacts run, Findings findings) {
        for (LinkConfig link : run.links()) {
            SharedLinkRule rule = new SharedLinkRule(link, run, findings);
            rule.checkUnion(history.window().getStartUs());
            rule.checkSpent(history.window());
            new LinkPriorityRule(link, run, findings).check(atUs -> rule.calmBudgetKbps(history.window(), atUs));
        }
    }

    private void checkUnion(long fromUs) {
        // Two forwarders' times are compared, so a group counts from the latest that it may have been joined.
        List<Turn> turns = uses.stream()
                .flatMap(use -> Stream.of(
                        new Turn(use.atUs(), use.site(), use.left(), -1),
                        new Turn(use.atUs() + ReplayedSite.SLACK_US, use.site(), use.joined(), 1)))
                .collect(Collectors.toCollection(ArrayList::new));
        declared.answersUs()
                .forEach(atUs -> turns.add(new Turn(atUs + ReplayedSite.SLACK_US, link.getSites(0), LongSet.of(), 0)));
        turns.sort(Comparator.comparingLong(Turn::atUs));
        Map<Integer, Long2IntOpenHashMap> bySite = new HashMap<>();
        Long2IntOpenHashMap sitesByGroup = new Long2IntOpenHashMap();
        long kbps = 0;
        boolean wasOver = false;
        for (Turn turn : turns) {
            Long2IntOpenHashMap own = bySite.computeIfAbsent(turn.site, unseen -> new Long2IntOpenHashMap());
            for (long group : turn.groups) {
                int before = own.addTo(group, turn.step);
                int change = Math.max(0, before + turn.step) - Math.max(0, before);
                int sites = sitesByGroup.addTo(group, change);
                kbps += (group & 0xFFFF_FFFFL) * (Integer.signum(sites + change) - Integer.signum(sites));
            }
            boolean over = turn.atUs >= fromUs && kbps > mostKbps(turn.atUs);
            findings.judge(Check.SHARED_LINK);
            if (over && !wasOver) {
                report(turn.site, turn.atUs, "carries " + kbps + " kbit/s, over a budget of " + mostKbps(turn.atUs));
            }
            wasOver = over;
        }
    }

    private long mostKbps(long atUs) {
        long sentByUs = atUs + ReplayedSite.SLACK_US;
        return Math.min(
                declared.mostInForceKbps(atUs - ReplayedSite.SLACK_US, sentByUs),
                isCalm(atUs - REVIEWED_US, atUs)
                        ? declared.mostCommittedKbps(atUs - REVIEWED_US, sentByUs)
                        : Long.MAX_VALUE);
    }

    private void checkSpent(Window window) {
        long endUs = window.getEndUs();
        long fromUs = endUs - HELD_US;
        if (fromUs < window.getStartUs()
                || !isCalm(fromUs, endUs)
                || declared.answersUs().anyMatch(atUs -> atUs > fromUs)) {
            return;
        }
        List<Catalog> catalogs = run.catalogsBy(endUs).toList();
        long budgetKbps = leastKbps(fromUs, endUs);
        long owedKbps = Math.min(
                        budgetKbps,
                        catalogs.stream().mapToLong(Catalog::wholeKbps).min().orElseThrow())
                - catalogs.stream().mapToInt(Catalog::highestKbps).max().orElseThrow();
        for (int site : link.getSitesList()) {
            findings.judge(Check.SPENT_LINK);
            long grantedKbps = 0;
            for (LinkUse use : uses) {
                if (use.site() == site) {
                    // A review withdraws a moment before it grants.
                    grantedKbps = Math.max(
                            use.atUs() < endUs - REVIEWED_US ? 0 : grantedKbps,
                            use.sharedKbps() + use.roomKbps() * link.getSitesCount());
                }
            }
            if (grantedKbps < owedKbps) {
                report(site, endUs, "has long granted only " + grantedKbps + " kbit/s of its " + budgetKbps);
            }
        }
    }

    private OptionalLong calmBudgetKbps(Window window, long atUs) {
        long fromUs = atUs - ReplayedSite.SETTLE_US;
        return atUs >= window.getStartUs() && atUs <= window.getEndUs() && isCalm(fromUs, atUs)
                ? OptionalLong.of(leastKbps(fromUs, atUs))
                : OptionalLong.empty();
    }

    private long leastKbps(long fromUs, long untilUs) {
        return declared.caps()
                .filter(cap -> cap.fromUs() <= untilUs)
                .filter(cap -> cap.untilUs() >= fromUs
                        || run.outages(link.getSites(0)).any(cap.fromUs(), untilUs, FaultSpan::losesHistory))
                .mapToLong(Cap::kbps)
                .min()
                .orElseThrow();
    }

    private boolean isCalm(long fromUs, long untilUs) {
        return link.getSitesList().stream().allMatch(site -> run.outages(site).calm(fromUs, untilUs));
    }

    private void report(int site, long atUs, String what) {
        findings.add(
                Promise.BUDGET,
                () -> new Violation(
                        Promise.BUDGET,
                        site,
                        0,
                        run.seconds(atUs),
                        "the shared link " + link.getName() + " " + what,
                        List.of()));
    }
}
