package tv.tiercast.checker.rules;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.priority.PriorityRule;
import tv.tiercast.checker.replay.PromiseRule;
import tv.tiercast.checker.replay.ReplayedSite;

/** One rule for each promise, and one for each mechanism that touches several. */
public final class Rules {
    private Rules() {}

    public static List<PromiseRule> of(ReplayedSite site) {
        List<PromiseRule> rules = new ArrayList<>(List.of(
                new DurableRule(site),
                new BudgetRule(site),
                new HandoffRule(site),
                new NeverDroppedRule(site),
                new PriorityRule(site),
                new FreshRule(site),
                new TierRule(site),
                new LineRule(site),
                new CutOffRule(site),
                new FallbackRule(site)));
        if (site.sitesPlan()) {
            rules.addAll(
                    List.of(new VoidRule(site), new StorageRule(site), new OpeningRule(site), new DeclaredRule(site)));
        }
        return rules;
    }
}
