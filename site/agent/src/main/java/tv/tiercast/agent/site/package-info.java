/** One site's dealings with its controllers: ownership, digests and questions. Start at {@code AgentSite}. */
package tv.tiercast.agent.site;
