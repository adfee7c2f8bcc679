package tv.tiercast.core.chain;

import tv.tiercast.protocol.chain.BrokenRule;

/** A step that a chain will not take. The chain is unchanged. */
public final class BrokenRuleException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final BrokenRule rule;

    BrokenRuleException(BrokenRule rule, String detail) {
        super(detail, null, false, false);
        this.rule = rule;
    }

    BrokenRule rule() {
        return rule;
    }
}
