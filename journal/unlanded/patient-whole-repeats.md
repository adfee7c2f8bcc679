# Whole repeats that wait for a slow log

[The patch](patient-whole-repeats.patch) lets an append that has outgrown a datagram wait up to 4 s for its repeat, if the leader says that commits take so long. It has no test. It [gained nothing that we could measure](../the-logs-links.md), since a shard without a leader names no commit time.
