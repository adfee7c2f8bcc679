/** What has happened at the sites, kept for days. Start with {@link tv.tiercast.history.ControllerHistory}. */
package tv.tiercast.history;
