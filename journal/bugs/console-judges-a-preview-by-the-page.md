# The console dropped a true preview, and could keep a false one

**Found by** CI, which refused `29c47d5a` for it. That commit had passed the same test an hour earlier.

**How it showed.** `ConsoleIT` cut a budget with the command, tapped "Withdraw" twice, saw the preview, and then waited two minutes for a button that had gone. The failure printed only the missing element's empty text.

**Wrong guess.** The second tap might have landed on another control. But no control both shows a preview and then removes it.

**Cause.** The page drops a preview when the site's budget changes. It took the budget from its own last refresh, which is up to a second old, while the controller works the preview out under the budget of that moment. A refresh that falls between a cut's commit and its application lists the declaration beside the old budget. The preview that follows is made under the new budget, and the next refresh then calls it out of date. The converse is worse, though it needs two changes between refreshes: a preview made under a cut that has since ended stayed on the page, and understated whom the change would lower.

**Tracing.** Ten plain rounds on starved cores showed nothing, since the command took longer to exit than the page to refresh. With the page's refresh aimed at the commit, two rounds of six saw a pending budget, and both lost their preview. One did so exactly as in CI.

**Fix.** A preview is judged by its own `budget_now_kbps`, and only by refreshes that began after it arrived. The failing step of the test is unchanged. `Browser.shows` now prints the whole page when it gives up.

**Test.** `ConsoleIT.aPreviewLastsAsLongAsTheBudgetThatItWasMadeUnder` holds one refresh's answer in the browser, so it has no race. Its first half was seen failing without the fix. The second half, for the converse, was never reached on the old code.

**Cost.** None.
