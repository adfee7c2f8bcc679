# An M3U entry without an address was dropped unnamed

**Found by** the `desk` tester, a model.

**How it showed.** A channel whose address line was missing vanished from the catalog with no warning.

**Cause.** An entry was made only when an address came, so the next `#EXTINF` overwrote it, as did the end of the file.

**Fix.** Such an entry is named and left out, like any other that cannot be used.

**Test.** `ChannelListTest.anEntryWithoutAnAddressIsNamed`.
