/** Turns records and sites' states into rows. Start with {@link tv.tiercast.history.follow.FleetFollower}. */
package tv.tiercast.history.follow;
