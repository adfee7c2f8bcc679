# A capital in a device's name refused all its boxes

**Found by** the `clients` tester, a model, with `device-with-capitals-refuses-every-box.py`.

**How it showed.** `STB-4K` stood in both files, and the box's device was called unknown.

**Cause.** The table's reader put the name in lower case, and the lineup compared exactly.

**Fix.** The lineup tries the exact name, and then any case. A new network may not have two names that differ only in case. Keeping the table's spelling would have been less code, but tables that say `TV` for `tv` work in 0.6.0.

**Cost.** The ledger has the name as it was asked for, so a count by device can show both spellings.

**Test.** `BoxAddressesTest.aBoxsDeviceIsFoundInAnyLetterCase`.
