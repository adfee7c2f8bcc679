# A network that was applied after a restore was undone, or undid too much

**Found by** the model tester `controller-fixes`, in [the new design of restores](../generations.md), before any release had it.

**How it showed.** An operator applied a network before the sites had reported. A returning site's older entry replaced the applied one, if that equalled the backup's. Channels that had been added after the backup were lost, and their viewers with them.
Clearing an override that only the site held gave 404, and the override came back.

**Cause.** Each call was compared with the restored settings, which are not the site's. An entry that did not differ counted as not given. The catalog had the opposite rule, and was replaced whole.

**A fix that was not enough.** The first kept the operator's version for a rollback, and still let the site win. The argument was that an operator who exports the restored network and edits a channel does not mean to undo every later uplink.
But without a restore the same file would undo them too, and a confirmed call must hold.

**Fix.** There is one rule: an operator decides what the call names, and removes only what the controllers could show.

- An apply dates the entries of all sites that are in doubt. It makes a version even if nothing differs, and the preview's first line says what it may replace.
- `LostChannels` remembers the last lost catalog that is known, and the channels that an operator has removed since. A later catalog of the lost cluster adds its other channels, unless a number, a name or a group is taken.
  The controllers tell agents which versions they lack, since an agent otherwise hands back only a catalog that is newer than theirs.
- An override can be cleared at a site that has not been heard.
- No change is taken in the moment between a restored cluster's first election and its generation.

Refusing an apply until all sites have reported lost on reading, since a site without an agent never does.

**Cost.** Later changes to an uplink, a device, the policy or a channel that the file names are replaced unseen. An agent of 0.4.0 does not hand back channels after an apply.

**Tests.** Four in `OffersTest`, from `anOperatorsLaterNetworkDecidesEverySiteThatItNamesAndNoOther` on, `KeptCatalogTest` and `RestoredClusterTest`. The first replaces a test of the old rule.
