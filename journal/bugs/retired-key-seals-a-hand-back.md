# After a restore, a retired key can seal a hand-back

**Found by** the project's own records. It is mended wherever the retirement is known. The last section has today's design, and what stays open.

**How it shows.** On reading: whoever has a retired master key and an agent's certificate can make up the catalog and that site's settings for a week after a restore, and its declarations until it has reported. No site has a master key, so this takes a stolen backup or controller as well.

**Cause.** Seals under retired keys count while the cluster is taking back.

**The attempt that failed.** I had `Seals.believed` take only live keys. The expected failure then passed, and three tests of honest histories failed.

- Two in `OffersTest`. Once the first site has said that the backup's key was retired, no later site is believed. Remembering which keys were live in the backup would mend that, but it leaves a key that leaked after the backup as good as before.
- A new one, `RetiredSealsTest.anOverrideOutlastsTheRestoreOfTooOldABackupAndThenOfTheRightOne`. The first restored cluster seals the sites under a key that the right backup knows only as retired, and a viewer's confirmed revocation was lost.

No rule about these seals can do better. A thief with the old backup has every secret that the first restored cluster had, and can make the same bytes. So the choice is between losing confirmed data after an operator's slip and believing a thief who has stolen twice. I kept the data.

**The fix for an up-to-date backup.** There was a third choice: neither believe the site nor overwrite it. The settings note which keys worked at the loss, and a key that was retired by then seals no catalog, settings or declaration. A site whose newer copy has only such a seal stays unreported with all that it holds, and `agent_refused` names it. Only the operator knows whether an older backup was restored in between, and says so with `restore --trust-retired-keys`. That slip now costs a third restore.

**What stays open.**

- A key that was retired after the backup is the only secret that the restored cluster shares with the lost one, so every honest site needs it. Refusing it once one site has told of its retirement would shut out all the others, and a thief could still speak first.
- Once a site has told of a key that was made after the backup, declarations count under their lasting seal, whose key is the oldest.
- A backup that was taken while a site had yet to report trusts what the earlier loss trusted, since that site may have no later seal.

**What is left to try.** Only the controllers' own keys tell the two apart, so they would have to sign what sites keep. Each copy would carry a certificate and differ from one controller to the next, expired and revoked signers would need rules, and the unsigned copies of 0.6.0 would still have to count. It was not built.

**Tests.** `RetiredSealsTest.aKeyThatTheBackupKnowsAsRetiredSealsNothing` was the expected failure, and now makes its settings by a real restore. `LostDeclarationsTest` has the same for a declaration, and the site that is held and then trusted. `RetiredSealsTest.norDoesOneThatASiteKnowsAsRetired` is the expected failure for what stays.

## No retired key counts unasked

One rule replaces the three cases above. A seal does not count if the settings, or the sealed copy itself, know its key as retired. Whatever is newer under such a seal is neither taken nor overwritten: the site is refused on that link. Only the news of the retirement and the marks of revoked tokens are taken, since they give a thief nothing.

The operator ends that with `access trust-retired-keys`, for a minute. By then honest sites have brought the revoked certificates, and the operator can revoke more. The week, `keys_at_loss`, each site's `sealing_key` and `restore --trust-retired-keys` are deleted.

**Options that lost,** on reading.

| Option | Why it lost |
|---|---|
| Keep the flag on `restore` | It trusts before any revocation is known. A recovery has no such flag, and one late site would cost a restore of the whole cluster. |
| Believe the first site in full, and refuse the later ones | That site would be served whatever a thief had planted before it. |
| Mix a secret of the key folders into every seal | No existing cluster has one, and a stolen controller keeps it for good. |

**Cost.** After a loss that spans a change of ticket keys, sites take no requests or budgets until the operator has run one command. Their pictures stay on. That command closes the refused agents' links once.

**What stays open.** A thief who speaks before any site has told of the retirement is believed. A site that knows of the retirement is still refused, so the forgery reaches it only after the operator's word, and the runbook says to read the audit trail first.

For a thief who has a controller's key folder and data as they were at the backup, no protocol can do better. Take one history in which the lost cluster made a change and told one site, and another in which it retired the key and the thief ran the same code on the stolen folders. Until a second site speaks, the restored cluster has the same inputs in both, and in the first it must believe. A thief who has only the backup could be told apart by controllers' signatures. That would put a signature on every declaration of a cut, and I did not build it. So this is a bug still, and no limit.

**Tests.** `RetiredSealsTest.norDoesOneThatASiteKnowsAsRetired` was the expected failure, and `aThiefWhoSpeaksBeforeAnySiteHasToldOfTheRetirementIsRefusedToo` is the new one. `LostSettingsTest` has the catalog, and `LostDeclarationsTest` the declarations, the wait and the end of trust. `tools/limits/restore-after-keys-and-tokens-were-replaced.py` plays an honest site on real processes. No forger was played on them.
