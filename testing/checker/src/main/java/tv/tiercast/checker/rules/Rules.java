package tv.tiercast.checker.rules;

import java.util.List;
import tv.tiercast.checker.priority.PriorityRule;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;

/** One rule for each promise, and one for the fallback, which touches several. */
public final class Rules {
    private Rules() {}

    public static List<PromiseRule> of(ReplayedSite site) {
        return List.of(
                new DurableRule(site),
                new BudgetRule(site),
                new HandoffRule(site),
                new NeverDroppedRule(site),
                new PriorityRule(site),
                new FreshRule(site),
                new CutOffRule(site),
                new FallbackRule(site));
    }
}
