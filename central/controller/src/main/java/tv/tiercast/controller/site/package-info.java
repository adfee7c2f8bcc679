/** One site on one replica. {@code SiteLog} is its replicated part, and {@code SiteLead} makes its records. */
package tv.tiercast.controller.site;
