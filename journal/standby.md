# Standby agents

## The problem

An agent had no stand-in. With one killed as its 30 sites were cut, the sites stayed over budget for 31 s, until the run ended. Starting
another at a new address did not help: viewers kept writing to the old one, and were expired 260 s later. The goal is a p99 time-to-fit of
250 ms through a kill, a pause or a lost machine, also for viewers behind a NAT, for at most a quarter more cores.

That asks for four things in those 250 ms: notice, get the site, know what the old owner knew, and reach the viewers.

## What we do

[docs/standby.md](../docs/standby.md) has the rules. The agents of a site meet at its forwarder, which hears their pulses, and passes on
each install and the owner's briefings. The standby claims the site by naming the epoch that failed. Viewers check in with it all day.

Unless a figure says otherwise, it is from the whole-cluster simulation, which counts waits and round trips but no CPU: ten faults from
10 ms before a cut to 8 ms after, a 10 ms round trip, 300 viewers a site, all behind NATs. The variants were one-line switches, not kept.

| | Time-to-fit p50 / p99, ms | Longest request, ms |
|---|---|---|
| **Kept:** pause | 94 / 113 | 170 |
| **Kept:** cut off from the controllers | 152 / 206 | 199 |
| Only the controllers judge, by 3 s of silence (pause of 6 s) | 5,566 / 6,017 | 6,038 |
| No routine check-ins; the standby sends to the address that the owner saw | 105 / 5,992 | 170 |
| The predecessor's records count as expired, and are mended | 97 / 123 | 141 |

A kill that closes the links needs no wait, and its cuts are heard in about 19 ms.

## Who notices

| Option | |
|---|---|
| The controllers | They are across the uplink, which is lossy exactly when it is cut, so they cannot be quick and right. Quick would also mean 50 frames a second to each of three controllers from each of 3,000 sites. It remains the slow path, for an owner that hears but is not heard. |
| A link between the agents | It needs a new port, a setting for the peer's address, and a third path that can fail by itself. Two nodes cannot tell which of them is cut off. Not built. |
| **The forwarder** | Both agents already reach it, it is at the site, and it is the fence. An owner that it cannot hear is useless anyway, and when it is down there is nothing to take over. It decides nothing and saves nothing new. |

The price is that a driver for real hardware must keep the roster too. One that does not gets the slow path, as a forwarder of 0.1.0 does.
Because none of this crosses the uplink, a later fallback at the site can use the same pulses and the same stream of installs.

**The pulse has its own thread and link.** We built it on the lane's thread too (`6f03595`, reverted in `5de1be3`). Real processes, 40,000
viewers, two storms and a burst of channel changes, no fault, on a machine that other work kept at a load of 70 to 80 on 32 cores; one run each:

| Pulses from | Needless takeovers, in sites | Controllers' needless failovers in that run |
|---|---|---|
| the lane's thread | 90 | 40 |
| **their own** | 0 | 135 |

Held to two cores and overloaded on purpose, two agents still took sites from each other 12 times in 100 s. So an agent whose own pulses
keep failing now waits 2 s. A plain pause after any takeover would have been simpler, but would miss the goal for a second fault 10 s later.

**Faults that both share.** The first rules changed the owner five times in a test that pauses and cuts off things that both agents depend on.
After a pause of the controllers, the first message that they read may be the standby's routine claim, and the owner then looks 3 s
silent. Silence now counts only if claims got through during it. Likewise a standby blames nobody until it has heard the forwarder steadily.

An owner that cannot hear the controllers says so in the roster. The standby at first waited for the controllers' next presence, to be sure
that the fault was not common: p99 273 ms. Asking one at once gave 205.

## Reaching viewers

A moving address (VRRP, anycast) would serve every client unchanged, but needs root and a shared network, and the viewers must still learn
a new clock. Reports to both agents would give the standby measurements, but double the agents' main cost. Neither was built.

Behind a NAT, only a viewer's own datagram opens the way, so it checks in about every 25 s: one datagram for 25 reports. It is answered,
because one lost check-in would otherwise close a NAT that forgets after 30 s. It is dated on the owner's clock, so that a recording cannot
redirect the call. The owner's briefings still carry addresses, for clients of 0.1.0 that are not behind a NAT.

The simulation found one wrong answer (seed 1210 at `ff7793e`). A viewer that had reached the new owner without a Redirect
followed one from the old owner, which did not yet know of its replacement. Its next request was then older than its last by epoch, and
stayed `PENDING` for ever. A Welcome now names its epoch.

## What a takeover costs

Dating the predecessor's records saves only 10 ms, but without it every storm in flight is planned again with no measurements. The standby
keeps the most cautious reading of the owner's clock, since a briefing that was held up would make a measurement look young.

Three runs, each with twelve takeovers at sites short of budget and with wireless links, had 460 moves where the same runs without them had 484.
In the first two seconds after a takeover there were 15, against 69.

On real processes the first takeover was slow: a lane used about 330 ms of CPU before its last install, on that overloaded machine. We
guessed at cold code, and a warm-up is kept, but it did not lower that figure by more than the noise. A profile with 150 sites showed the rest:

- Half was the first digest's survey of viewers that had no measurement to survey. A new owner now sends an empty digest, and the other
  passes over all viewers wait for each site's turn.
- Followers answered the grant with a snapshot, which needed a mend. They still held a routine claim from seconds before, and took its version.
- Every table was read again, though the standby had it.

A lane of 75 sites then had all its tables after 110 to 220 ms of CPU, against 170 to 290 before. Both are inflated several times by the load.
When the machine's load fell to about 40, it took 30 ms. These are single runs at that load, with the nodes' disks in memory, and with the lab itself up to 33 ms late:

| | Time-to-fit p50 / p99 at the failed agent's sites, ms |
|---|---|
| Killed as all its 30 sites are cut | 205 / 247; in another run 236 / 295 |
| Paused, with 150 sites and 100,000 viewers, as 4 of them are cut | 221 / 260 |

In the second, about 110 ms went on noticing, 30 on the grant, 30 on the fence, and 50 on the refit. Sending the link's reading with the
claim would save that refit a round trip. We had no quiet machine.

Standing by for 100,000 viewers cost 0.30 of a core in the lanes, beside 0.66 for the whole active agent on the same loaded machine. Most was
wake-ups and ticket checks. Check-ins now share 50 ms slots, a known ticket is not derived again, and the forwarder sends a standby's installs with
its next frame: 0.21, beside 0.71. Collections and compiling bring the process to 0.33. That was 12% of that run's controllers, agent and
forwarder, but controllers weigh less at full peak, where we feared that it would be over the quarter. There it added [17% to agents and forwarders](runs-of-0.2.0.md#cores); [the takeovers](full-peak.md) missed their goals.

## A first sight is not a move up

One of four runs of random faults broke `priority` 15 times, all just after one takeover. Viewers with good links stayed low for 48 s where the checker allowed 24.
The takeover was only where it showed. A restarted standby had learned its table 90 s earlier, and its link filters took every place that was not a request's as a move up from nothing.
Any move down in the next 15 s then counted as a failed try, and the extra strike stayed with the viewer. The owner's briefs did not correct it, since a viewer with no hold-down has an empty one.
A place that an agent sees for the first time is now no move.
