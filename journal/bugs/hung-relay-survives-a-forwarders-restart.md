# A hung relay was not ended if the forwarder restarted just then

**Found by** the `screens` tester, a model, with `hung-relay-survives-a-forwarders-restart.py`.

**How it showed.** A phone hung on its dead connection, and lost its session.

**Cause.** Only the forwarder's memory knew the relay's process, and a hung relay never dials the next forwarder.

**Fix.** The process is saved [with the phones](machine-restart-forgets-phones.md), and is named to the serving relay if it has not dialled within 3 s. Its birth keeps an old disk from ending another process.

**Cost.** After a restart of the machine, the relay logs one warning about a process that has ended anyway.

**Test.** `SiteRelaysTest.soIsOneThatHasHungSinceBeforeTheForwardersRestart`.
