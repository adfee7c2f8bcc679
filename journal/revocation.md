# Revoking certificates

**Problem.** TLS looks at a certificate once. An agent whose certificate had expired kept its link and was sent new ticket
keys, and a stolen one could only be firewalled. The hard part is the forwarder: it never talks to a controller, and a thief
can write its tables directly.

The options below were weighed on paper; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What is revoked | A serial, in an X.509 CRL | `keys renew` overwrites the old certificate, so the serial of the very one that was stolen is unknown for every folder that 0.1 made. A CRL is also read only at the handshake. |
| | A name, and "issued before" | Chosen. One entry per node for ever, and merging is a maximum, so order and source do not matter. |
| Who vouches | The controller, over its link | The forwarder would have to believe an agent. A stolen agent key could then revoke the honest agent, on the forwarder's disk, for good. |
| | The authority's signature | Chosen. Anyone may relay. The price is that the command needs `keys/ca`, which renewing needs anyway. |
| Who alarms on expiry | Every node reports its own | Monitors are other people's programs, and standbys send no digests. |
| | The forwarder, for all who dial it | Chosen; controllers already had their own check. |

**Details that mattered.**

- If the honest agent shares the revoked certificate, the controller closes the only path to the forwarder. So the list is
  sent on a link before the link is closed, and a node that learns of its own revocation keeps its other links to pass it on.
- Certificates are dated to the second. `renew` and `revoke-certificate` wait for the next second, or a script that ran both
  could void the new certificate or spare the old.
- The alarm reads the certificate on the open link, so it would not clear after a renewal. The first version closed every
  link of a renewed node. That would have ended a monitor's watch when the forwarder was renewed, which an existing test
  forbids. Now only links that a `Redialer` keeps are closed, a tenth each second. Because of that, new files that could
  open no link (another authority, not yet valid) are no longer taken up.
- Closing first and dialling second was still wrong: on a real cluster, `keys renew` made the standby take over every site,
  as a closed link is how an agent's death shows. The new link now opens first, and the old one closes 2 s later.
- The new roles have negative numbers. 0.1 compares roles by size, so a poller numbered 3 would have been an operator on
  any controller not yet upgraded.
