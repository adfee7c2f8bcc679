# After a restore, a site could make up its declarations

**Found by** the model that listed the limits of [the controllers' log](../controllers-keep-the-log.md).

**How it showed.** On reading: until its first grant after a restore or a recovery, a site was believed without any seal. Its agent could raise the budget, put a call under an operator's name into the audit trail, or give a source a number that no later cut would pass.

**Cause.** A declaration was sealed only under the newest ticket key, which the backup may lack.

**Fix.** It also bears a lasting seal, under the oldest key that the settings remember. A backup has that key, as does a cluster that `init` makes anew. That seal counts only while the site reports.

Releases up to 0.6.0 sealed nothing, and their declarations must not be lost. The site cannot be asked which release it had, since a liar would name the old one. So a backup says that whatever it lacks is sealed, and after a recovery the log shows whether this release has granted the site. Only without either is the site taken at its word.

**Options that lost,** on reading.

- A seal under every key, as the site's settings have, would add up to 400 bytes to each declaration.
- Half of the 64 bits for each key costs no space, but an agent may send guesses fast enough to hit 32 bits.
- Believing only declarations that lower the budget loses a confirmed raise, and still lets the audit trail be forged.

**What is left.** A declaration that changes in the log, as when a plan starts, is sealed again one commit later. A site that saved the first of the two revisions and never heard the second holds it without a seal that fits, and the backup's copy then stands.

**Tests.** `LostDeclarationsTest.aSiteCanNeitherMakeUpNorAlterADeclarationAfterARestore`. The two tests after it guard the other side, and `LossModelTest` and the simulation's restores now take such backups.

**Cost.** A declaration has 10 more bytes, and a cut takes one more SipHash for each site.
