# Stepping in for a source, and previews that tell the truth

## A withdrawal takes none of the source's numbers

The console withdrew with the source's sequence plus one. JavaScript rounds a number of nanoseconds, so that often had no effect, and otherwise the source's next cut was `superseded`.
The command and the API were worse: they used the time in milliseconds, which never beats nanoseconds and silences for good a source that counts 1, 2, 3.

| Option | Verdict, by reasoning |
|---|---|
| Exact arithmetic in the page | It mends nanoseconds, and still uses up a number. |
| A withdrawal with no number, which ends whatever is there | Calls are hedged and repeated, so a late copy would end the source's next cut. |
| Withdraw under the very sequence of the declaration | A released controller answers `superseded`, so nothing could be withdrawn during an upgrade. It also cannot order two withdrawals of a link reading. |
| Keep the clock for sources whose numbers look like milliseconds | It is a guess, and fails for a source whose clock is behind. |
| Borrow the next number, and mark it as borrowed | Chosen. The source's own declaration with that number wins, and a count orders those who borrow. A released controller ignores the mark and behaves as it did. |

The borrowed place is a *turn*. A dry run hands it out as text, so the console does no arithmetic, and the console's own cuts take a turn too.
A withdrawal now reads before it writes, and answers `unknown` if it cannot. A cut from a command or program reads nothing first.

Two things are given up. A withdrawal no longer fences off a cut that was sent before it and is still on its way; it says that it found nothing, or ends the declaration before.
And `tiercast budget ID MBPS --source NAME` still speaks as that source, numbered by the clock, because a read before every cut would slow it.

## The need of a site that is cut off

Without a fresh measurement a viewer's ceiling is its present tier. That is right for deciding, but it made the need equal to the load: 59 Mbit/s for 316 in one trial.
Estimates now use each link as last heard. A preview of a cut still plans with what is fresh, since the real cut will.

Saying only "unknown" lost, because the need matters most when the link is in trouble. A controller that never heard the site takes rationed and parked viewers to have good links.
I expected that to come within 5%. In `SiteReplanTest` it gives 267 Mbit/s for a true 229.5, on a budget of 90; probably the others, capped at their tiers, cannot share groups. The answer counts the `unmeasured` viewers and calls itself an estimate.

## A figure above the normal budget

The released manual says that a declaration replaces the normal budget, and programs may rely on that to lend TV more. Capping or refusing such a figure would break them.
So the API names the sites that would go above normal, and the commands and the console say that it is a rise. The button turns red and says so too.

## Two taps

The page ignored a click whose `detail` was above 1. Taps 450 ms apart are two single clicks, and on a phone the preview put its button where "Withdraw" had been.
The preview now appears below every other button, and its own is dead for 1.5 s, whatever the layout or the means of input. A dialog can open under the finger just as well, and typing a word is slow in an incident.
