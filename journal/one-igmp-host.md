# One IGMP host, for the bridge and for drivers

## The problem

[A driver was half an IGMP host](bugs/driver-was-half-an-igmp-host.md). The bridge's plane had learnt, bug by bug, to repeat leaves, to speak version 2, to wait for a left group and to compare what arrives with what it has joined. The manual told each driver's author to do some of that, and our own driver did none.

## Options

Only the last was built.

| Way | Verdict |
|---|---|
| Teach `ovs.py` the same | It is the logic twice, and a third time for the next switch. |
| The driver sends packets that the forwarder makes, and reports counters and queries | It would serve a switch on another machine. But a drain is judged every 3 ms, and an order takes 15 ms and has one under way at a time. Open vSwitch also updates its counters only every half second, by its manual as we remember it. |
| A flag `--uplink` beside `--driver` | Every site that followed the manual would keep the bug. The VLAN would have to be said twice. |
| **The driver names the interface and the tag in its answers** | The released driver already needed a raw socket on that interface, so no set-up is lost. |

`UpstreamHost` now owns the meter, the memberships, the leave time and the audit, over an `Uplink`. `LinuxBridge` is one, with the kernel's counters. `LinuxUplink` is another, which changes nothing in the kernel and counts the packets of the ring that already measured loss. So a driven site gained upstream loss with no code of its own.
The ring hands packets over in blocks, up to 20 ms late, and its thread can be held up. Either would pass for silence, so an uplink says how late its counts may be, and silence is judged only up to then.

A driver that names no uplink works as before. The same host runs over it, with orders in place of a cable, and all that it can add is the second leave. Joins cannot be repeated that way: the released `ovs.py` empties a group's ports at each `join`.

## When the host acts

It follows what the driver has confirmed. Leaving sooner would gain the 15 ms of an order in a cut, but would darken viewers whose cut the driver then refuses.
At first no confirmation waited for a drain, as on the bridge. `OtherSwitchesIT` then failed, rightly: with a driver, `in_force` had always meant that the lines have their new groups. So answers wait for the joins of an overfull uplink. They wait for no other join, since a busy, full site behind a slow switch always has one.

## The operator's switch

`NORMAL` applies a port's VLAN, but cannot be told which ports get a group. So the driver reads each port's mode from the database, and tags or untags by itself. Television's VLAN is the one that most ports share with the uplink, and a tie is refused. Two would bring a group twice, which no budget counts.

Guards for each known port would leave a new port open for a second. They are therefore for all ports, and a port that is known to be in another VLAN is let off. `NORMAL` there would skip the operator's own rules, so the packet is marked in a register's top bit and meets the table again.

## Figures

The tester's three scripts, once each, on one core each:

| | 0.7.0 | Now |
|---|---|---|
| The uplink 70 s after a lost leave, under a budget of 1,000 kbit/s | 2,284 | 495 |
| Both tiers on the uplink, without fast leave | 2.0 s | 0 |
| Usable datagrams on an access port, in 3 s | 0 | 491 of 491 |

With the driver of 0.7.0, which names no uplink, the first row was 493.

The price is that a driven site no longer takes fast leave for granted, so its first cut after a start is dark for 0.6 s more, unless an earlier leave has [proven it](leave-time.md) or `--leave-ms 0` states it.
