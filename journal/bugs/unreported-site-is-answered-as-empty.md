# `why` and `whatif` answer for an unreported site as if it were empty

**Found by** the tester `steward`, a model, as steward-2.

**How it showed.** After a restore, and before the site had reported, `why 1` said of a watching viewer that it was admitted nowhere. `whatif` said that no viewer would be moved by a cut that parked two of three. Previews of a rule or a network did the same, and the list of overrides lacked one that the site held.

**Cause.** Each of these queries knew one kind of ignorance, a shard without a quorum. A restored shard has a quorum and an empty ledger.

**Fix.** A search for a viewer gets the unreported sites with its reply, and answers 503 rather than 404. `Replanner.impact`, which makes every preview, leaves those sites out and names them. `whatif` refuses them, since the figure is all that it gives. The list of overrides is marked.

**Not taken.** Refusing in `SiteCopies.vouched` would have been three lines. But `config apply` previews first, so one site that never came back would have barred every later change, even with `--give-up-unreported`.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`, whose five new assertions each failed without the fix. The tester's script passes on real processes.

**Cost.** While any site is unreported, a search of all sites for an unknown viewer gets 503. Name its site to get 404.
