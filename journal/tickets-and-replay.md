# Tickets and replay

## The problem

An agent must know who sent each of 100,000 datagrams a second, take the viewer's priority from the operator and not from
the viewer, and let no recording move or end anyone. It keeps no state of its own, so a table of used nonces or of
sequence numbers would be lost at each restart, and a viewer that restarts counts from zero again.

## What we do

**A ticket is claims and a secret**, as in Kerberos. The secret is an HMAC of the claims under a key derived for the site,
so the agent recomputes it from a Hello and stores nothing beforehand, and a stolen agent can vouch only for its own sites.
Each datagram carries a SipHash-2-4 tag under that secret. We did not build the alternatives. A signature on the ticket
alone would not authenticate the datagrams that follow, and DTLS would need a handshake with every viewer after each
restart, which is the moment at which the agent can least afford one (see [agent-speed.md](agent-speed.md)).

**Time does the work of a sequence number.** The `fresh` promise already makes viewers learn the agent's clock. So every
message names that clock, and is dated on it:

- A message changes something only if it is newer than the viewer's others of its kind. A restarted viewer is heard at
  once, because the clock did not restart.
- A new agent has a new clock, so nothing recorded earlier is accepted.
- A request made over 30 s ago is refused unseen, and a session lasts 260 s after its last request. So there is no moment
  at which a recording is young enough to be taken and the session that would recognise it has gone.
- A Hello cannot be dated, so it does nothing to an existing session: it is no sign of life, it does not set the address,
  and the ticket in it is only *offered*. Otherwise a recorded Hello with last month's ticket would switch the session's
  key and lock the viewer out.

**Expiry and rotation never take a picture away.** A lapsed ticket may report and leave, but not join or change channel.
A retired key may have leaked, so it is [kept only for the members that still use it](bugs/retired-key-and-restart.md).

## Limits

Datagrams are not encrypted. Someone on the path who races a copy ahead of a datagram gets that viewer's assignments
[until the original comes](bugs/raced-copy.md). Web players send the whole ticket, so they need TLS.

## How it is tested

`DatagramsTest` replays all that a viewer ever sent, forwards and backwards, during its session, after the session has
gone and under a new agent; sends 20,000 mutated datagrams; and sends 30,000 more that are mutated and then sealed with a
genuine ticket. The manual's test vectors were computed by a separate Python implementation of HMAC and SipHash.

One bug came out of it. A move was told to a viewer's old address just before its first report from the new one. The
agent took that report to have crossed the telling, and stayed silent. A change of address now forgets the last telling.
