# A trial that changes nothing

## The problem

The first thing that a forwarder does to a bridge is to drop every line's IGMP. An operator could not learn what Tiercast would save without taking that risk.

## The options

| Way | Verdict |
|---|---|
| Count the joins, and leave the sums to a spreadsheet | It says nothing of priorities, budgets or damping. |
| Run the planner inside the forwarder | It needs the budget, the link filters and the request queue, which makes a second agent. Nothing would show in `why`. |
| A relay that only listens | It needs raw sockets, and must send queries to learn what was joined before its start. A query can change which switch is the querier. |
| **Read the bridge's own table, and ask the real agent** | Every decision is the product's own, and the console, the history and `whatif` come with it. |

Only the last was built. It reuses the relay's `ProxyViewer` and the forwarder's tickets for boxes, and reads the kernel through netlink alone.

## An honest saving

Both loads are at the catalog's rates. Measured bytes beside Tiercast's nominal rates would have mixed the encoders' slack into the difference.
A join that Tiercast was never asked about counts in neither load, or a missing row would look like a saving. Parking and refusing also save uplink, so the sentence in `status` always gives their shares beside it.
That sentence is a label in the metrics, so it changes ever more rarely, and at last once an hour.

## What went wrong

My first version opened its UDP port on the forwarder's own loop, and Netty stopped the process for waiting there. The observer now has a loop of its own, which also keeps a large bridge's table from holding up installs.
The timer that repeats a dead forwarder's joins runs with the same flags, and would have sent IGMP during a trial. It now does nothing under `--observe`.

In `tools/boxes/switches.py observe`, a box lost no picture while the trial parked it, and the bridge's settings and rules were the same afterwards.
