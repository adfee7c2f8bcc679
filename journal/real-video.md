# Sites with real video, and sites without

The install guide started a forwarder that only counts bytes, and `site` showed that count as traffic. On a bridge, a tier without an
address was given an invented one, and its viewer a black screen. Both came from nobody knowing which kind of forwarder a site has.
The forwarder now says so. One of 0.3.0 does not, and its site is treated as before. The losing options lost on reading.

## Byte counters

| Option | Verdict |
|---|---|
| Demand a flag for byte counters | Lost. Released set-ups would not start. |
| Report 0 bytes | Lost. Checks of the `budget` promise read that counter. |
| An alarm, as advice | Lost. Scripts wait for an empty list of alarms, as our own tests do. |
| **Mark the site `simulated`** | Chosen. The commands and the console show no traffic, and `status` counts such sites. The API and the metrics keep the figure, beside the mark. |

## Invented addresses

A tier now remembers that its address was invented. Recognising the pattern lost, because `239.1.0.1:5000` is also an address that an operator
might really use, and an upgrade would then have refused that channel. For the same reason, an address that 0.3.0 stored counts as real. An export leaves invented addresses out, or applying it would make them real.

Once any site is known to steer video, a change that takes a channel's addresses away, or adds a tier without one, is refused. That cannot cover a cluster that was configured before its
first bridge, so the agent also refuses such channels with `NO_ADDRESS`, and raises `no_address`.

Leaving only the one tier out would be kinder. It needs a lineup for each kind of site, in the planner, the fallback, `whatif` and the checker, all for a mistake that one line
mends. Making `require_addresses` the default would break released files.

That lineup [was built later](bugs/invented-addresses-at-a-bridge.md), and it also moves the viewers that hold an invented address when their forwarder first gets `--bridge`.
