/** Checksummed files that survive a crash: {@code AppendLog} and {@code SnapshotFile}. */
package tv.tiercast.storage;
