# The report blamed a cut of a link that had never changed

**Found by** the `history` tester, a model.

**How it showed.** A monitor read the whole 20 Mbit/s, and all harm went to `link_cut`. The advised upgrade was too small. The `console` tester, a model, also saw one second of an operator's cut go to `link_cut`.

**Cause.** Any reading under the normal budget was a cut, though a monitor keeps 6% back. And every cut that was not yet stored was taken for the link's.

**Fix.** `BudgetSource` compares the whole link with the configured uplink, and looks for a figure among the due declarations too. The advice allows for the monitor's present share.

**Test.** `RecordedEventsTest.aMonitorsShareOfASoundLinkIsNoCut`, `anOperatorsCutIsNotBlamedOnTheLinkWhileItIsYetToBeStored`, and `SiteAccountsTest`.

**Cost.** None.
