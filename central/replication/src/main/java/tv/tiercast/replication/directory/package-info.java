/** Changes the list of controllers and the placement of shards. */
package tv.tiercast.replication.directory;
