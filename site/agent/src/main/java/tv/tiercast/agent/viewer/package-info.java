/** One site's viewers: sessions, requests, reports and announcements. Messages enter at {@code ViewerMessageHandler}. */
package tv.tiercast.agent.viewer;
