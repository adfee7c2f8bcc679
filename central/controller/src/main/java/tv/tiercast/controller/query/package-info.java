/** Copies what the API asks for out of a shard, on the shard's loop. */
package tv.tiercast.controller.query;
