# What sites hand back, in any order

This is the design of 0.5.0, whose code is in `8fb682ae`. [Release 0.6.0 deleted the join and the undo](newest-catalog-whole.md).

Six bugs had one cause: `restored_from` meant both "the version that this catalog was applied as" and "the cluster is still taking things back", and the first `config apply` cleared it. `LostChannels` was an exception to that, for channels and for one loss.

## The rules

No version is used twice, and a later generation's are higher. So all that operators ever did is in one order, and the rule can be the same for every fact: **the latest ruling that any disk holds stands. A call rules on what it names, and on what it removes from the operator's view.** An apply ends nothing.

| Fact | Dated by | A ruling after the loss | The site reports later, or there is a second loss |
|---|---|---|---|
| Channel, device | The last version that named or removed it | Wins for those that it names or removes | All others are joined in. The dates travel with the catalog, into backups and onto forwarders. |
| Policy | The last version that was applied | Wins | The later one stands. |
| Site, uplink | `SiteOrigin.config_version` | Wins for every site that it names or removes | The later one stands. A site that is added is awaited unless it already has been in this generation. |
| Override | The site's version, and the viewers that were edited while it was unheard | Goes on top | As [before](bugs/second-restore-undoes-revocation.md) |
| Retired key, revoked token or certificate | Nothing; the sets only grow | Is added | The union stands. |
| New token, new master key | No site has it | | It is lost. |

## The design

- **A catalog says what it allows for.** That is every version up to its own, except its gaps. An apply after a loss adds the gap from the last known network to the generation. A hand-back fills it as far as it can.
- **`CatalogMerge` joins two catalogs,** and does not ask which is the controllers'. An item that one lacks was removed if that one allows for the item's version, or has a later removal on record. With no apply since the loss, the result is simply the later catalog, so that case has no code of its own.
- **An agent gives a catalog up only for one that covers it.** It keeps up to four, and so does its forwarder's disk. The forwarder replaces its file only for an agent that has read it, or a standby that was cut off could overwrite the only copy.
- **A retired key is believed** for versions from before this generation: while the site is unheard (for a catalog, any site), and for a week after the loss.

`LostChannels`, `UnheardCatalog`, `LostCatalogs`, the agent's `unseen` and both branches in `HandBack` are gone.

## The unruled network

An apply after a loss dates everything that it names, and the join threw away whatever lost to those dates. So the controllers could neither [take the ruling back](bugs/undo-after-a-restore-does-not-undo.md), nor offer [what it had kept out](bugs/lost-items-are-left-out-in-silence.md).
`Settings.unruled` keeps the network as it would be with no apply since the loss. It is set aside at the first apply while a site is in doubt, and every hand-back is joined into it too. The cost is one more network in the settings.

## Options that lost

These lost on reading.

| Option | Why it lost |
|---|---|
| Believe a retired key only from a site that has not reported | Nobody awaits a site that the backup lacks. And a standby with an older copy may be heard before the owner. |
| Believe it for ever, for old versions | Retiring a leaked key would never again be enough in a cluster that was once restored. |
| Keep only the lost catalog on the forwarder until it is taken in | One that the controllers refuse would keep every later one off the disk. |
| A set in which an addition beats a removal that did not see it | Every apply names every channel, so the lost cluster's last one would undo an operator's removal. |
| Put the dates into `NetworkConfig` | They would show in the API and in exported files. |

## Costs and limits

- A site that is added at any time after a loss is `site_unreported` until its agent connects, and removing it before then needs `--allow-parking`.
- An apply no longer ends the trust in retired keys. It ends after a week, once all sites have reported. Before, it lasted for ever if nobody applied anything. To abuse it takes a retired master key and a valid agent's certificate.
- A history keeps 32 gaps and 2,000 removals. A catalog is sealed twice, since 0.4.0 passes on only the seals without the history.
- A catalog that has passed through 0.4.0 has no history. It is taken to allow for all earlier versions, and is ignored if its own version is known.
- An earlier item stays out, with an audit entry, if it clashes with a later one. So does [a site's name](bugs/join-commits-an-invalid-network.md).
- The order rests on the clock. If a second restore runs under a clock that is behind the first, what only a retired key has sealed since the first is refused.

## Tests

`CatalogMergeTest` plays 500 random histories of applies, restores and hand-backs beside a model that forgets no ruling. The `restore` mix now adds a channel and a device after the backup, applies a network without them right after each loss in half of its seeds,
keeps all sites away in a third, restarts agents before their forwarders, and restores a backup that was taken between two losses. Before the fix, 13 of 200 seeds lost the catalog.
The mix cannot add a site or retire the audience's key, so those orders are in `OffersTest`.

A second reader saw these tests fail. `CatalogMergeTest` fails without either half of `overrules`, without gaps and without remembered removals. Each newer case of `OffersTest` and `KeptCatalogTest` failed for at least one of 18 such changes to the join, the seals, the awaiting of sites, the undo and the agent's keeping.
`CatalogKeeperTest` failed without the check of the tag, but passed when an empty message erased the catalog, and when nothing was saved. It now has a case for each.

`OffersTest` once demanded that a joined catalog bear the configuration's new version. That would now be wrong, since it would date the join as an operator's ruling. `covers` alone left the date free, so the test now demands the apply's version, and that an agent would replace its copy with the joined one.
