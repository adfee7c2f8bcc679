# A bridge that is right by default

## The problem

The lab's network hid the bridge's faults. Its upstream port was set never to count as a router's, IPv6 was off, the switch spoke IGMPv3, and the host had no firewall.
Set up as the manual said, a site with no viewer drew every group: 10,255 kbit/s from eight test streams. Each fault below has a story in `RealNetworkIT`, behind a real Linux
upstream switch. The lab's special setting is gone. Figures were measured on Linux 7.3 over veth, on a busy machine; no hardware switch was tried.

## The site passed for a router

A bridge follows its table only with a querier, and the manual started one before the forwarder's rules existed. One query makes the upstream switch send every group for 255 s.

| Option | Verdict |
|---|---|
| Have the operator set the upstream port to `mcast_router 0` | It is often another team's switch, and a default must be right. |
| The forwarder starts the querier, after its rules | Kept. It sets `mcast_query_response_interval` too, so there is nothing to check. |
| Refuse a bridge that already queries | It breaks every set-up made from the released manual, and the query is out already. |
| Take the query back by a message | Leaves do nothing for a router's port, as the run above showed. As far as I know the kernel, nothing but time or a link drop clears it. |
| Drop the uplink for 0.5 s | Kept for old set-ups: the same run then drew under 50 kbit/s. |
| Wait 255 s | The uplink is overrun after each boot, just when all viewers return. |

A drop interrupts all of the site's traffic, for seconds on a real cable and longer under a spanning tree. So it needs proof, and happens once: the forwarder found a querier without its
rules as it started, and within 260 s video arrives that it never asked for. A child process that ignores signals does it, since a forwarder killed halfway would leave the site cut off.

The rules now stop every kind of router announcement, from the lines too: IGMP other than reports and leaves, MLD queries, router discovery and PIM.
My first version did so in the postrouting hook alone, and the flood came back after the drop. The bridge's own queries pass only the output hook.

## Other multicast

The lines were closed with `mcast_flood off`, which also stopped IPv6 router advertisements and mDNS. It was never needed for television: with a querier, the kernel sends an unknown
routable group only to routers' ports. Now lines flood, and are closed only while snooping is off. The uplink counts as a router's port, since it is no longer asked for its IPv6 groups.

The price is a change in how it fails. A bridge that hears a new querier ignores its table for that querier's response interval, usually 10 s. Then it used to send nothing, and now it sends the joined groups to all lines.
That can happen only before the first start, or in the first second of a port with a new name; the `multicast` alarm names it. Lines are guarded by name, so one that returns has no such second.

Carousels get `--pass`, which sends a group to every line. Letting lines join such groups themselves would spare their bandwidth, but one IGMPv3 report can name a carousel and a tier together,
so the forwarder would have to become an IGMP proxy. That was not built.

## IGMPv2 upstream

| Option for a restart | Verdict |
|---|---|
| A flag for the version | Wrong by default. |
| Save the version on disk | It goes stale while the forwarder is down. |
| Always speak both | A version 2 report asks for all senders, which undoes source filters on a modern switch. |
| A rule notes each query in a set with a timeout of 260 s | Kept. The kernel listens while no forwarder runs. |

After a boot nothing is known, so both are spoken until the first query; a flow with a source gets version 2 only once it has stayed silent, which costs its join 1 to 2 s behind an old switch.

Version 2 can leave only a whole group, so leaving a second sender took the viewers' stream too. Version 3 had the same fault for a group joined both with a source and without.
Every leave now carries the flows that must go on, and the sender that cannot be stopped is named in the alarm.

## A firewall on the host

Reading `bridge-nf-call-iptables` and the forward chains would name Docker's case at no cost, but would miss other ways to drop, and blame hosts that let the video through.
Instead a rule notes each group that leaves by each line, and `DeliveryCheck` compares that with the table. It is not free: copying to 50 ports took 1,960 and 2,240 ns a copy with the rule,
against 1,600 and 1,840 without, in alternate runs. Each further site on the host adds a lookup to every copy. Sampling would be cheaper, but would miss a slow radio stream.

## Ports that return

A packet socket stays deaf once its interface has vanished, even if that returns with the same index between two surveys. It is now bound again every second, which replaced the code that swapped sockets.
A new bridge of the same name gets its querier like the first.

Linux 5.10 is named as the least because entries with a source came then. That, and what the manual says of offloaded bridges, was not tried.
