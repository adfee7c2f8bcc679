# One cut at a large site filled its control link with copies of its table

**Found by** the `stress` tester, a model.

**How it showed.** A site of 50,000 had 10 Mbit/s to its controllers, which is what the manual has an operator guarantee. After one cut the agent kept that link full for tens of seconds, and channel changes waited up to 31 s.

**Cause.** A mend carries the whole table, 1.5 MB here, which takes 1.2 s on that link. The agent repeated it to the leader and to a relay at least every 1.2 s, as it assumed 80 Mbit/s. Digests and requests waited behind the copies, so records expired and drew further mends.

**Fix.** `MendCopies` paces a large mend apart from the requests that used to carry it along. A copy waits twice the time that the table takes at 10 Mbit/s, then four and eight times that.

The tester proposed waiting until no copy is queued on any link. The kernel takes megabytes into a socket's buffer at once, so the queue that the agent can see is empty while the link is still busy.

**Test.** `MendCopiesTest`.

**Cost.** If a leader fails just after a large site has sent it a mend, the new leader gets it later: by up to 0.25 s at 5,000 viewers, and 2.4 s at 50,000. Sites of under about 2,000 viewers are not affected.
