/** Rebuilds each site from a history, step by step, for the rules to judge. Start at {@code SiteReplay}. */
package tv.tiercast.checker.replay;
