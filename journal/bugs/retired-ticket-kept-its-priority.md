# A ticket under a retired key kept its priority

The ledger keeps the term of a viewer's newest ticket, so that an older one cannot win by reaching a new agent first. The term had the issue time and the expiry, but a ticket also ends when its key is retired.
A tester's `critical` ticket under a retired key so outranked a valid `basic` one, and a `premium` viewer was parked for it. The term now names the key, and one function judges whether any ticket has ended. It costs 8 bytes for each viewer with a dated ticket.
The test is `TwoTicketsTest.aTicketWhoseKeyIsRetiredYieldsToAnOlderOne`.
