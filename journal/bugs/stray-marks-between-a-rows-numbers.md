# Stray quotation marks between a row's numbers still swallowed it

**Found by** the model tester `first-fixes4`. Release 0.4.0 has it too.

**How it showed.** Under `site,address,uplink_mbps`, the rows `0,"Main St,100` and `1,rack 19",2000` were one site, with the second's uplink. A swallowed row whose uplink was written `1 000` was lost too.
And the ditto marks `,,`, `-||-` and the full-width quotation mark passed as regions, so a region's cut missed those sites.

**Cause.** The check looked for a row's two numbers inside the quoted cell, and the closing mark stood between them. Its pattern for a number, and that for a ditto mark, knew too few forms.

**Fix.** A record of several lines is also read as it would be without its marks, and is refused if two of its lines are then rows. Asking that of two lines lets an address end with `12, High Street` before the uplink. The patterns have the missing forms.

**Limit.** A list of marks is never complete. A region with no letter or digit that is not on it still means "none".

**Tests.** `TableTest.strayMarksSwallowNoRowWhereverItsNumbersStand`, and three more cases of `NetworkFileTest.noDittoMarkOfAnyFormIsAName`. All five failed before, and both of the tester's scripts pass.

**How it ended.** A tester, a model, found five more tables whose rows vanished: ports, which has one column of numbers; radio rows and viewers with empty cells; a comma in the swallowed note; and a mark in a heading.
That was the third failure of guessing what a row looks like, so the guesses are deleted, and any cell with a line break is refused. It costs notes of several lines, for which the error says what to do.
We weighed allowing those that hold no separator, but in a table with ragged rows even they can hide one.
