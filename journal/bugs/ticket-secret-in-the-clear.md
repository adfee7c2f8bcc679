# A ticket's secret travelled in the clear by default

**Found by** the project's own records.

**How it showed.** `--http` served plain text at any address, and a web player sends its whole ticket.

**Cause.** TLS was only advice in the manual.

**Fix.** Off loopback the agent does not start with plain HTTP unless it is given `--plain-http`. A player that sends `Tiercast-Keeps-Ticket` gets a `Location` without the ticket.

The documented `curl -L` and browsers drop `Authorization` on the way, so by default `Location` holds a *pass*: the claims, a time, and an HMAC of that time and the path under the ticket's secret (`Proof`).
We had first rejected that, because a 0.4.0 agent would answer it with 401. But the roster can say which agents take one, and any other is still sent the ticket.
A short-lived ticket would have needed no new format, but an expired ticket may report and leave for ever.

The agent also reads its certificate's files every second (`WebCertificate`). It takes up a new pair only after a handshake in memory has shown that they belong together, since one file is always replaced first.

**Test.** `AgentFileTest.plainHttpOffLoopbackNeedsTheOperatorsWord`, and in `WebPlayersTest` `aRedirectHoldsNoSecretAndItsPassIsGoodOnlyForThatPathAndTime` and `aRenewedCertificateIsShownOnceItsKeyHasComeToo`.

**Cost.** An upgrade step for agents with a bare `--http` off loopback. A player that drops its header and keeps a redirect's URL gets 401 after five minutes.
