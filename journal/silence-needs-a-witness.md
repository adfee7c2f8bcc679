# A viewer's silence counts only while someone else is heard

**The problem.** `never_dropped` says that time in which a viewer could not reach its agent is not silence. In 0.5.0 the agent stopped its clock only if five members fell silent together, so up to four expired behind a broken path, and `a1bf27ad` had narrowed the promise to match.
The threshold also needed three later mends, for [one datagram](bugs/one-datagram-expires-an-audience.md), for thirteen of them, and for [an early one](bugs/early-report-hides-an-outage.md). Each came from counting time first and paying it back later.

**The choice.** An agent gets the same input from a viewer that is switched off and from one that cannot reach it, so one of the two must be served wrongly.

| Option | Who pays |
|---|---|
| A threshold, as in 0.5.0 | Small audiences lose their pictures in a fault, and cannot ask for them again. |
| Stop the clock whenever nobody is heard | The last viewers of a night keep their groups, on an uplink that nobody else at the site is using. A join at a site that those groups fill is refused for up to 260 s. |
| Probe the viewer, and expire it on a refusal by its host | A box without power refuses nothing, and anyone can forge the refusal. We did not build it. |

We took the second. A refusal is explicit and can be repeated, while an expiry cannot be undone.

**The design.** `ReachClock` moves on only when a message comes, by the time since the last one, and only if that is under 15 s. Nothing is counted and then owed, so the debt, the test for falling silent together and the threshold are deleted.
A row has a second stamp, on this clock, in four bytes that were padding. The first stamp still drives the alarm, the briefs and the forgetting of ended sessions, so one datagram in an outage does not clear `viewers_silent`.
A check-in at a standby ends its own viewer's silence, but is no witness for the others, since it says nothing of the path to the owner.

**What we nearly got wrong.** The first sketch moved the clock at the next survey. A viewer that ended a gap of 14 s would have been stamped before that, and charged for the gap. `aViewerThatWasHeardLastBeforeAnOutageHasItsWhole260SecondsAfterIt` guards this.
Seven tests failed because their only viewer no longer expired. Worse, about fifteen that say that a lone viewer does *not* expire now passed whatever the code did. All of them now have a neighbour that is heard. With the rule for stranded viewers taken out, three fail again, as they should.

**The checker** never had the threshold. It reports every loss of a group by a viewer that was neither asleep nor leaving. It did read the promise narrowly in another way: for a sleeper it left out time without an agent only where a site had just one. It now does so whenever all of a site's agents are down.

**What is left.** A viewer whose own path fails while others are heard still looks switched off.
