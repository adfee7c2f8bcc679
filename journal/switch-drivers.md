# Steering other switches

## The problem

Other equipment needed either Java, or a program with mutual TLS, protobuf and a ledger of its own. And a switch that is reached by a command is slow, and can say no.
The forwarder confirmed each install as soon as it had told the kernel, which takes microseconds.

## Where the driver goes

A driver could have been one more `MulticastSwitch` under the bridge's plane. But that plane waits for key frames, reads counters every 3 ms while a group drains, and has the kernel end handoffs. A script can offer none of that, and a change that waits would be confirmed before it was ordered.
So `DrivenPlane` is a plane of its own, which only swaps. It has one order under way, and changes gather behind it, so a slow driver gets fewer orders and never a queue.

## When to confirm

| Way | Verdict |
|---|---|
| At once, with an alarm if the driver fails | A budget would be `in_force` while the uplink overflows. |
| Order first, and reject the install if that fails | A switch is not atomic, so a rejected install would have had an effect. |
| **Save, order, and hold the confirmation** | To the agent it is a slow disk, which it knows already. |

That holds for cuts. A join or a move that the site can do without is [tried out first](bugs/refused-join-blocks-a-site.md), and rejected once a whole order has undone it.

What is held is all that says what is delivered: the answers to installs, a new agent's table, the standbys' copies and the watchers' view. Counters and alarms pass.

A restart makes a hole in that. A change that was saved and never carried out comes back from the disk as the table, and an agent takes that for delivered. At first a reloaded table was held until the driver had taken it, or an agent that already had that version proved it confirmed (`6507178f`).
If the agents had restarted too, nobody could prove that, and an old disk reached the switch before they could correct it. A mark on the disk of what the driver has done would cost a write with each order, and still miss a disk that was copied between the two writes.
But an agent already knows a table that it may use and must not tell of, which is that of a failing disk. So the table now goes out at once, called unsaved until the driver has taken one. The hold and its exception are gone (`DrivenSwitchTest`).

After any failure the switch may hold anything, so the next order is whole. A driver that is late is killed and not waited for, since its answer could be taken for that to a later order.
One unplugged port would fail every order, and with it the site's cuts. So a driver lists its ports, and the others' viewers are refused beforehand.

## Open vSwitch

The test machine's kernel has no module for it, so only the userspace datapath was run. Each order is one OpenFlow bundle.

| `switches.py speed`, median of 40 orders at 200 lines | One line | All |
|---|---|---|
| At first | 41 ms | 63 ms |
| With `--no-names`, so that `ovs-ofctl` does not fetch the names of ports and tables | 15 ms | 38 ms |

A driver that kept its connection would be quicker still. Datapath caches follow a bundle a moment later, and the driver does not wait for them.
