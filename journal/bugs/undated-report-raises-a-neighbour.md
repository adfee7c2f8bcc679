# An undated report raised another screen of its line

**Found by** reading the cap on [reports of unknown age](../undated-reports.md), and then shown on real processes.

**How it showed.** Two screens shared a line of 9 Mbit/s, as one's fresh reports said. The other's reports of 100 Mbit/s came through a proxy, undated and over 10 s late. The first screen was raised, and the line was sent 12 Mbit/s. With the same reports dated, it stayed at 7.

**Cause.** The cap held only the reporting screen's own ceiling. The line's rate is read from the filters, and is that of its best screen.

**Fix.** A screen whose filter may hold such a report shows no room for a raise on its line, or for another's request. Its reports still count for keeping tiers, since a neighbour's weak Wi-Fi would otherwise lower a wired player behind a proxy. We rejected that option on reading.

**Test.** `WebReportsTest.aReportThroughAProxyRaisesAnotherScreenOfItsLineOnlyIfItIsDated`, whose undated case failed before. No test covers the part for requests.
