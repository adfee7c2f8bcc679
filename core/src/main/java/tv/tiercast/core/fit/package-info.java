/** How a site's viewers fare, for display. Nothing here decides a move. */
package tv.tiercast.core.fit;
