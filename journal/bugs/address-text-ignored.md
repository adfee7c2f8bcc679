# A changed `address_text` was ignored with 200

**Found by** the `desk` tester, a model.

**How it showed.** A program read the configuration, changed a tier's readable address, and put it back. The answer was 200, and nothing changed.

**Cause.** The reader skipped that field, so that what the API writes could be read back.

**Fix.** A numeric `address` that disagrees with its text is refused, since either may be the edit. An `address` that is written as text still wins, because the API never writes it so.

**Test.** `JsonTest.anEditOfTheAddressTextAloneIsRefused`.

**Cost.** A program that changes the number must now drop `address_text`, or change it too.
