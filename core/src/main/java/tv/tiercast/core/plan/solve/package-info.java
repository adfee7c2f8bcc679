/** The knapsack, which knows nothing of ledgers or time. Start at {@code Menu}, then {@code Knapsack}. */
package tv.tiercast.core.plan.solve;
