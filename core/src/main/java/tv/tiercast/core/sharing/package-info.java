/**
 * The rules for a link that several sites share. {@link tv.tiercast.core.sharing.LinkPlanner} says what it should carry, and
 * {@link tv.tiercast.core.sharing.GrantSteps} gets there without ever overspending it. See docs/internals/shared-links.md.
 */
package tv.tiercast.core.sharing;
