# A change of priority ended the hold-down for loss

**Found by** the `record` tester, a model. A viewer that was lowered for loss, and still reported it, was raised within 1 s of an override.

**Cause.** The agent repeats a viewer's request to give it another priority, so the record has the reason `REQUESTED`. The filter took that reason for a change of channel.

**Fix.** The agent tells the filter when the channel really changes. The same mistake let a viewer escape the hold by asking for the channel that it had, since every request was placed as on another channel. Such a request now obeys all hold-downs.

**Test.** `HoldDownTest.aRequestThatChangesNoChannelEndsNoHoldForLoss`.

**Left.** `ReviewClock.isRestless` still counts such records as channel changes, since the ledger does not tell them apart. It takes a seventh of a site's viewers in 5 s, and delays raises to the restless wait once.
