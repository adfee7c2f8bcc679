/**
 * Sends again what a line has lost, when a receiver asks by RTCP. {@code BoxRepair} does so for a stream of the relay's own, and
 * measures it. {@code TierRepair} does so for the groups that clients get from the bridge.
 */
package tv.tiercast.relay.repair;
