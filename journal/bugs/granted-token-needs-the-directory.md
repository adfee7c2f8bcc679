# A granted token cannot cut while the directory has no quorum

**Found by** a model, in reviewing [the tokens' lease](../token-lease.md).

**How it shows.** With over three controllers, a shard can have a quorum while the directory has none. After 5 s a granted token is refused there, though the manual said that budgets still work.

**Why it stays.** Let controllers 0, 1 and 2 keep the directory, and 2, 3 and 4 the shard. In one history 0 and 1 are dead. In the other they are cut off, and confirm the token's revocation. Controllers 2 to 4 get the same messages in both, and must refuse the token in the second.
The only way out is to confirm no revocation until every shard has heard of it. The token would then work for as long as a partition lasts, and a cut can park a whole site.

**What works.** The tokens of the key folder, which need no lease. The manual now says so where it promises budgets without a quorum.
