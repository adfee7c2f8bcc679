/** One site on one replica. Start at {@code StoredSite}, whose replicated part is {@code SiteLog}. */
package tv.tiercast.controller.site;
