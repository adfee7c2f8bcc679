# Reading shapers and switches

The monitor of 0.3.0 added up every root `tbf` and top `htb` class of an interface. Tried as an operator would, it gave wrong budgets in both directions. An upload shaper of 5 Mbit/s held
incoming television to 4.7. An `htb` of 10 under a `tbf` of 10 read as 20. It also read a top class's ceiling, though a top class has nobody to borrow from and gets only its rate.

## Which way TV goes

A root qdisc limits only what leaves. On a site's uplink that is the upload, but on the router that feeds the site it is the television. The interface alone does not say which.

| Option | Why it lost |
|---|---|
| TV always comes in | Every released set-up that shapes towards the site would silently lose its limit. |
| A root shaper counts unless there is an ingress shaper too | An upload shaper alone is the most common layout of all. |
| Refuse until the operator says | It is safe, but it stops each released monitor that has a shaper. |
| Count received multicast packets | `veth` and many drivers leave that counter at 0. |
| **Follow the interface's byte counters** | Chosen. |

Television outweighs the other direction, so the side that leads by 1 MiB is TV's. The margin keeps an idle link from flapping. With no lead yet, the side that has a shaper counts, which errs low.
That corrects itself, since even a low budget lets video in. A site that uploads more than it watches must say `/in`.

## Which class is TV's

Filters, firewall marks and socket priorities all choose classes, and the monitor knows no group's address, so evaluating `u32` filters would answer only some layouts and look right for the rest.
Taking the busiest class is wrong whenever internet traffic is busier. `ShaperLayout` therefore computes a range over all ways. If the ends differ, the monitor refuses to start and names the remedies.
While it runs, a layout passes through such states as it is being built, so the last reading is clamped into the range instead.

## The site's share

The monitor has no catalog, and a fallback must not wait for one. The share now rides in the ledger's budget, and the forwarder applies it to the whole-link figure that the monitor sends.
The lower of the site's share and `--tv-share` counts. Their product would have punished those who had copied the share into the flag, as the released manual led them to.

## SNMP rows

One missing row used to fail the whole poll, which froze the reading. Each name is now judged alone, and any change starts a new walk before it is believed, so a renumbered row never reads as 0.
A device that lists none of the names is taken to be starting. `ifSpeed` counts where it agrees with `ifHighSpeed` to within rounding, since some agents let it wrap on fast links.
