# Checking one path

**Problem.** With the controllers' planning gone, the checker still carried what had excused it. Deleting the code that names a mend was easy. The harder part was the allowances that did not name one, and that had silently come to cover [the chain](checking-the-chain.md) too.
The last commit that judges both paths is `78565adc`.

## Allowances that outlived their reason

I read each one, asked which message of the chain could still need it, took it out, and played about 1,600 seeds of eleven mixes.

| Allowance | Why the old path needed it | Now |
|---|---|---|
| A record that is not the last of its install may have expired. | Held records were installed together with their mend. | An expired record is voided, so it is a violation. |
| A record may take back an undelivered cut with no measurement. | Ended cuts were already in the log. | Only an opening may, if the cut was never delivered or is lost with every copy. |
| A site that lost its table and its agents may drop a viewer to the lowest tier that it ever had. | The controllers did not know what was installed. | They do, so only the last second's raises may be lost. |
| Such a site may be lowered by a cut that has ended. | The same. | Gone. |
| Around any controller's fault, a record may be planned without measurements. | Digests had to reach the leader. | Only around a fault at the site, a restore or an opening. |
| An install may show only its net effect. | Forwarders of 0.1.0 showed no records. | It is a violation. |

The fifth went too far at first. In `restore` 516, a site planned its queued requests between an opening and its first survey, and lowered a viewer that could have ridden on a higher group. That second stays excused, as it was.
So did the second: `fallback` 5049 lost an early cut within the promise, and its opening is seen only as a net effect.

In the independent check, the same reading found a rule that had fallen silent. It looked for the lowerings of an ended cut under the version of its `pending` answer, which is now 0.

## Weak spots

- **Receipts in real runs.** TLS hides them. Having agents log them would take the product's word, and cost a line for each record. The lab now reads ledgers through the API while a run with faults goes on. That shows a lost step, but hardly ever one that was delivered a millisecond too soon.
- **Two checks never had a case.** The saved budget was judged only on a table that had gone back, and is now judged at each return of a forwarder. The order of requests needed several in one record, which the planner avoids in a shortage, so it now takes single ones too.
  That showed that the rule was wrong: 4 of about 400 seeds failed for what the manual allows. It blamed a request that joins an open group, and one whose record makes its own room. My first mend excused only entering the waiting viewer's group, and failed again. Seeds still give it no record with several requests; only stories do.
- **Charges.** Every cost now comes from what a stream brings. The byte counters pass on a rate that the scenario gives, so the forwarder's measuring of it is not part of this.
- **Probing viewers** run the client's `LineProbe` behind the comparison's model of a line, since the simulated network has no rates. After a dip, 40 of them needed no blind trial, against 42 without probes.
- **A box beside a standby.** Agents name each other to the relay, which would then go round the witness. It rewrites those names and seals the message again.

## Synthetic sites

I could have written records by hand, which is cheapest, or run the real `SiteSteward` behind a forwarder that confirms at once. I chose the second. Its records always pass, and it also sends what a hand would forget, such as the report of each delivery, and it gathers behind busy controllers.
In a profile with a link for each site, the planner had under a quarter of the samples in Java, so hand-made records would have saved little. They send no UDP probes, and repeat an append only to the leader, after 500 ms.

The aim was 6,000 sites with a link each on a few cores, and it was missed. I ran 400 sites at 5,700 changes a second, once each way, with one core for each process.

| Links | The sites' cores | The controllers' |
|---|---|---|
| One for each site | 0.95, nearly saturated | 1.85 |
| Two in all | 0.5 | 1.45 |

That extrapolates to 14 cores, half of them for the links' own frames. A site keeps 0.7 MB of heap.

## A review follows a cut at once

The comparison now cuts as an owner does, and its guard failed. The old answer to a fallback left rides on higher groups to the next review, and the owner makes them in the same instant: 67 of 449 lowered viewers at one site.
Against a measured refit, at 16 sites and over 20 s, moves rose by 4.6% after a cut to 30%, and fell by 3.2% after one to 50%. Putting the review off would cost picture, so I left it, with an expected failure.
