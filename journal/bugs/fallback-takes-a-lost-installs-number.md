# A fallback took the number of an install that a lost disk had delivered

**Found by** `UnconfirmedInstallTest`, once an early cut no longer needed the newest catalog.

**How it showed.** The forwarder delivered a record, its confirmation was lost, and it came back with an empty disk. The owner refilled it with the table before that record, and a cut then gave other assignments the same number.

**Cause.** Nothing forbade that fallback. The test passed only because its record also changed the catalog, which was an obstacle of its own.

**Fix.** An agent makes no fallback on a refilled table while an install of its own is unconfirmed. The opening fits that cut, under higher numbers.

**Test.** `UnconfirmedInstallTest.norThatOfOneUnderTheSameCatalog`.
