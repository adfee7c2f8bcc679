# After a restore, a retired key can seal a hand-back

**Found by** the project's own records. It is open.

**How it shows.** On reading: whoever has a retired master key and an agent's certificate can make up the catalog and that site's settings for a week after a restore, and its declarations until it has reported. No site has a master key, so this takes a stolen backup or controller as well.

**Cause.** Seals under retired keys count while the cluster is taking back.

**The attempt that failed.** I had `Seals.believed` take only live keys. The expected failure then passed, and three tests of honest histories failed.

- Two in `OffersTest`. Once the first site has said that the backup's key was retired, no later site is believed. Remembering which keys were live in the backup would mend that, but it leaves a key that leaked after the backup as good as before.
- A new one, `RetiredSealsTest.anOverrideOutlastsTheRestoreOfTooOldABackupAndThenOfTheRightOne`. The first restored cluster seals the sites under a key that the right backup knows only as retired, and a viewer's confirmed revocation was lost.

No rule about these seals can do better. A thief with the old backup has every secret that the first restored cluster had, and can make the same bytes. So the choice is between losing confirmed data after an operator's slip and believing a thief who has stolen twice. I kept the data.

**What is left to try.** Only the controllers' own keys tell the two apart, so they would have to sign what sites keep. Each copy would carry a certificate and differ from one controller to the next, expired and revoked signers would need rules, and the unsigned copies of 0.6.0 would still have to count. It was not built.

**Test.** `RetiredSealsTest.aKeyThatTheBackupKnowsAsRetiredSealsNothing` is an expected failure.
