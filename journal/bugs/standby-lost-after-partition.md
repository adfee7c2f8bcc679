# After a short partition, a healthy standby dropped off the roster for good

**Found by** the `site` tester, a model.

**How it showed.** An agent was off the network for 4 s. It dialled again and was listed, and 2 s later it vanished from the roster. A killed owner was then replaced after 3 s where 0.03 s is usual. When both agents were cut off, the site changed hands in 6 of 13 partitions (`shared-partition-takeover`).

**Cause.** The old link's last bytes arrived after the new link's first. The forwarder let the latest arrival win, so the old link displaced the new one on the roster and among the pulses, and its close then removed the lane altogether. A late install could put back an older note in the same way.

**Fix.** `LinkFence` numbers links as they open. Once a lane, a pulse or a monitor's run has spoken on a newer link, all frames of its older links are dropped. `Redialer` also aborts a silent link, so that its kernel keeps nothing to retransmit, whatever the peer is. Controllers' links to each other were fenced already.

Closing the older link at once was the first idea. It would cause takeovers at every renewal of a certificate, since an agent attends its sites one by one on the new link. So the old link is only muted, and closed after 3 s. That close is needed: a delayed handshake can make a dead link the newest, and the live one would otherwise stay muted for ever.

The fence is checked again on the site's loop, because two links may be read by different loops.

**Test.** `LinkFenceTest`.

**Cost.** A lock that is almost never contended, for each frame at the forwarder.
