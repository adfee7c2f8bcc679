# Quick takeovers (2d4b1f610)

A model wrote this report. It tried the rule that gives a site away after 0.6 s once its owner's link has closed. It used real processes (three controllers, two agents, a forwarder and four viewers) behind loopback proxies, with data in memory. The cores were shared, so times are rough. "Before" is a build without the rule.

The gain is real. With the owner and the forwarder killed together, the site was granted after 1.08 to 1.14 s, and before after 3.87 to 3.97 s (three runs each).

## Needless takeovers

The owner lived in all of these.

| Faults | With the rule | Before |
|---|---|---|
| The forwarder restarts, and the uplink is out for 0.8 to 1.2 s, with its links closed | 2 of 5 | 0 of 5 |
| An idle owner cannot reach one controller, the round trip is 0.4 or 0.8 s, and the forwarder restarts | 2 of 2 | 0 of 2 |
| The same, but only the standby's link to the forwarder closes | 1 of 3 | not run |
| The standby's link to the forwarder closes, and the owner's uplink is out for 1 s | 2 of 2 | 0 of 2 |

In the last two rows the site went to the agent that had no forwarder, and came back 0.7 to 1.9 s later. One more takeover is unexplained. It came about a second after a relaying owner's round trip rose from 0.1 to 0.25 s, while both agents had their forwarder.

The likely cause, from reading, is that a living owner is not always heard every 200 ms. Its questions back off to one a second, and are 400 ms apart on a long path. Another replica's word of them comes up to 250 ms later still.

## What held

Exactly one agent was ready as the owner after every trial. There was no takeover after a forwarder's restart alone, or together with resets while datagrams passed, an owner's pause of 1.5 s, or a controller's restart. There was none after a reset of all links, a switch's outage of 1 s, or a standby that got its links back a second before the owner.

## Tests, and what was not tried

No existing test of takeovers demands less. `ScriptedControllers` copies the new rule faithfully. `BlindStandbyTest` resets links that can be dialled again at once, so it reaches none of the cases above.

Load on many sites, a third agent, and a cut-off standby's answers to waiting viewers were only read. No history checker ran. The fast claims are about ten for each site, to each replica, for each lost forwarder link.
