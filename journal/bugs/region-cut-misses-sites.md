# A region's cut missed sites whose region differed in punctuation

**Found by** the `desk` tester, a model.

**How it showed.** With `St. John's`, `St. John’s` and `St Johns` in a site table, a cut of that region exited with 0 and reached one site of three.

**Cause.** A region's key knew five kinds of punctuation, and made each a space.

**Fix.** The key drops all of Unicode's punctuation, spaces and invisible marks, and what people type for an apostrophe. A gap between two digits stays, so that zone 1-2 is not zone 12. Keeping only letters and digits, as the tester proposed, would also have made one region of `A` and `A+`.

**Test.** `NetworkFileTest.noPunctuationPartsARegionButTwoNumbersStayTwo`.

**Cost.** Regions that differ only in spaces or punctuation are now one, in a running configuration too.

The `decision-fixes` tester, a model, found that the first fix kept only ASCII digits apart (`region-cut-hits-other-region`). It now keeps those of any script. It also merged `Ward I/II` with `Ward III`, so a gap between two Roman numerals stays too. That parted `U.S.V.I.` from `USVI`, as the model tester `tester-lead-fixes` found, so initials are joined first. I did not keep every gap between letters, since `North East` and `Northeast` are the same slip that this fix is for.

The model tester `tester-edges` saw that a ditto mark passed as a region, so that the cut of the region above it missed that site. It is now refused with its line (`NetworkFileTest.aDittoMarkIsNoRegion`).
