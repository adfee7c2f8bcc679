/**
 * Turns viewers' reports into link states, as docs/damping.md describes. docs/internals/link-filter.md has the exact
 * rules. Start at {@code LinkFilter}.
 */
package tv.tiercast.core.link;
