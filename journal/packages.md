# Packages, ended sessions and tickets in bulk

## The problem

A trial of 0.5.0 as a buyer would run it found that any ticket could tune any channel, that a revoked viewer watched on for as long as it liked, and that each ticket took a call.

## Where a package is judged

| Option | Why not, or why |
|---|---|
| In the planner, with the packages in each request | The refusal would be a record, so a box that asks again every 4 s for a channel it has not bought would cost a commit each time. |
| At each way in | The relay has no catalog that it can trust, and there would be three copies of the rule. |
| In the agent's queue, beside the check for a port | Chosen. Datagrams, web players, boxes and phones all pass it, and `why` already shows such refusals. |

Only the chosen one was built. The planner never sees a refused request, so `whatif` and a site's need rightly leave it out.

A ticket has names, not channels. A list of 400 channels does not fit a Hello of 512 bytes, and moving a channel into a package would need every ticket issued again. Twelve names of 24 characters fit beside the longest port.

## The ports table's column

The first name was `packages`. But an operator's export may well have a column of that name or of one near it, which 0.5.0 ignored. After an upgrade it would have refused the table, or every viewer.
`line_packages` cannot be there by accident. The forwarder sends the names with its list of ports, and does not put them in boxes' tickets, so they also bind a client on that line.

## Ending a session

A single kick is useless against a box, whose relay asks again within a second. So `stop` is an override like `revoke`, and the agent ends the session of any member that has it.
It thereby has the overrides' ordering, audit and hand-back after a restore. It is one more value in their column of priorities. A column of its own would have had to be merged and sealed apart.

## What is left as it was

A viewer keeps its channel when a package loses that channel. Ending such sessions would let one typing mistake in a network's file take thousands of pictures away.
The newest ticket does not narrow an older one's packages. An agent forgets tickets when a session ends, so that rule would have yielded to a leave and a join.

## Figures

`ticket --table` took 1.2 s for 10 tickets and 5.0 s for 100,000, in one run on two cores that the cluster shared.
