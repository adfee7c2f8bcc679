/**
 * Judges a recorded run against docs/promises.md, without the product's planner or ledger. Start at {@code Checker}.
 * docs/checking.md lists what it allows.
 */
package tv.tiercast.checker;
