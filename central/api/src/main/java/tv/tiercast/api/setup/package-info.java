/** Makes a cluster's keys and its controllers' first data folders. */
package tv.tiercast.api.setup;
