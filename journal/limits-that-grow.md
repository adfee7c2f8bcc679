# Numbers that only rise, and nodes of the first release

## Epochs

An agent that named epoch 2^53 left none for its successors. The obvious fix is to bound each jump, and I dropped it on paper.
The controllers and the forwarder each keep their own highest epoch. Many small jumps at one of them, or one empty disk, put
them further apart than a jump, and honest agents are locked out again. The limit is the Unix time in microseconds instead. It
needs no shared state and keeps growing, so an agent that goes right up to it costs no more than the clocks' difference. Ledger
versions, owners named in tables, and the forwarder's roster were further ways to the same lock-out.

## Sequences of link readings

A limit alone does not do: any value that suits a poller counting in nanoseconds silences one that counts from 1. A sequence
therefore orders only one token's readings, and those of two tokens go by the time at which a controller took them. A token
that is made again under a revoked one's name still inherits its sequence.

## Telling 0.1.0 from 0.2.0

Both send the same preface, and 0.2.0 must be able to join for a rolling upgrade, so a new wire version would not do.

| Peer | Told by |
|---|---|
| Controller, to a controller | Only empty pulses. Its links are held back until it sends a probe |
| Agent, to a controller | No vitals in its first digest on a link |
| Controller, to an agent | Keys without overrides |
| Forwarder, to an agent | A table with no roster before it |

I first refused any full digest without vitals, as the protocol's comment allowed. A new owner's second digest is just that,
and a failover test caught a healthy agent being refused. An old agent's claim looks like any other, so it can take a site
before it is refused; the site's other agent then takes it back as from an unheard owner. A forwarder refuses nobody, since
the calls of 0.1.0 are a part of its documented protocol.
