/** The formats of a shard's log entries and snapshots. */
package tv.tiercast.controller.format;
