package tv.tiercast.checker.rules;

import java.util.List;
import java.util.stream.Stream;
import tv.tiercast.checker.priority.PriorityRule;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;

/** One rule for each promise, and one for each mechanism that touches several. */
public final class Rules {
    private Rules() {}

    public static List<PromiseRule> of(ReplayedSite site) {
        Stream<PromiseRule> ofLinks = site.links().stream()
                .flatMap(link -> Stream.of(
                        new BudgetRule(site, link), new PlannedRule(site, link), new DeclaredRule(site, link)));
        Stream<PromiseRule> ofSite = Stream.of(
                new HandoffRule(site),
                new NeverDroppedRule(site),
                new EntitlementRule(site),
                new PriorityRule(site),
                new GroupsRule(site),
                new FreshRule(site),
                new TierRule(site),
                new FavourRule(site),
                new LineRule(site),
                new PortRule(site),
                new CutOffRule(site),
                new FallbackRule(site),
                new InferenceRule(site),
                new VoidRule(site),
                new StorageRule(site),
                new SampleRule(site),
                new OpeningRule(site));
        return Stream.of(Stream.<PromiseRule>of(new DurableRule(site)), ofLinks, ofSite)
                .flatMap(rules -> rules)
                .toList();
    }
}
