# The web port, rule by rule

Web players got the datagram protocol through an adapter, which turned each call into a Hello and a report, request or Confirm. That shared the code, but the rules that guard against lost and replayed datagrams then applied to connections, and the facts that a datagram carries were dropped on the way. We went through `docs/viewer-protocol.md` and asked of each rule what a web player has in its place.

| Rule for datagrams | What the web port had | Now |
|---|---|---|
| Every message carries `held_number` | Only `?after=`, and only as a Confirm, which never found an unseen end | `after` in a hello; a report stands in for it; both reach `noteUnseenEnd` |
| Every assignment is confirmed | Nothing, for HTTP | A response counts as told |
| A new report, Confirm or request is a sign of life | The same, though a repeat on a connection is no replay | Every call is one (`ViewerMessageHandler.onCall`) |
| A Redirect is judged by its epoch | No epoch | `epoch` and `stands_in` in the JSON, and 503 from an agent that hears nobody |
| A check-in's answer goes to its sender | It went to all of the viewer's connections | Only to the one that asked |
| An agent that does not know says nothing | 401, or `"assignment": null` | 503 |
| A Hello only offers its ticket | A hello dropped the old ticket first | The old one stays until the new one is taken |
| A lapsed ticket may leave | 401 for the leave's repeat | A leave is never turned away for a lapse |
| A Welcome's time is that of its sending | A long poll gave the time at which it began, up to 25 s earlier | The wait is added |

Nobody had reported the last row. A long poll that runs out also asks the lane again, since the agent may have been replaced during the wait.

The price is availability in one corner: a lone agent that has lost both its forwarder and the controllers now answers 503, where it used to repeat the last assignment.
