# Steering a Linux bridge

## The problem

The forwarder controlled no traffic. A real data plane had to stand beside the byte counters, keep `budget` and `never_dropped` on a
kernel that changes one entry at a time, and leave pictures running when the forwarder dies.

## The shape

`Fanout` still decides what a site delivers, and ends each operation by telling a `DataPlane`. `MulticastPlane` is logic only, and runs in the
simulator against a made-up switch; `LinuxBridge` is the driver. Random moves against that switch found two ways to overfill the uplink
before any packet was sent: a group that was wanted again while it drained counted nowhere, and a viewer that was still waiting on an older group took a
handoff that paid for a different one.

## Netlink or a pipe

`BridgeBenchmark` (`java -cp 'site/forwarder/target/test-classes:cli/target/tiercast/lib/*' tv.tiercast.forwarder.linux.BridgeBenchmark`), medians of 41
rounds, three runs, on four cores of a busy machine:

| | 667 moves | One move |
|---|---|---|
| Netlink, through JNA | 2.2-2.7 ms | 0.01 ms |
| A pipe to `bridge -force -batch -` (`031c49ed`) | 15-16 ms | 0.13 ms |

Netlink stays. The packet socket needs JNA anyway, and the few messages are written by hand on it. The pipe has no acknowledgement, so each batch ended with a line that
must fail; the first such line, an unknown verb, made `bridge` exit.

A whole cut of 667 viewers holds the lane for 1.3 ms before its leaves are out. The first one took 15 ms; with `MulticastDrill` at start it took 3 to 4 ms in five runs of six, and 13 in the other.

## Other choices

- **The forwarder speaks IGMP itself.** A socket's joins end with the process, and `autojoin` cannot name a source. A report sent from a packet socket stands upstream
  for 260 s, and is repeated every 10 s. The 250 s that this gives after a crash is reasoned from IGMP's defaults; the tests keep the forwarder down for seconds.
- **Draining is measured.** A setting for the leave delay would be wrong by default on half of all switches. nftables counts each flow, and a left one costs its rate until it has
  been silent for two datagrams. A stream that comes in bursts can look drained too early.
- **All IGMP is kept from the bridge**, the upstream querier's too. By the kernel's source, a newly heard querier suspends the table for its response interval. `meta ibrname` was the obvious match, but the test kernel
  lacks it, so the rule uses a set of ports.
- **Ports come from a table.** Through the ledger they would have changed every record and snapshot, for something that only the site needs.

Not built: drop precedence, which works only at the upstream end of the uplink, and a slate.

## Why the bridge's timer does not end a handoff

A handoff outlasts its 2 s while the forwarder is paused or dead. The idea was to make the old group's entry a temporary one. It was tried by hand on a real bridge, and dropped:

- **An entry has no lifetime of its own.** A temporary one lives for the bridge's `mcast_membership_interval`, 260 s by default. With that set to 1.8 s, a temporary entry was there after 1.6 s and gone after 1.95 s.
  But IPv6 shares the setting: the port's solicited-node groups, which neighbour discovery needs, were gone within 5 s, and the bridge asks for them only every 125 s. Nothing else would carry them.
- **The viewer is told after the bridge has changed.** If the forwarder dies before its confirmation is out, the viewer still listens to the old group, and a timer would take its picture until the forwarder is back.
  The same holds if the new group's join is lost or still waits for room. A long handoff costs only room that was already counted.

What might work is an nftables rule that drops a port's old group once a set element with its own timeout has run out, armed only after the confirmation and the new group's first packet. The kernel accepts such a rule. It was not built or measured, and
a crash before the arming would still leave both groups. [A later fix](bugs/paused-forwarder-keeps-handoff.md) built it, with the arming first.
