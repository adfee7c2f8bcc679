# Three seeds that were left open

The `restore` fixer, a model, found the first two. They replay at commit 2ea44ba0, and the last two at f5533d19.

## Seed 200445 of the default mix: no data is lost

The finding is `durable`: "fallback 29 was not taken into the ledger, though the site has long been served". The site was not served. Its shard had no working majority from 6.6 s to 18.3 s,
and the fallback was in the ledger and installed within 30 ms of the next election. Prints in copies of four classes showed this, and left the history's fingerprint the same.

| Time | What happens |
|---|---|
| 6.626 s | Controller 1 restarts with an empty disk. It may not vote until both others have answered it. |
| 6.683 to 6.968 s | Controller 2 is killed six times, for 7 ms each. It keeps its disk, since the simulation allows one bad disk at a time, though the history says `disk=empty`. |
| 6.968 s | The last kill is a power loss. Controllers 0 and 1 have opened five links to it in the last 7 ms, and get no answer to their greetings. |
| until 9.1 s | An `OutboundLink` sends nothing more until it is answered, so it draws no reset from the rebooted machine. Only the limit of 2 s on silence closes it. Meanwhile neither restarted controller can finish its `StartupRule`. |
| 9.082 s | Controller 2 is paused for 8 s, just as the others would dial again. The start-up rule rightly waits for it. |

`Outages.served` looks back 2 s from a fault for others. The pause began 2.107 s after the last restart, so the checker took it for a lone fault, which costs only a failover.

So the product is slow here, by about 2 s, to find a peer that lost power in the midst of a greeting. The simulation makes that likelier than it is: its machine boots in 7 ms, and `SimLink` drops a frame
that reaches a machine without power, where TCP would send it again and get a reset.

A caller cannot simply repeat its greeting, since the peer moves the link to another loop when it answers. A shorter limit before the first answer could keep an overloaded peer from ever being linked.
But a peer that is back dials us, under a new incarnation. Any greeting to it that is still unanswered 250 ms later is now given up, once for each incarnation. `PeerLinksTest.aGreetingThatAPowerLossSwallowedIsRepeatedOnceThePeerIsBack` shows it.
A TLS handshake that is cut in the same way still waits for its own limit of 5 s, which is less than a machine takes to boot.

A wrong guess: the finding lists only the later kills, so it first looked as if one controller had failed and the mend had been lost on its way.

## Seed 201974 of the `restore` mix: an outage was taken for a slow path

The finding is `priority`: at 14.134 s a premium viewer was lowered from 800 to 400 kbit/s, to admit a critical one, "though it could have had 2500". Its channel did have a group at 2,500, which would have cost nothing.
But record 104 gives the viewer's ceiling as 1,500, and under that ceiling it could not join that group. So the planner and the checker disagree about this viewer's link.
It was 2 s after a restore and the return of the site's forwarder, with a fifth of the reports lost.

The agent was wrong. A record had waited 7 s for the forwarder, and `InstallGate` took its expiry for a slow path from the leader. That narrows every viewer's window of reports by 1.4 s, for 20 s. With one report lost, this viewer had a single one left, which is good for one step up.
A print in a copy of the class showed it, and left the fingerprint the same. A record that has waited for the forwarder no longer counts. `SlowPathTest` shows it.

## Seed 1388 of the `restore` mix: the checker misdated three refusals

The finding is `priority`: three requests were refused at 12.463 s "though all that higher priorities could use" left room. They had been refused at about 2 s, while room was rightly kept for a critical request that had failed at 1.4 s.
The records then waited for a dead forwarder, a restore and a cut-off, and were installed with their mend 3.2 s after the last fault. The checker links a record to a fault only within 3 s, so it took them for new, and had forgotten the claim.

`RecordDates` now also compares a record's time of day with that of the newest record in its own install. `LoweringTest.aRecordThatWaitedOutAFaultIsDatedByTheNewestOfItsInstall` shows that the same record is still a finding if it is new.

## Changes of the network in the mix

The wider plots used to drop `CONFIG_CHANGE`. The simulated operator now edits the network that it applied after the backup, at any time, and applies it again after each loss, as the manual says. That network must stand at the end.
