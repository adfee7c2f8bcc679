# A site that moves to another forwarder loses the keys that only it had

**Found by** the model tester `ops4`, in two ways. Both are open, and no fix was built.

**How it shows.** A site is moved to an agent with another forwarder, as the manual describes. Viewers that watch on under a retired key then get 401, so a web player hears of no move.
After a restore, so do all tickets of a key that was made after the backup, while the API lists that key as accepted.

**Cause.** The retired keys, their holders, and a site's part of a key that the controllers have lost pass from agent to agent only in the forwarder's note.

**Rejected on reading.** The controllers could send their retired keys. But the new agent would not know who holds them, so after each move a leaked key could report or leave for any member that had not yet spoken. It would not bring the lost key back either.

**A design that is left to try,** by the model helper `keys`. The owner sends the key part of its note to every replica, which keeps it in memory and passes it to the next owner. That one takes it only if it is newer than its own forwarder's note.
It adds to the protocol and moves secrets along a new path, and there was no time left for a tester to try it.

**Tests.** `tools/known-bugs/restore/moved-site-drops-retired-key.py` and `moved-site-loses-later-key.py`, which are expected to fail.
