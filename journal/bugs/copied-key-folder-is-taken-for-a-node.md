# A copy of a node's keys was taken for a node

**Found by** the `upkeep` tester, a model.

**How it showed.** With old keys kept as `keys/a.old`, `revoke-certificate a.old` was confirmed and shut nothing out. `keys renew keys` renewed `a` from the copy, which gave it its former sites again.

**Cause.** Some code took a node's name from its folder, and some from its certificate.

**Fix.** `ClusterKeys.identity` is the one way from a name to a node, and refuses a folder whose certificate has another name. Listing and renewing all nodes leave such a folder out with a warning. They do not fail, since a copy must not hold up the fleet's renewal.

**Test.** `KeyFoldersTest.aCopyIsNoNode`.

**Cost.** None.
