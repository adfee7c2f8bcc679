# A restore without a backup locks out an operator who has replaced the first token

**Found by** the `refound` tester, a model (refound-5), in [the new restore](../one-cluster-one-name.md). **It is open.**

**How it shows.** The site hands back the revocation of the first operator's token, which is the only one that this restore has. It is revoked again, and no profile can grant another.

**Cause.** `ClusterInit.restore` takes tokens only from `founding.json`, and `RestoredTokens.revised` spares the last operator's only after a recovery. After `init`, which this restore replaces, that revoked token went on working.

**Not fixed.** It was found too late. `RestoredTokensTest` has its expected failure. By the code, `--keep operator` is a way out. The lead is to restore the tokens of the key folder's profiles too, though a profile does not name its role.
