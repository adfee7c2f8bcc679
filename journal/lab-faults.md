# Making network faults without root

## Problem

`round_trip_ms`, `isolate` and `cut_off` need delay and silent loss between processes on one machine, with no root,
no netem, and no switch in the product. `cut_off` names sites, but one TLS link carries hundreds of them.

## Options

| Option | Why not, or why |
|---|---|
| Network namespaces and nftables | Needs root |
| One connection for each site and controller | 9,000 links and handshakes at full size, and 18,000 descriptors in the proxy; no batching across sites |
| A proxy that ends TLS and drops frames by site | Drops the middle of a reliable stream, which no network does, and doubles the TLS work on the measured path |
| **TCP proxies, with the cut-off sites on lanes of their own** | The scenario is known in advance, so the lab gives each set of sites that is ever cut off together its own agent thread and links. The proxy sees only ciphertext |

The product needed one setting for it, `routes`, which is also what a site behind NAT needs.

A blocked proxy holds bytes and closes, and delivers them on healing. That is what TCP does across a short
partition, and it is harsher than dropping: requests and records arrive seconds late and must be found stale.

## Mistakes

- **A restart is not over when the node says "ready".** The first random campaign (78 faults, 107,000 viewers)
  showed 2,049 `cut_off` violations, all after a kill of every controller. The system was right and the history
  wrong: a controller serves sites a second or two before its HTTP server is up and it prints its ready line, and
  the lab dated the end of the outage from that line. It now probes the site port, and dates the end from the last
  probe that failed, the latest moment that is certain.
- **"Below the ephemeral range" depends on the machine.** Ports from 17,000 up were safe on one machine; on another
  an outgoing connection took an agent's port between the lab's check and the agent's start. They now lie below 16,384.
- **A shared machine cannot measure this system.** The same commit gave a p99 time-to-fit of 2,013 ms at a load
  average of 69 and 270 ms a minute later with the run given scheduling priority. `generator_lag_ms_p99` told them
  apart (33 ms against 1.3 ms), so read it before any other figure.
- **A run passed with half its storms missing.** Across machines, an `isolate` scenario sent the operator's calls through a loopback
  proxy, whose address the controllers' certificates do not name. No declaration arrived, no promise was broken, and only the
  time-to-fit, a flat 3,000 ms, gave it away. The operator now dials directly there, and an unanswered declaration fails any run.
- **A host followed an earlier run's runner.** Across machines, a host took the start time of whichever runner was listening, and the
  new run then failed with "not every fault fired". An id made from the flags or the scenario would be the same when a run is repeated, and
  a flag for it is one more thing to get wrong. So the runner draws an id, a host adopts one only before that run's start, and the runner
  starts only once every host has adopted its own.
- **A host played an earlier run's scenario.** Its viewers joined the new run, and the summary looked like a real failure. The runner now
  turns away a share whose scenario differs.
- **Power loss takes a careless copy too.** A controller did not come back from one because the script that had copied its keys never
  synced them. The pause and partition that followed were therefore double failures; they cost time and broke no promise.
- **A wire lost a hasty caller's bytes.** If a caller wrote and closed before the proxy had reached the other end, the close went through a
  cut-off and the bytes did not: epoll reads a closed socket to its end even with reading turned off. A test met it on two busy cores.
