# A pass that can only report

**The problem.** Standard players send CMCD to a fixed URL and add no header, so the set-ups put the whole ticket in it. Whoever read a proxy's log could then tune or leave as that viewer for as long as the ticket lasted.

**The design.** `GET /v1/pass` signs the ticket's claims with its secret, as a redirect's pass does, under a label that no path can have. Any agent can make and check it, with no state. It is taken only by `/v1/cmcd` and `/v1/report`.

| Option | Why it lost |
|---|---|
| A pass of five minutes, renewed | hls.js and dash.js take their target once, so each set-up would need to renew it behind the player's back. |
| Put it in the answer to a tune | A tune may come with a redirect's pass, which would then buy a lasting one. |
| Have the controllers issue it with the ticket | Every subscriber system would have to carry a second string to the player. |

**What a stolen pass can do.** It can lower or raise its viewer within the viewer's own priority, keep the session alive, and at first read the assignment. The set-ups have since [taken it out of their URLs](bugs/pass-in-a-log-sends-false-reports.md).

`?ticket=` still works, as the manual of 0.5.0 promised. The test is `WebPlayersTest.aReportPassHoldsNoSecretAndCanOnlyReportAtAnyAgent`.
