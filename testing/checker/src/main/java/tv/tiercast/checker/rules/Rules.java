package tv.tiercast.checker.rules;

import java.util.List;
import tv.tiercast.checker.priority.PriorityRule;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;

/** One rule for each promise, and one for each mechanism that touches several. */
public final class Rules {
    private Rules() {}

    public static List<PromiseRule> of(ReplayedSite site) {
        return List.of(
                new DurableRule(site),
                new BudgetRule(site),
                new PlannedRule(site),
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
                new OpeningRule(site),
                new DeclaredRule(site));
    }
}
