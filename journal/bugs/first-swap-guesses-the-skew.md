# A site's first swap misses a tier that comes very early

**Found by** the project's own records. It is open.

**Why no timing mends it.** Without room for both, the site has never had a packet of the new tier, and the old tier says nothing about how another multiplexer buffers. Two head-ends whose tiers come together and 400 ms apart look the same until the swap. A lead that suits the second costs the first ten pictures, and a look at the new tier overspends the budget. [The entry on key frames](../key-frames.md) has the figures. A restart could remember what was learnt. That was not built, since it is new saved state for one swap in a forwarder's life.

The same holds for [a swap among unending scene cuts](bridge-swap-with-scene-cuts.md): the new tier's key frame has passed by the time that the old one's shows.

**Test.** `MulticastPlaneTest.aSitesFirstSwapAllowsForATierThatComesVeryEarly` is expected to fail. It used to demand the new tier at 225 ms before the key frame and the old one at 150 ms before it, which no fix could have met. It now demands only the first.

`aRestartKeepsHowEarlyATierComes` shows what a restart forgets, and is expected to fail too.

**How the restart ended.** The forwarder saves each pair's figure in the file `skews`, at most once a minute and only for a change of over 20 ms. A saved figure is one sample among the three that are kept, so a head-end that has changed is learnt again as before. The first swap of a new site stays a guess.

That guess is now a stated limit, for the reason above, and its test shows that the swap is still made in time and within the budget.
