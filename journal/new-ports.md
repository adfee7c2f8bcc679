# Guarding a port from its first packet

## The problem

The rules knew a line by its name, which the forwarder learns once a second. Until then, and for as long as the forwarder was stopped, a new port could join any group, send into its neighbours' groups, and make the bridge flood with one query.
[An earlier guard](bugs/new-port-is-unguarded.md) (`78136e16`) kept video from unknown ports, and darkened real lines whenever the names were stale. It could not stop the query either, since the bridge acts on that before the forward hook.

## The design

Guard what a port sends, and never what it is sent. Then stale names cannot darken a line.

- **Its IGMP, PIM and MLD queries are dropped as they enter.** With `meta ibrname`, the rule asks the kernel for the port's bridge. Without it, every port counts as a possible line unless it is listed as another bridge's.
- **Its video is dropped where it would do harm**: towards the uplink, and towards a port to which the uplink has sent that group in the last 3 s. The kernel keeps that set itself, so it holds no stale name.
  For that, the last chain moved from the postrouting hook to the forward hook, which knows where a packet came from. A copy from the uplink now needs no lookup in `lines`.

| Other option | Why it lost, on reading |
|---|---|
| The forwarder adds the lines of the ports table to the bridge, once guarded | A port that the operator adds, as the manual says, stays open. |
| Follow the kernel's link events | It shortens the second, and does nothing while the forwarder is stopped. |
| A rule lists the port when the bridge greets it with a query | That comes a clock tick after the port opens, as does a box's first report. |
| Make an unknown port's IGMP a broadcast, which no bridge snoops | It blinds the other bridges just as dropping does, and is harder to explain. |
| `br_netfilter`, whose hooks name the bridge | It puts all bridged traffic through the host's IP firewall. |

## What it costs

On a kernel without `nft_meta_bridge`, a new port of *another* bridge has no IGMP until the next survey, or until a stopped forwarder's rules are removed. `LinuxBridgeIT` met that at once: it builds its upstream switch beside a running forwarder, and its one report was lost.
It now waits for the survey. On such a kernel, a port that moves straight from another bridge to ours also keeps its IGMP until the survey. Nothing tells a rule there that it has moved; its reports go no further than the bridge.
Debian's kernel has the module, and the one on which the tests usually run does not.

A first draft listed other bridges' ports only while our own bridge existed. With that bridge deleted, the whole host would have lost IGMP. The story `anotherBridgesNewPortJoinsItsGroups` covers it.

A firewall that drops video in the bridge family's postrouting hook is no longer named by the alarm. The usual ones act in the forward hook.

## Tests

The two stories of `RealNetworkIT` have lost their marks, and `aNewPortSendsIntoNoGroup` fails on the old rules. For `meta ibrname`, those three, the two stories of stale names and the one of router ports
also passed under Debian's Linux 6.1 in QEMU. CI runs only the branch that its own kernel takes.

The moved port [was guarded later](bugs/moved-port-takes-a-group.md).
