# A standby left the cut to an owner that could not make it

**Found by** the `owner` tester, a model, with `standby-leaves-the-cut-to-an-unheard-owner.py`.

**How it showed.** The owner's packets stopped reaching the controllers, and the link shrank. The cut waited over 2 s for the takeover, and without a quorum it was never made.

**Cause.** The standby acted only if the owner's pulses were late. An owner without a lease pulses on time.

**Fix.** The next agent in line also acts once the site has been over its limit for 200 ms without its load falling. The old fallback waited 40 ms, but a standby's cut now costs the owner an opening, and a storm must not become a storm of openings. An owner's cut that waits for the disk is safe, since the forwarder rejects a fallback behind it.

My first version counted the 200 ms from the overload. Behind controllers that were paused nine tenths of the time, that cost an opening in 4 of 14 seeds of `OverloadedControllersTest`. Both agents get their leases back together there, so the standby could cut ahead of a blameless owner. Counting only while the standby could itself cut left 2 of 14. The time now starts when it first could, and is 1.5 s if its own links have lately stalled.
`PlantedChainBugTest` made only the owner deaf to a declaration, and the standby now mended that. It makes both deaf.

Reading the change showed a trap. Each agent damps a flapping link by its own periods, so the owner may resume viewers up to 500 ms before the standby counts the rise. The standby now counts again before it calls the site overloaded.

**Tests.** `OwnCutsTest.aStandbyMakesTheCutOfAnOwnerThatIsAliveButOutOfTouch`, and `butLeavesOneToAnOwnerThatOnlyWaitsForTheDisk` for the other side.
