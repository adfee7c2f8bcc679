/** One site's ownership, its records, and its dealings with the controllers. Start at {@code AgentSite}. */
package tv.tiercast.agent.site;
