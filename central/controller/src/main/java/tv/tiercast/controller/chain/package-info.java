/** One site that plans its own records, on one replica. Start at {@code StoredSite}. */
package tv.tiercast.controller.chain;
