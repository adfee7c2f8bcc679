# A site that moves to another forwarder loses the keys that only it had

**Found by** the model tester `ops4`, in two ways. Both were open in 0.5.0.

**How it shows.** A site is moved to an agent with another forwarder, as the manual describes. Viewers that watch on under a retired key then get 401, so a web player hears of no move.
After a restore, so do all tickets of a key that was made after the backup, while the API lists that key as accepted.

**Cause.** The retired keys, their holders, and a site's part of a key that the controllers have lost pass from agent to agent only in the forwarder's note.

**Rejected on reading.** The controllers could send their retired keys. But the new agent would not know who holds them, so after each move a leaked key could report or leave for any member that had not yet spoken. It would not bring the lost key back either.

**The design.** The owner sends the key part of its note to every replica, which keeps it in memory and passes it to the next owner. That one takes it only if it is newer than its own forwarder's note.
It adds to the protocol and moves secrets along a new path.

**How it ended.** That design was built in 0.6.0, as `KeyHandover` in the agent and `KeyNotes` in the controller. The note has the live keys too, so that a key which is retired while the old owner is dead still reaches the new one.
"Newer" goes by the owners' epochs, which also covers a site that is moved back to a forwarder with an old note. The list of holders is sent only every 30 s, since it only shrinks and can be 64 KiB.

Putting the note in the site's log lost on reading. It would outlast a restart of all controllers, but the log is served by `GET /v1/sites/{site}/ledger` and `Watch`, which must hold no secret. So the keys are still lost if the old agent, and all three replicas, stop before the new agent claims the site.
An owner that was broken into can plant a retired key for its successor, as it always could through the forwarder. Such a key speaks only for members that have shown the new agent no ticket.

**Tests.** `MovedSiteTest` has both cases, and a thief with the retired key; both fail if the agent ignores the note. `SiteProtocolTest` has the controllers' part. The two scripts that showed the bug now pass, and are in `tools/rechecks/moved-site`.
