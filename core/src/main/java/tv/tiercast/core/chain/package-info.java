/**
 * The rules by which a site writes its own records and the controllers keep them, as docs/internals/chain.md describes.
 * Start at {@code SiteSteward} for an agent's side, and at {@code ChainKeeper} for a replica's.
 */
package tv.tiercast.core.chain;
