/** Lets a site that is cut lower its viewers by itself, as docs/fallback.md describes. Start at {@code SiteFallback}. */
package tv.tiercast.agent.fallback;
