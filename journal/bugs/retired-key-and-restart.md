# A restart ended the sessions of members on a retired key

**Found by** the project's own records.

**How it showed.** A member may watch on under a retired key. A restarted agent could not check its datagrams, and its session expired 260 s later.

**Cause.** The key was dropped when it was retired, and only the running agent's sessions held the members' secrets.

**Our wrong guess.** We had held that keeping the key would have the site believe a leaked key for every member, and that the members' own secrets would not fit the forwarder's note.
But whoever has the key can already compute the secret of a member that still uses it. So keeping the key for those members alone gives a thief nothing new, and takes only their numbers.

**Fix.** The note has the retired keys that are still in use, and their holders (`RetiredKeys`). Such a key counts only for a listed member that has shown this agent no ticket yet, and only to watch on and leave.
The owner counts the holders every 5 s, and drops a key with its last one. An agent that finds a key in the note which the controllers no longer send treats it in the same way.

**Tests.** In `DatagramsTest`: `aMemberWhoseKeyIsRetiredWatchesOnThroughARestart`, `aMemberWatchesOnIfItsKeyIsRetiredWhileItsAgentIsDown` and `aRetiredKeyCountsForNobodyButItsHoldersAfterARestart`.

**Cost.** Until the first count, or while the holders do not fit the note, a restarted agent takes the key for any member until that member has spoken.
An agent of 0.4.0 drops these fields, and a forwarder that loses its disk while all agents are down loses them too. Holders then expire as before.
