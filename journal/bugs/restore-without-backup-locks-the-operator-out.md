# A restore without a backup locks out an operator who has replaced the first token

**Found by** the `refound` tester, a model (refound-5), in [the new restore](../one-cluster-one-name.md).

**How it shows.** The site hands back the revocation of the first operator's token, which is the only one that this restore has. It is revoked again, and no profile can grant another.

**Cause.** `ClusterInit.restore` takes tokens only from `founding.json`, and `RestoredTokens.revised` spares the last operator's only after a recovery. After `init`, which this restore replaces, that revoked token went on working.

The same happens with any backup from before the operator's token was replaced.

**Fix.** In a cluster that has lost history, the authority's key or the controller's own grants a token without a valid one. Whoever has such a key could do anything already. The command signs by itself, so the operator runs `access grant` with the lost profile. The rule that a recovery spares the last operator's token is deleted, since it kept a token working that was known to be revoked.

**Options that lost,** on reading. Sparing that token after a restore too lets its thief in, and does not help an operator who no longer has it. Restoring the profiles of the key folder would need all founders' folders to be alike.

**Tests.** `RestoredClusterTest.aKeyGrantsATokenOnceARestoreHasLostThoseThatTheOperatorHas` replaces the expected failure, which asked for a revoked token to stay. It failed at first, since the audit log checks the caller again. `tools/limits/restore-after-keys-and-tokens-were-replaced.py` plays it on real processes. It showed that the command still failed, since it first asked for the leaders with the lost token.
