# A stopped directory raised no alarm

**Found by** the `keeper` tester, a model (keeper-12).

**How it showed.** Two controllers had a damaged snapshot of the directory. Tickets got 503, while `status` said "No alarms".

**Cause.** A controller leaves that check to the status, which looked only at numbered shards.

**Fix.** The critical alarm `no_directory`, unless `no_quorum` stands already.

**Test.** `AlarmsTest.aStoppedDirectoryIsCriticalThoughEveryShardServes`.
