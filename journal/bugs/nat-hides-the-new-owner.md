# A viewer behind a NAT does not hear a new owner

**Found by** the project's own records. It is fixed for every viewer that can be told of the new owner and checks in. The rest is a limit.

**How it shows.** The owner dies, and another agent delivers a move. A viewer behind a NAT that has never written to that agent does not hear of it. Either its client does not check in, or the agent started only after the site's only one had died.

**Why the site cannot mend it.** The NAT lets in only what comes from an address that the viewer has written to, and no living agent has such an address. A viewer that was given a host name finds the new agent once the name points to it.

The argument in full: the viewer learns of a move only from a datagram that its NAT lets in. That must bear the source address of somebody to whom it has written. It writes only to addresses that it was given or has been told, and in both histories that is the dead agent's alone. The second agent either did not exist when the viewer last heard anything, or was named to a client that ignores it. So no act of the site reaches the viewer, short of sending from the dead agent's address, which the operator can arrange by starting the new agent there. Calling more often or for longer changes nothing. A message in the video stream would pass, but it is a new protocol, which these very clients would not read.

**What could be mended.** The argument covers only a viewer that cannot know a living address. So the `chain` fixer, a model, went through the ways in which today's client comes to know one.

| The viewer | Result |
|---|---|
| Joins just before the owner dies | Its Welcome named the standby, and it finds that within 2 s. |
| Was given a spare agent's address, and that agent starts after the only one has died | It finds that within 25 s. |
| Was offline for the two notices of a new standby, which came a second apart | **It was stranded,** unless it said Hello again first, which can take 400 s. |

The second notice now waits until the viewer has been heard after the first, which costs no further datagram. `InheritedFactsTest` has all three, and the last fails without the fix.

**Lost notices.** Two losses still left a viewer ignorant until its next Hello, since nothing confirms a notice. The check-in is that confirmation, but only the standby sees it. So every 10 s the standby now lists the members that have never checked in, and the owner names it to them again.
That needs no change in clients. A client that never checks in costs one datagram every 10 s.

**Tests.** `InheritedFactsTest.soDoesOneThatWasHeardMeanwhileAndLostEveryNotice` has the fix. `aViewerBehindANatThatHasNotCheckedInIsRedirectedFromTheOldAddress` and `soIsOneWhoseOnlyAgentWasReplacedAtAnotherAddress` hold the limit: the NAT lets in nothing at all, the session stays, and an agent at the old address ends it.
