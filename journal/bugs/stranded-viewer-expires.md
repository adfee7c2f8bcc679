# Stranded viewers expired once the new owner had restarted

**Found by** the `site` tester, a model (`stranded-viewer-expires.py`).

**How it showed.** A site's only agent died, and another started at a new address. After that one's restart, a viewer that still reported to the dead address was expired, and lost its picture.

**Cause.** Only agents' memory said who was stranded. The ledger has one former address, and after a restart that is the agent's own.

**Fix.** The forwarder's note lists the stranded members under each address (`StrandedMembers`). It is written at the first look after a takeover, and then at most every 5 s, so that viewers who come over do not each cost a write.

The tester's cheaper idea was to keep only the address. Then every member that left during any later restart would count as stranded too, and never expire. We do that only when the list outgrows the note's 64 KiB.

**Tests.** `InheritedFactsTest.aStrandedViewerOutlastsARestartOfTheNewOwner`, and `KeyringTest.theNoteNamesStrandedMembersAndOnlyWhenItIsFullTakesAllForStranded`.

**Cost.** A few bytes in the note for each stranded viewer. An agent that dies before its first look, in the first moments of its ownership, has saved no list.
