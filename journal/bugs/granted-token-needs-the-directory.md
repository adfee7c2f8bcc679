# A granted token cannot cut while the directory has no quorum

**Found by** a model, in reviewing [the tokens' lease](../token-lease.md).

**How it shows.** With over three controllers, a shard can have a quorum while the directory has none. After 5 s a granted token is refused there, though the manual said that budgets still work.

**Why it stays.** Let controllers 0, 1 and 2 keep the directory, and 2, 3 and 4 the shard. In one history 0 and 1 are dead. In the other they are cut off, and confirm the token's revocation. Controllers 2 to 4 get the same messages in both, and must refuse the token in the second.
The only way out is to confirm no revocation until every shard has heard of it. The token would then work for as long as a partition lasts, and a cut can park a whole site.

**What works.** The tokens of the key folder, which need no lease. The manual now says so where it promises budgets without a quorum.

## A second reading

Another model, which had not written the proof, judged it, and found that it holds. The two histories look alike for as long as the partition lasts, so a longer lease only moves the 5 s, and delays every revocation by as much. Letting such a token only lower budgets is no way out, since that is the harmful call. Making every controller a keeper would mend the example, but not seven controllers of which only one shard's three remain.
